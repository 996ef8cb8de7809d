#include "ledger/slow_host_guard.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <charconv>

#include "ledger/keys.h"

namespace stackbond {
namespace {

// The keys are outside ledger_prefix, so no backup has them.
constexpr std::string_view late_process_prefix = "/stackbond/late/";
constexpr std::string_view slow_value = "slow";
constexpr Duration repetition_interval = SlowHostGuard::min_hold_down / 3;

// A single pause raises the share however long it lasts, so only separate stalls count.
constexpr Duration min_stall_interval = 700ms;
constexpr int late_stall_count = 2;
constexpr int slow_stall_count = 4;
constexpr double negligible_late_share = 0.03;
constexpr double min_slow_late_share = 0.1;

std::string make_late_prefix(SlowHostGuard::Role role) {
  return fmt::format("{}{}/", late_process_prefix, role == SlowHostGuard::Role::server ? "servers" : "gateways");
}

}  // namespace

SlowHostGuard::SlowHostGuard(Store& store, Role role, uint32_t process_id, uint32_t thread_index)
    : store_(store),
      process_id_(process_id),
      key_(fmt::format("{}{}/{}", make_late_prefix(role), thread_index, process_id)) {
  store.start_watch(make_late_prefix(role), [this](const WatchUpdate& update) { apply_update(update); });
}

void SlowHostGuard::apply_update(const WatchUpdate& update) {
  if (update.is_snapshot) {
    reports_.clear();
    is_writing_ = false;
  }
  is_loaded_ = true;
  for (const KeyValue& entry : update.entries) {
    if (entry.key == key_) is_writing_ = false;
    reports_.erase(entry.key);
    if (entry.revision == 0) continue;
    Report& report = reports_[entry.key] = {parse_key_id(entry.key).value_or(0), State::late, entry.revision,
                                            entry.revision, update_time_};
    if (!entry.value.starts_with(slow_value)) continue;
    report.state = State::slow;
    std::from_chars(entry.value.data() + slow_value.size(), entry.value.data() + entry.value.size(),
                    report.first_revision);
  }
}

std::set<uint32_t> SlowHostGuard::list_running_slow_ids(TimePoint now) const {
  std::set<uint32_t> ids;
  for (const auto& [key, report] : reports_) {
    if (report.state == State::slow && now < report.receive_time + 2 * repetition_interval)
      ids.insert(report.process_id);
  }
  return ids;
}

void SlowHostGuard::update(const ThreadLoad& load, const std::function<std::set<uint32_t>()>& list_available_ids,
                           TimePoint now) {
  update_time_ = now;
  observe_load(load, now);
  const bool is_overloaded = 2 * overloaded_stall_count_ > stall_count_;
  const bool has_evidence = stall_count_ >= slow_stall_count && late_share_ >= min_slow_late_share && !is_overloaded;
  if (state_ != State::slow && has_evidence && is_exception(list_available_ids())) {
    state_ = State::slow;
    hold_down_ = now < hold_down_end_time_ + max_hold_down ? std::min(2 * hold_down_, max_hold_down) : min_hold_down;
    hold_down_end_time_ = now + hold_down_;
  }
  if (state_ == State::slow && stall_count_ >= late_stall_count) hold_down_end_time_ = stall_time_ + hold_down_;
  if (state_ != State::slow || now >= hold_down_end_time_)
    state_ = stall_count_ >= late_stall_count ? State::late : State::punctual;
  write_report();
  const bool is_drained = state_ == State::slow && is_within_limit(list_available_ids());
  if (std::exchange(is_drained_, is_drained) == is_drained) return;
  spdlog::warn(
      "{}: late_percent={:.0f} hold_down_s={}",
      is_drained ? "draining, because this host stalls while its peers do not" : "the automatic drain has ended",
      100 * late_share_, hold_down_ / 1s);
}

void SlowHostGuard::observe_load(const ThreadLoad& load, TimePoint now) {
  const bool has_risen = load.late_share > std::exchange(late_share_, load.late_share);
  if (late_share_ < negligible_late_share) {
    stall_count_ = overloaded_stall_count_ = 0;
  } else if (has_risen && now >= stall_time_ + min_stall_interval) {
    stall_time_ = now;
    // Earlier stalls lose their weight, so an overload that has ended is forgotten.
    if (++stall_count_ > 4 * slow_stall_count) {
      stall_count_ /= 2;
      overloaded_stall_count_ /= 2;
    }
    if (load.is_overloaded) ++overloaded_stall_count_;
  }
}

bool SlowHostGuard::is_exception(const std::set<uint32_t>& available_ids) const {
  std::set<uint32_t> late_ids{process_id_};
  for (const auto& [key, report] : reports_) {
    if (available_ids.contains(report.process_id)) late_ids.insert(report.process_id);
  }
  return is_loaded_ && store_.has_quorum() && 2 * late_ids.size() <= available_ids.size();
}

// The earliest reports go first, so all processes agree on which of them are drained.
bool SlowHostGuard::is_within_limit(const std::set<uint32_t>& available_ids) const {
  std::map<uint32_t, Revision> first_revisions;
  for (const auto& [key, report] : reports_) {
    if (report.state != State::slow || !available_ids.contains(report.process_id)) continue;
    Revision& revision = first_revisions.try_emplace(report.process_id, report.first_revision).first->second;
    revision = std::min(revision, report.first_revision);
  }
  const auto own = first_revisions.find(process_id_);
  if (own == first_revisions.end() || available_ids.size() < 2) return false;
  const size_t earlier_count =
      std::ranges::count_if(first_revisions, [&](const auto& entry) { return entry.second < own->second; });
  return earlier_count < std::max<size_t>(1, available_ids.size() / 4);
}

void SlowHostGuard::write_report() {
  const auto entry = reports_.find(key_);
  const Report stored = entry != reports_.end() ? entry->second : Report{};
  const bool is_repetition_due =
      stored.state == State::slow && update_time_ >= stored.receive_time + repetition_interval;
  if (!is_loaded_ || is_writing_ || (stored.state == state_ && !is_repetition_due)) return;
  std::optional<std::string> value;
  if (state_ != State::punctual) value = state_ == State::slow ? slow_value : "late";
  if (stored.state == state_) *value += std::to_string(stored.first_revision);
  is_writing_ = true;
  store_.commit_transaction({{{key_, stored.revision}}, {{key_, value}}}, [](const TransactionResult& /*result*/) {});
}

}  // namespace stackbond
