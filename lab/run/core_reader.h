#pragma once

#include <stop_token>

#include "lab/deployment/deployment.h"
#include "lab/run/core_inbox.h"

namespace stackbond::lab {

// Reads the upstream packets of all gateways from one socket or ring, and passes each to the thread that runs its site.
// The checker therefore sees them in their order of arrival, however late any thread is when a shard moves.
class CoreReader {
 public:
  // `subscribers` and `thread_indexes` are indexed by site. The second must outlive the reader.
  CoreReader(const Deployment& deployment, std::span<const Subscriber> subscribers,
             std::span<const uint16_t> thread_indexes);

  // Empties the socket at most once per `batch_interval`.
  void read_packets(Duration batch_interval, const std::stop_token& stop_token);
  CoreInbox& get_inbox(size_t thread_index) { return inboxes_[thread_index]; }

  // Call these two after read_packets() has returned.
  [[nodiscard]] uint64_t count_dropped_datagrams() const;
  [[nodiscard]] uint64_t get_malformed_count() const { return malformed_count_; }

 private:
  // Each returns false if no packet was queued.
  bool read_geneve_batch();
  bool read_ip_batch(CoreRing& ring);
  void pass_packet(const GenevePosition& position, TimePoint now, ByteView packet);

  const CoreRouter& router_;
  std::span<const uint16_t> thread_indexes_;
  absl::flat_hash_map<uint32_t, BundleId> bundle_ids_by_address_;
  std::vector<CoreInbox> inboxes_;
  UdpReceiver geneve_receiver_{8};
  // Datagrams that belong to no provisioned bundle.
  uint64_t malformed_count_ = 0;
};

}  // namespace stackbond::lab
