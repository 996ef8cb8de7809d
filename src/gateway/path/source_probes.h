#pragma once

#include <set>
#include <span>

#include "base/address.h"
#include "base/timing.h"

namespace stackbond {

// One IPv4 source address of each of a shard's prefixes, until a probe with that source has returned. A router with a
// loose reverse path check drops the packets from a prefix whose announcement it has not received.
class SourceProbes {
 public:
  explicit SourceProbes(std::span<const IpPrefix> prefixes) {
    for (const IpPrefix& prefix : prefixes) {
      if (prefix.address.is_ipv4()) sources_.insert(prefix.address.to_ipv4() + (prefix.length < 32 ? 1 : 0));
    }
  }

  // Passes up to `max_count` sources to `write_probe`, if the previous round has returned or timed out.
  template <typename Writer>
  void write_round(TimePoint now, size_t max_count, const Writer& write_probe) {
    if (pending_count_ > 0 && now < round_time_ + round_timeout) return;
    round_time_ = now;
    pending_count_ = 0;
    ++silent_round_count_;
    for (const uint32_t source : sources_) {
      write_probe(source);
      if (++pending_count_ >= max_count) break;
    }
  }

  void handle_return(uint32_t source) {
    if (sources_.erase(source) == 0) return;
    silent_round_count_ = 0;
    if (pending_count_ > 0) --pending_count_;
  }

  // A prefix that the core rejects for good must not stop the others.
  [[nodiscard]] bool is_finished() const {
    return sources_.empty() || silent_round_count_ > timing::stall_timeout / round_timeout;
  }

 private:
  static constexpr Duration round_timeout = timing::heartbeat_interval / 2;

  std::set<uint32_t> sources_;
  TimePoint round_time_ = distant_past;
  size_t pending_count_ = 0;
  int silent_round_count_ = 0;
};

}  // namespace stackbond
