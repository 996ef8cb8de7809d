#include "server/change_notifier.h"

namespace stackbond {
namespace {

// Together these keep the commits that follow an import far below those of a dial storm.
constexpr Duration round_interval = 200ms;
constexpr size_t max_round_size = 50;

// By then a gateway that has the ledger has fenced the owner.
constexpr Duration first_fence_notice_delay = 200ms;
// The delay doubles, so the last transmission is after 102 s.
constexpr int max_fence_notice_count = 9;
// A fence notice causes no commit. This limit keeps a bulk suspension from filling the owner's socket buffer.
constexpr Duration fence_round_interval = 10ms;
constexpr size_t max_fence_round_size = 100;

}  // namespace

void ChangeNotifier::handle_record_change(BundleId bundle_id, const VersionedRecord& versioned) {
  const ledger::BundleRecord& record = versioned.record;
  if (record.has_unapplied_change()) bundle_ids_.insert(bundle_id);
  if (record.owner_id() != 0 || record.fenced_owner_id() == 0) return;
  FenceNotice notice{.owner_id = ServerId(record.fenced_owner_id())};
  notice.message.set_bundle_id(to_underlying(bundle_id));
  notice.message.set_revision(versioned.revision);
  notice.message.set_fence_epoch(record.epoch());
  fence_notices_.emplace(context_.now + first_fence_notice_delay, std::move(notice));
}

TimePoint ChangeNotifier::send_fence_notices() {
  const auto is_due = [this] { return !fence_notices_.empty() && fence_notices_.begin()->first <= context_.now; };
  if (is_due() && context_.now >= next_fence_round_time_) {
    next_fence_round_time_ = context_.now + fence_round_interval;
    for (size_t count = 0; count < max_fence_round_size && is_due(); ++count) {
      auto node = fence_notices_.extract(fence_notices_.begin());
      FenceNotice& notice = node.mapped();
      // The owner may be cut off from this server, and it may have been evicted without knowing it.
      control::Message& message = notice.send_count % 2 == 0 ? messenger_.add_message(notice.owner_id)
                                                             : messenger_.add_relayed_message(notice.owner_id);
      *message.mutable_record_changed() = notice.message;
      if (++notice.send_count == max_fence_notice_count) continue;
      node.key() = context_.now + first_fence_notice_delay * (1 << notice.send_count);
      fence_notices_.insert(std::move(node));
    }
  }
  return fence_notices_.empty() ? no_deadline : std::max(fence_notices_.begin()->first, next_fence_round_time_);
}

TimePoint ChangeNotifier::send_change_notices() {
  if (bundle_ids_.empty()) return no_deadline;
  if (context_.now < next_round_time_) return next_round_time_;
  auto position = bundle_ids_.lower_bound(next_id_);
  for (size_t count = 0; count < max_round_size && position != bundle_ids_.end(); ++count) {
    const VersionedRecord* versioned = cache_.find_record(*position);
    // The next owner reads the record with its award.
    if (versioned == nullptr || !versioned->record.has_unapplied_change() ||
        !directory_.has_active_owner(versioned->record)) {
      position = bundle_ids_.erase(position);
      continue;
    }
    const ServerId owner_id(static_cast<ServerId>(versioned->record.owner_id()));
    control::RecordChanged& message = *messenger_.add_message(owner_id).mutable_record_changed();
    message.set_bundle_id(to_underlying(*position++));
    message.set_revision(versioned->revision);
  }
  next_id_ = position == bundle_ids_.end() ? BundleId{} : *position;
  return next_round_time_ = context_.now + round_interval;
}

}  // namespace stackbond
