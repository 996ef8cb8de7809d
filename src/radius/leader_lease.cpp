#include "radius/leader_lease.h"

#include "provisioning/radius_records.h"

namespace stackbond::radius {

bool LeaderLease::poll(TimePoint now) {
  constexpr Duration poll_interval = lease_time / 5;
  // `now` precedes the read of the same call, so only the next call can tell by when a revision was seen.
  revision_time_ = std::min(revision_time_, now);
  if (now < next_poll_time_) return is_holder_;
  next_poll_time_ = now + poll_interval;
  const KeyValue entry = ledger_.read_keys({std::string(leader_key)}).front();
  if (std::exchange(revision_, entry.revision) != entry.revision) {
    revision_time_ = no_deadline;
    // Another instance has held the lease. Even if it is free again, the caller must first discard its state.
    if (std::exchange(is_holder_, false)) {
      expiry_time_ = distant_past;
      return false;
    }
  }
  if (is_holder_ || revision_ == 0 || revision_time_ < now - lease_time) {
    // The time tells this write from that of another process with the same name, if the result is ambiguous.
    const std::string value = fmt::format("{} {}", name_, now.time_since_epoch().count());
    const TransactionResult result = ledger_.commit_transactions({make_replacement(entry, value)}).front();
    is_holder_ = result.is_applied || result.current.front().value == value;
    if (is_holder_) revision_ = result.is_applied ? result.revision : result.current.front().revision;
  }
  expiry_time_ = is_holder_ ? now + lease_time - poll_interval : distant_past;
  return is_holder_;
}

void LeaderLease::release_lease() {
  expiry_time_ = distant_past;
  if (std::exchange(is_holder_, false))
    ledger_.commit_transactions({make_replacement({std::string(leader_key), "", revision_}, std::nullopt)});
}

}  // namespace stackbond::radius
