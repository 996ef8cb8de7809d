#pragma once

#include "base/time.h"
#include "gateway/core_port.h"

namespace stackbond {

// Makes the kernel drop what the gateway writes to the core after a deadline, even if the gateway is paused between its
// last check and the write.
class DeadlineFilter {
 public:
  virtual ~DeadlineFilter() = default;
  virtual void set_deadline(TimePoint deadline) = 0;
  // Reads the clock.
  [[nodiscard]] virtual bool has_expired() const = 0;
};

// Writes one shard's packets under the deadline of its lease.
class LeasedCorePort final : public CorePort {
 public:
  // Without a `filter` the deadline must stay no_deadline.
  LeasedCorePort(CorePort& core_port, DeadlineFilter* filter) : core_port_(core_port), filter_(filter) {}

  void set_deadline(TimePoint deadline) { deadline_ = deadline; }

  // Reads the clock. The shards of a gateway share the filter, so this also gives it the deadline.
  bool has_expired() {
    if (filter_ == nullptr) return deadline_ != no_deadline;
    filter_->set_deadline(deadline_);
    return deadline_ != no_deadline && filter_->has_expired();
  }

  void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override {
    const TimePoint deadline = std::min(deadline_, options.deadline);
    if (filter_ != nullptr) filter_->set_deadline(deadline);
    core_port_.write_packets(packets, {deadline, options.path_index});
    if (deadline == no_deadline || (filter_ != nullptr && !filter_->has_expired())) return;
    for (CorePacket& packet : packets) packet.result = WriteResult::unconfirmed;
  }

  [[nodiscard]] uint64_t get_probe_token() const override { return core_port_.get_probe_token(); }
  void add_destination(const IpPrefix& prefix, BundleId id) override { core_port_.add_destination(prefix, id); }
  void remove_destination(const IpPrefix& prefix, BundleId id) override { core_port_.remove_destination(prefix, id); }
  void set_packet_rate_limit(BundleId id, uint32_t rate) override { core_port_.set_packet_rate_limit(id, rate); }

 private:
  CorePort& core_port_;
  DeadlineFilter* filter_;
  TimePoint deadline_ = no_deadline;
};

}  // namespace stackbond
