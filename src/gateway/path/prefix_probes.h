#pragma once

#include <map>
#include <span>

#include "gateway/path/probe_series.h"

namespace stackbond {

// One address of each of a shard's prefixes, until a probe to it has returned. A router with a loose reverse path check
// drops the packets from a prefix for which it has no route. A probe from the prefix would also pass on the route of a
// dead holder, which is about to end.
class PrefixProbes {
 public:
  // The probes get consecutive sequence numbers from `first_sequence` on.
  PrefixProbes(std::span<const IpPrefix> prefixes, uint64_t first_sequence) {
    for (const bool is_ipv4 : {true, false}) {
      for (const IpPrefix& prefix : prefixes) {
        if (prefix.address.is_ipv4() != is_ipv4) continue;
        IpAddress address = prefix.address;
        // The first address of an IPv6 prefix belongs to its routers.
        if (!is_ipv4 && prefix.length < 128) address.bytes.back() |= 1;
        addresses_[is_ipv4].emplace(first_sequence++ % ProbeLabel::sequence_count, address);
      }
    }
  }

  // Passes up to `max_count` sequence numbers and addresses of each family to `write_probe`, if the previous ones have
  // returned or timed out.
  void write_round(TimePoint now, size_t max_count, const auto& write_probe) {
    if (pending_count_ > 0 && now < round_time_ + probe_interval) return;
    round_time_ = now;
    pending_count_ = 0;
    ++silent_round_count_;
    for (const auto& addresses : addresses_) {
      size_t count = 0;
      for (const auto& [sequence, address] : addresses) {
        write_probe(sequence, address);
        if (++count >= max_count) break;
      }
      // Silent IPv6 prefixes must not slow the IPv4 ones, which come last.
      if (count > 0) pending_count_ = count;
    }
  }

  void record_return(const ProbeLabel& label) {
    if (addresses_[label.is_ipv4].erase(label.sequence) == 0) return;
    silent_round_count_ = 0;
    if (pending_count_ > 0 && (label.is_ipv4 || addresses_[true].empty())) --pending_count_;
  }

  // A prefix or a family that the core rejects for good must not stop the others.
  [[nodiscard]] bool is_finished() const {
    if (!addresses_[true].empty()) return silent_round_count_ > count_rounds(timing::stall_timeout);
    return addresses_[false].empty() || silent_round_count_ > failure_round_count;
  }

 private:
  // Indexed by is_ipv4.
  std::array<std::map<uint64_t, IpAddress>, 2> addresses_;
  TimePoint round_time_ = distant_past;
  size_t pending_count_ = 0;
  int silent_round_count_ = 0;
};

}  // namespace stackbond
