#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/address.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "server/channel_quota.h"
#include "server/site_loss_meter.h"
#include "wire/channel_header.h"

namespace stackbond {

// The channels that hold one of this server's max_channels slots. Only an owner that has authenticated a channel's
// datagram can take a slot for it. Forwarding does not depend on this table: a lost entry costs one round trip to the
// owner.
class IngressTable {
 public:
  // Longer than the keepalive interval of an idle channel.
  static constexpr Duration slot_timeout = 45s;

  explicit IngressTable(ChannelQuota& quota) : quota_(quota) {}

  // Returns whether the header's channel has a slot, and keeps that slot from expiring.
  bool refresh_slot(const ChannelHeader& header, const IpAddress& site_address, TimePoint now) {
    const auto entry = slots_.find(make_key(header));
    if (entry == slots_.end()) return false;
    Slot& slot = entry->second;
    slot.last_seen_time = now;
    // Nothing has authenticated the header, so that of another source is no evidence.
    if (slot.address_hash == hash_address(site_address)) loss_meter_.add_datagram(header, slot.sample, now);
    return true;
  }

  void prefetch_slot(const ChannelHeader& header) const { prefetch_table_entry(slots_, make_key(header)); }

  bool try_admit_channel(const ChannelHeader& header, const IpAddress& site_address, TimePoint now) {
    if (refresh_slot(header, site_address, now)) return true;
    if (!quota_.try_acquire_slot()) return false;
    slots_[make_key(header)] = {now, {header.datagram_number}, hash_address(site_address)};
    return true;
  }

  [[nodiscard]] bool can_admit_channel(const ChannelHeader& header) const {
    return !quota_.is_full() || slots_.contains(make_key(header));
  }

  void release_slot(const ChannelHeader& header, TimePoint now) {
    const auto entry = slots_.find(make_key(header));
    if (entry == slots_.end()) return;
    loss_meter_.finish_channel(header.bundle_id, entry->second.sample, now);
    slots_.erase(entry);
    quota_.release_slot();
  }

  void expire_slots(TimePoint now) {
    if (now < next_sweep_time_) return;
    next_sweep_time_ = now + 5s;
    absl::erase_if(slots_, [&](const auto& entry) {
      const bool is_expired = now - entry.second.last_seen_time >= slot_timeout;
      if (is_expired) quota_.release_slot();
      return is_expired;
    });
  }

  [[nodiscard]] size_t size() const { return slots_.size(); }
  SiteLossCounts count_lossy_bundles(TimePoint now) { return loss_meter_.count_bundles(now); }

 private:
  struct Slot {
    TimePoint last_seen_time;
    SiteLossMeter::Sample sample;
    // Of the address from which the owner has authenticated a datagram.
    uint64_t address_hash = 0;
  };

  static uint64_t hash_address(const IpAddress& address) { return address.get_word(0) ^ address.get_word(1); }

  static uint64_t make_key(const ChannelHeader& header) {
    return uint64_t{to_underlying(header.bundle_id)} << 8 | header.channel;
  }

  ChannelQuota& quota_;
  absl::flat_hash_map<uint64_t, Slot> slots_;
  SiteLossMeter loss_meter_;
  TimePoint next_sweep_time_ = distant_past;
};

}  // namespace stackbond
