#include "api/ledger_mirror.h"

#include "ledger/keys.h"
#include "provisioning/radius_records.h"

namespace stackbond::ctl {
namespace {

// Longer than the pause between two calls of follow_ledger(), and than an election in the ledger.
constexpr Duration max_current_age = 2s;
constexpr Duration binding_refresh_interval = 2s;

}  // namespace

LedgerMirror::LedgerMirror(Context& context) : context_(context) {
  try {
    layout_ = GroupLayout(context.ledger);
  } catch (const LedgerTimeout&) {
    layout_.is_known = false;
  }
  context.store.start_watch(std::string(bundle_prefix), [this](const WatchUpdate& update) { apply_update(update); });
  for (const std::string_view prefix : {group_prefix, pool_prefix, radius::instance_prefix}) {
    context.store.start_watch(std::string(prefix), [this](const WatchUpdate&) { has_layout_changed_ = true; });
  }
}

void LedgerMirror::follow_ledger() {
  context_.store.run_callbacks();
  if (!context_.store.has_quorum()) return;
  // The capacity includes the bound addresses of manual and disabled pools.
  if (has_binding_changed_ && read_monotonic_clock() >= binding_refresh_time_) {
    has_layout_changed_ = std::exchange(has_binding_changed_, false);
    binding_refresh_time_ = read_monotonic_clock() + binding_refresh_interval;
  }
  std::optional<GroupLayout> layout;
  try {
    if (std::exchange(has_layout_changed_, false)) layout.emplace(context_.ledger);
  } catch (const ClusterReplacedError&) {
    throw;
  } catch (const std::exception&) {
    // get_age() reports the failure.
    has_layout_changed_ = true;
    return;
  }
  const std::lock_guard lock(mutex_);
  if (layout) layout_ = *std::move(layout);
  current_time_ = read_monotonic_clock();
}

GroupLayout LedgerMirror::get_layout() const {
  const std::lock_guard lock(mutex_);
  return layout_;
}

std::optional<Duration> LedgerMirror::get_age() const {
  const std::lock_guard lock(mutex_);
  const Duration age = read_monotonic_clock() - current_time_;
  return age > max_current_age ? std::optional(age) : std::nullopt;
}

bool LedgerMirror::has_records() const {
  const std::lock_guard lock(mutex_);
  return records_.has_value();
}

void LedgerMirror::apply_update(const WatchUpdate& update) {
  const std::lock_guard lock(mutex_);
  Records& records = update.is_snapshot || !records_ ? records_.emplace() : *records_;
  for (const KeyValue& entry : update.entries) {
    const BundleId bundle_id{parse_key_id(entry.key).value_or(0)};
    ledger::BundleRecord& record = records[bundle_id];
    const std::pair bindings(record.ipv4_address(), record.quarantined_bindings_size());
    const bool is_valid = entry.revision != 0 && record.ParseFromString(entry.value);
    has_binding_changed_ |= bindings != std::pair(record.ipv4_address(), record.quarantined_bindings_size());
    if (!is_valid) records.erase(bundle_id);
  }
}

}  // namespace stackbond::ctl
