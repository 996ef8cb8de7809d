#pragma once

#include <memory>

#include "gateway/shard/holder_link.h"
#include "ledger/scoped_watch.h"

namespace stackbond {

// This gateway is the standby of one tenure of another gateway, or offers to be.
class StandbyRole {
 public:
  explicit StandbyRole(ShardState& shard) : shard_(shard), tenure_(shard.record.get_tenure()) {}

  TimePoint poll();

  // Returns whether the tenure has ended, or this gateway has no more reason to follow it.
  [[nodiscard]] bool is_obsolete() const;
  [[nodiscard]] bool is_handed_over() const { return link_ && link_->is_handed_over(); }
  // Returns whether the holder has been silent for a whole lease, and a takeover can succeed.
  [[nodiscard]] bool is_takeover_due() const;
  // Returns whether the holder would stall if this process ended.
  [[nodiscard]] bool is_required() const { return link_ && shard_.is_named_standby() && link_->is_standby_required(); }
  [[nodiscard]] bool is_connected() const { return link_ != nullptr; }
  std::unique_ptr<HolderLink> take_link() { return std::move(link_); }

 private:
  [[nodiscard]] TimePoint get_takeover_time() const;
  [[nodiscard]] TimePoint get_offer_time() const;
  void probe_ledger();

  ShardState& shard_;
  Incarnation tenure_;
  std::unique_ptr<HolderLink> link_;
  TimePoint retry_time_ = distant_past;
  // A read that began after the holder had fallen silent.
  std::optional<ScopedWatch> ledger_probe_;
  bool has_reached_ledger_ = false;
};

}  // namespace stackbond
