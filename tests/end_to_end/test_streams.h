#pragma once

// Traffic between a site and the core that runs in the background until stop() is called.

#include <atomic>
#include <string>
#include <thread>

#include "base/time.h"
#include "net/file_descriptor.h"

namespace stackbond::lab {

struct StreamResult {
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  // Numbers that were not above their predecessor: duplicates and reordering.
  uint64_t order_error_count = 0;
  // The longest interval between two deliveries.
  Duration longest_stall{};
};

enum class StreamKind {
  // One datagram every 5 ms, from the site to the core.
  upstream_udp,
  // One connection on which the site sends a number every 5 ms and the core returns it.
  echoed_tcp,
};

// A stream of consecutive numbers, each in a message of 200 bytes.
class NumberedStream {
 public:
  NumberedStream(StreamKind kind, const std::string& site_namespace, const std::string& core_namespace);

  // Returns false if nothing that is sent after this call has arrived 15 s later.
  [[nodiscard]] bool wait_for_delivery() const;
  // Stops sending, and waits up to 15 s for the last message.
  StreamResult stop();

 private:
  void send_numbers(const std::stop_token& stop_token);
  void echo_messages(const std::stop_token& stop_token);
  void receive_numbers(const std::stop_token& stop_token, const FileDescriptor& socket);

  FileDescriptor site_socket_;
  FileDescriptor core_socket_;
  std::atomic<uint64_t> sent_count_ = 0;
  // One above the highest number received.
  std::atomic<uint64_t> next_number_ = 0;
  StreamResult result_;
  std::jthread sender_;
  std::jthread echo_;
  std::jthread receiver_;
};

// Stops `stream`, and expects that every number arrived once and in order, without a stall of `max_stall`.
void expect_complete_delivery(NumberedStream& stream, Duration max_stall = 3s);

}  // namespace stackbond::lab
