#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/vector.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "base/io.h"
#include "base/stream_path_state.h"
#include "net/congestion_control_selector.h"
#include "net/event_loop.h"

namespace stackbond {

// Called from EventLoop::run_once() only. Both may call the transport.
struct StreamHandlers {
  std::function<void(StreamId, ByteView)> handle_data;
  std::function<void(StreamId)> handle_closed;
};

// Non-blocking TCP connections with TCP_NODELAY and keepalives. An unknown or closed StreamId is ignored.
class TcpTransport final : public StreamTransport {
 public:
  // `loop` must outlive the transport and must not run after its destruction. One of its iterations reads up to
  // `max_read_count` times 64 KiB from each stream.
  TcpTransport(EventLoop& loop, StreamHandlers handlers, int max_read_count = 4);

  // Accepts connections on `address`, and closes each new one at once while `max_stream_count` streams are open.
  // Reports every other one at once by a handle_data() without data, so that a silent one can be timed out.
  // `listener_count` such listeners divide one descriptor share. Returns the bound address. Throws std::system_error.
  SocketAddress start_listening(const SocketAddress& address, size_t max_stream_count, size_t listener_count = 1);

  StreamId connect_stream(const SocketAddress& remote) override;
  MutableByteView append_stream_data(StreamId stream_id, size_t size) override;
  [[nodiscard]] size_t get_backlog_size(StreamId stream_id) const override;
  [[nodiscard]] uint64_t get_retransmission_count(StreamId stream_id) const override;
  [[nodiscard]] StreamPathState read_path_state(StreamId stream_id) const;
  [[nodiscard]] size_t get_descriptor_share() const override { return descriptor_share_; }
  // Queued data that the kernel does not accept at once is discarded.
  void close_stream(StreamId stream_id) override;

  // Writes what was appended. The loop writes whatever the kernel does not accept now. An append can also write the
  // data of earlier ones.
  void flush();

 private:
  using OutputBuffer = boost::container::vector<uint8_t>;

  struct Stream {
    FileDescriptor descriptor;
    // What waits for the socket to become writable.
    OutputBuffer output;
    // The prefix of `output` that the kernel has accepted.
    size_t written_size = 0;
    CongestionControlSelector congestion_control;
  };

  [[nodiscard]] Stream* find_stream(StreamId stream_id) const;
  void add_stream(StreamId stream_id, FileDescriptor descriptor);
  bool remove_stream(StreamId stream_id);
  void accept_connections();
  void read_stream(StreamId stream_id);
  void write_stream(StreamId stream_id);
  void report_failure(StreamId stream_id);

  EventLoop& loop_;
  StreamHandlers handlers_;
  int max_read_count_;
  FileDescriptor listener_;
  size_t max_stream_count_ = 0;
  size_t descriptor_share_ = SIZE_MAX;
  uint64_t last_stream_id_ = 0;
  absl::flat_hash_map<StreamId, std::unique_ptr<Stream>> streams_;
  // The latest appends, all to one stream that has no other output. Every stream reuses this buffer, so the data stays
  // in the L2 cache between its encryption and the copy to the kernel.
  OutputBuffer staged_output_;
  StreamId staged_stream_id_{};
  Bytes input_;
};

}  // namespace stackbond
