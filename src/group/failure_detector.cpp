#include "group/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/keys.h"

namespace stackbond {
namespace {

using timing::heartbeat_interval;
using timing::silence_timeout;

constexpr Duration silence_report_lifetime = 3 * heartbeat_interval;
// When most of a member's monitors have failed too, one monitor that nobody contradicts evicts it after this time.
constexpr Duration lone_eviction_timeout = timing::resume_limit / 2;
constexpr Duration alive_report_lifetime = lone_eviction_timeout - 2 * silence_timeout;
// For each heartbeat, so the timeouts follow a route that has become 40 ms longer within a second.
constexpr Duration max_round_trip_rise = 2ms;
constexpr size_t max_sample_size = 32;
// A survey starts after so much silence, and has two rounds before an eviction.
constexpr Duration survey_delay = silence_timeout - 2 * heartbeat_interval;
// The larger side's evictions commit within this time, if it runs and has the ledger.
constexpr Duration smaller_side_delay = timing::progress_timeout;
// A server that is cut off has noticed the loss of the ledger by then, so no eviction of its own waits for the return.
constexpr Duration smallest_side_timeout = timing::commit_timeout + 2 * heartbeat_interval;

// Slow heartbeats mean overload, under which an eviction only adds load. The silence timeout therefore grows by this
// multiple of the slowest recent round trip above the tolerated one.
constexpr int congestion_factor = 8;
constexpr Duration tolerated_round_trip_time = heartbeat_interval / 2;
// The extension loses this fraction per heartbeat, which halves it in about a second.
constexpr int extension_decay_divisor = 30;
// A member whose latest answered request precedes an eviction by this much had missed a heartbeat before it.
constexpr Duration min_silence_before_eviction = 2 * heartbeat_interval;

std::vector<ServerId> sort_ring(std::vector<ServerId> ids) {
  std::ranges::sort(ids, {}, [](ServerId server_id) { return mix_bits(to_underlying(server_id)); });
  return ids;
}

std::vector<ServerId> take_sample(std::vector<ServerId> ring) {
  ring.resize(std::min(ring.size(), max_sample_size));
  return ring;
}

// An evicted server answers with 0.
Incarnation get_answered_incarnation(const Member& member) {
  return member.is_active() ? member.get_incarnation() : Incarnation{};
}

}  // namespace

void FailureDetector::handle_directory_change() {
  const std::vector<ServerId> ring = sort_ring(directory_.get_active_ids());
  if (ring.size() < std::exchange(ring_size_, ring.size()) && context_.now - eviction_time_ >= timing::resume_limit) {
    eviction_time_ = context_.now;
    eviction_extension_ = context_.overload_extension;
  }
  sample_ids_ = take_sample(ring);
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, member] : directory_.get_members()) {
    if (!member.record.has_left()) server_ids.push_back(server_id);
  }
  server_sample_ids_ = take_sample(sort_ring(std::move(server_ids)));
  const auto self = std::ranges::find(ring, context_.self_id);
  auto previous_targets = std::exchange(targets_, {});
  if (self == ring.end()) return;

  const auto self_index = static_cast<size_t>(self - ring.begin());
  const size_t count = std::min(monitor_count, ring.size() - 1);
  for (size_t distance = 1; distance <= count; ++distance) {
    const size_t target_index = self_index + ring.size() - distance;
    const ServerId target_id = ring[target_index % ring.size()];
    const Incarnation incarnation = directory_.find_member(target_id)->get_incarnation();
    Target& target = targets_[target_id] = std::move(previous_targets[target_id]);
    if (target.incarnation != incarnation) {
      const SurveyedMember* surveyed = find_surveyed_member(target_id);
      target = {.incarnation = incarnation, .last_answered_time = context_.now};
      if (surveyed != nullptr) {
        target.last_answered_time = std::max(surveyed->start_time - heartbeat_interval, surveyed->answered_time);
        target.has_ignored_survey = surveyed->answered_time == distant_past;
      }
    }
    target.other_monitors.clear();
    for (size_t offset = 1; offset <= count; ++offset) {
      if (offset != distance) target.other_monitors.push_back(ring[(target_index + offset) % ring.size()]);
    }
  }
}

void FailureDetector::handle_heartbeat_request() {
  if (next_heartbeat_time_ - context_.now < heartbeat_interval / 2)
    next_heartbeat_time_ = std::min(next_heartbeat_time_, context_.now);
}

void FailureDetector::handle_heartbeat_response(ServerId sender, const control::HeartbeatResponse& response) {
  const auto entry = targets_.find(sender);
  const TimePoint send_time{Duration(response.request_send_time())};
  const Incarnation incarnation{response.incarnation()};
  if (send_time > context_.now) return;
  const auto surveyed = surveyed_members_.find(sender);
  if (surveyed != surveyed_members_.end() && surveyed->second.incarnation == incarnation)
    surveyed->second.answered_time = std::max(surveyed->second.answered_time, send_time);
  if (entry == targets_.end() || incarnation != entry->second.incarnation) return;
  const Duration round_trip = context_.now - send_time;
  observe_delay(round_trip);
  std::optional<Duration>& lowest = entry->second.round_trip;
  lowest = std::min(round_trip, lowest.value_or(round_trip) + max_round_trip_rise);
  entry->second.last_answered_time = std::max(entry->second.last_answered_time, send_time);
  entry->second.has_ignored_survey = false;
}

void FailureDetector::handle_liveness_report(ServerId sender, const control::LivenessReport& report) {
  const auto entry = targets_.find(ServerId(report.server_id()));
  if (entry == targets_.end() || entry->second.incarnation != Incarnation{report.incarnation()}) return;
  Target& target = entry->second;
  if (!report.is_silent()) {
    target.silence_report_times.erase(sender);
    target.last_alive_report_time = context_.now;
    return;
  }
  target.silence_report_times[sender] = context_.now;
  if (is_silent(target)) {
    evict_if_agreed(entry->first, target);
  } else {
    send_liveness_report(sender, entry->first, target);
  }
}

TimePoint FailureDetector::poll() {
  const TimePoint now = context_.now;
  if (now < next_heartbeat_time_) return next_heartbeat_time_;
  // The time for which this monitor was stalled does not count against its targets.
  const Duration lateness = now - next_heartbeat_time_;
  if (!targets_.empty()) observe_delay(lateness);
  context_.overload_extension -= context_.overload_extension / extension_decay_divisor;
  last_heartbeat_time_ = now;
  if (lateness > heartbeat_interval) {
    for (auto& [target_id, target] : targets_)
      target.last_answered_time = std::min(now, target.last_answered_time + lateness);
    surveyed_members_.clear();
  }
  survey_members();
  context_.group_round_trip = {};
  for (auto& [target_id, target] : targets_) {
    context_.group_round_trip = std::max(context_.group_round_trip, target.round_trip.value_or(Duration{}));
    send_heartbeat(target_id);
    if (!is_silent(target)) continue;
    for (const ServerId monitor_id : target.other_monitors) send_liveness_report(monitor_id, target_id, target);
    evict_if_agreed(target_id, target);
  }
  return next_heartbeat_time_ = now + heartbeat_interval;
}

void FailureDetector::send_heartbeat(ServerId server_id) {
  control::HeartbeatRequest& request = *messenger_.add_message(server_id).mutable_heartbeat_request();
  request.set_send_time(context_.now.time_since_epoch().count());
  request.set_has_quorum(context_.has_quorum());
}

void FailureDetector::survey_members() {
  const Member* self = directory_.find_member(context_.self_id);
  const bool is_evicted = self != nullptr && !self->is_active() && !self->record.has_left();
  const bool has_late_target = std::ranges::any_of(targets_, [this](const auto& entry) {
    return entry.second.has_ignored_survey || compute_silence(entry.second, context_.now) >= survey_delay;
  });
  if (!is_evicted && !has_late_target) return surveyed_members_.clear();
  std::map<ServerId, SurveyedMember> members;
  std::vector<ServerId> ids = sample_ids_;
  if (is_evicted) ids.insert(ids.end(), server_sample_ids_.begin(), server_sample_ids_.end());
  for (const ServerId id : ids) {
    if (id == context_.self_id || members.contains(id)) continue;
    const SurveyedMember* known = find_surveyed_member(id);
    const auto target = targets_.find(id);
    members[id] =
        known != nullptr ? *known : SurveyedMember{get_answered_incarnation(*directory_.find_member(id)), context_.now};
    if (target == targets_.end()) send_heartbeat(id);
  }
  surveyed_members_ = std::move(members);
}

const FailureDetector::SurveyedMember* FailureDetector::find_surveyed_member(ServerId server_id) const {
  const auto entry = surveyed_members_.find(server_id);
  const Member* member = directory_.find_member(server_id);
  const bool is_current = entry != surveyed_members_.end() && member != nullptr &&
                          get_answered_incarnation(*member) == entry->second.incarnation;
  return is_current ? &entry->second : nullptr;
}

bool FailureDetector::is_reached(ServerId server_id) const {
  const SurveyedMember* member = find_surveyed_member(server_id);
  return server_id == context_.self_id ||
         (member != nullptr &&
          member->answered_time > last_heartbeat_time_ - survey_delay - get_extension(member->answered_time));
}

size_t FailureDetector::count_reached_members() const {
  return std::ranges::count_if(sample_ids_, [this](ServerId id) { return is_reached(id); });
}

bool FailureDetector::reaches_over_a_third_of_servers() const {
  return 3 * std::ranges::count_if(server_sample_ids_, [this](ServerId id) { return is_reached(id); }) >
         std::ssize(server_sample_ids_);
}

// A sample without any server that accepts bundles tells nothing about the sides.
bool FailureDetector::can_side_serve() const {
  if (!context_.reaches_gateway) return false;
  bool has_candidate = false;
  for (const ServerId id : server_sample_ids_) {
    if (!directory_.accepts_bundles(id)) continue;
    if (is_reached(id)) return true;
    has_candidate = true;
  }
  return !has_candidate || directory_.accepts_bundles(context_.self_id);
}

// The first member of the sample breaks a tie.
Duration FailureDetector::get_side_timeout() const {
  if (!can_side_serve()) return lone_eviction_timeout + smaller_side_delay;
  const size_t count = count_reached_members();
  if (2 * count + (is_reached(sample_ids_.front()) ? 1 : 0) > sample_ids_.size()) return silence_timeout;
  return 3 * count > sample_ids_.size() ? silence_timeout + smaller_side_delay : smallest_side_timeout;
}

// A monitor that has fallen silent together with the target has no vote.
bool FailureDetector::has_monitor_majority(const Target& target) const {
  int margin = 1;
  for (const ServerId monitor_id : target.other_monitors) {
    const auto report = target.silence_report_times.find(monitor_id);
    const SurveyedMember* monitor = find_surveyed_member(monitor_id);
    if (report != target.silence_report_times.end() && context_.now - report->second <= silence_report_lifetime) {
      ++margin;
    } else if (monitor == nullptr || monitor->start_time > last_heartbeat_time_ - 2 * heartbeat_interval ||
               monitor->answered_time > target.last_answered_time + heartbeat_interval) {
      --margin;
    }
  }
  return margin > 0;
}

bool FailureDetector::has_silent_majority() const {
  const auto count = std::ranges::count_if(targets_, [this](const auto& entry) { return is_silent(entry.second); });
  return 2 * count > std::ssize(targets_);
}

void FailureDetector::observe_delay(Duration delay) {
  context_.overload_extension = std::clamp(congestion_factor * (delay - tolerated_round_trip_time),
                                           context_.overload_extension, timing::max_overload_extension);
}

// The orphans of an eviction slow the heartbeats. That load explains no silence that began before it, and would
// otherwise postpone the eviction of the servers that have failed at the same time.
Duration FailureDetector::get_extension(TimePoint silence_start_time) const {
  const bool precedes_eviction = silence_start_time <= eviction_time_ - min_silence_before_eviction;
  return precedes_eviction ? std::min(eviction_extension_, context_.overload_extension) : context_.overload_extension;
}

Duration FailureDetector::compute_silence(const Target& target, TimePoint now) const {
  // A member that has ignored a whole survey has probably failed with the target that caused it.
  const TimePoint start_time = target.last_answered_time - (target.has_ignored_survey ? survey_delay : 0ms);
  return now - target.last_answered_time - get_extension(start_time);
}

bool FailureDetector::is_silent(const Target& target) const {
  return compute_silence(target, last_heartbeat_time_) >= silence_timeout;
}

void FailureDetector::send_liveness_report(ServerId destination, ServerId target_id, const Target& target) {
  control::LivenessReport& report = *messenger_.add_message(destination).mutable_liveness_report();
  report.set_server_id(to_underlying(target_id));
  report.set_incarnation(to_underlying(target.incarnation));
  report.set_is_silent(is_silent(target));
}

void FailureDetector::evict_if_agreed(ServerId target_id, Target& target) {
  // Without a quorum the transaction would wait, and could evict a member that has long recovered.
  if (target.is_evicting || !membership_.is_member() || !context_.has_quorum()) return;
  const Duration silence = compute_silence(target, last_heartbeat_time_);
  const bool is_uncontradicted =
      silence >= lone_eviction_timeout && context_.now - target.last_alive_report_time >= alive_report_lifetime;
  if (silence < get_side_timeout() || (!has_monitor_majority(target) && !is_uncontradicted) ||
      !directory_.is_active(target_id, target.incarnation)) {
    return;
  }

  target.is_evicting = true;
  const Member& member = *directory_.find_member(target_id);
  ledger::MemberRecord record = member.record;
  record.set_is_evicted(true);
  const std::string key = make_member_key(target_id);
  context_.commit_transaction(
      {{{key, member.revision}, membership_.make_condition()}, {{key, record.SerializeAsString()}}},
      [this, target_id, name = record.name()](const TransactionResult& result) {
        if (result.is_applied) {
          ++context_.counters[ControlCounter::evictions_committed];
          spdlog::warn("evicted a silent member: name={}", name);
        } else if (const auto entry = targets_.find(target_id); entry != targets_.end()) {
          entry->second.is_evicting = false;
        }
      });
}

}  // namespace stackbond
