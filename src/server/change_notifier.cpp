#include "server/change_notifier.h"

namespace stackbond {
namespace {

// Together these keep the commits that follow an import far below those of a dial storm.
constexpr Duration round_interval = 200ms;
constexpr size_t max_round_size = 50;

}  // namespace

TimePoint ChangeNotifier::poll() {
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
