#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <optional>

#include "base/io.h"
#include "base/token_bucket.h"
#include "net/datagram_stream.h"
#include "net/message_queue.h"

namespace stackbond {

// A site's connection, of which nothing has been read.
struct AcceptedConnection {
  FileDescriptor descriptor;
  // From make_tcp_path().
  DatagramPath path;
  // The bundle that its first datagram names.
  BundleId bundle_id{};
};

// The TCP connections of one worker's bundles. It passes their datagrams on like those of a UDP socket.
//
// A connection is verified once an owner sends data on it, which an owner does only after an authentic datagram from
// it. Each channel has at most one verified connection. The others have a short lifetime and a limit of their own, so
// they cannot displace it.
class TcpChannelTable final : public DatagramSender {
 public:
  static constexpr Duration unverified_lifetime = 10s;
  // An agent probes each channel at least every 25 s.
  static constexpr Duration verified_idle_timeout = 45s;

  struct Limits {
    size_t max_verified_count = 0;
    size_t max_unverified_count = 0;
  };
  using DatagramHandler = std::function<void(const DatagramPath&, ByteView)>;

  // `loop` must not run after the table's destruction.
  TcpChannelTable(EventLoop& loop, Limits limits, DatagramHandler handle_datagram);

  // The listener's thread is the producer.
  MessageQueue<AcceptedConnection>& get_new_connections() { return new_connections_; }
  [[nodiscard]] bool has_room(BundleId bundle_id, ChannelIndex channel) const {
    return verified_.size() < limits_.max_verified_count || by_channel_.contains(ChannelKey(bundle_id, channel));
  }
  // A datagram for a connection that no longer exists is dropped.
  MutableByteView append_datagram(const DatagramPath& path, size_t size) override;
  // Writes the appended datagrams and closes expired connections. Returns the next deadline.
  TimePoint flush(TimePoint now) { return by_path_.empty() ? no_deadline : flush_connections(now); }

 private:
  using PathKey = std::pair<IpAddress, SocketAddress>;
  using ChannelKey = std::pair<BundleId, ChannelIndex>;

  struct Entry {
    DatagramPath path;
    BundleId bundle_id{};
    TimePoint expiry_time;
    // Set while the connection is verified.
    std::optional<ChannelIndex> channel;
    std::optional<DatagramStream> stream;
  };
  // In order of expiry.
  using EntryList = std::list<Entry>;

  static PathKey make_key(const DatagramPath& path) { return {path.local.address, path.remote}; }
  void add_connection(AcceptedConnection connection);
  void handle_datagram(EntryList::iterator entry, ByteView datagram);
  void send_staged_datagram();
  void mark_verified(EntryList::iterator entry, ChannelIndex channel);
  void mark_unverified(EntryList::iterator entry, TimePoint expiry_time);
  // The next flush() closes the connection.
  void mark_expired(EntryList::iterator entry) { mark_unverified(entry, distant_past); }
  TimePoint flush_connections(TimePoint now);

  // The worker's loop runs it as one handler, so that any number of connections take turns with the UDP sockets.
  EventLoop connection_loop_;
  Limits limits_;
  DatagramHandler handle_datagram_;
  MessageQueue<AcceptedConnection> new_connections_;
  EntryList verified_;
  EntryList unverified_;
  absl::flat_hash_map<PathKey, EntryList::iterator> by_path_;
  absl::flat_hash_map<ChannelKey, EntryList::iterator> by_channel_;
  // The latest appended datagram. Its header can be read only when the caller has filled it.
  std::optional<EntryList::iterator> staged_entry_;
  Bytes staged_datagram_;
  std::vector<DatagramStream*> streams_to_flush_;
  TokenBucket log_budget_{60s, 1};
};

}  // namespace stackbond
