#include "gateway/outage_recorder.h"

namespace stackbond {
namespace {

// How long a new holder waits for the last router to send it the shard's packets.
constexpr Duration max_route_delay = timing::resume_limit;
// Bounds the commits that a lossy link causes.
constexpr Duration min_collection_interval = timing::stall_timeout;
constexpr int max_outage_count = 8;

// Extends an overlapping outage of the same gateway, or adds one. Returns false if `record` already covers `outage`.
bool merge_outage(const ledger::ShardOutage& outage, ledger::ShardRecord& record) {
  auto& outages = *record.mutable_outages();
  for (ledger::ShardOutage& listed : outages) {
    if (listed.gateway_id() != outage.gateway_id() || listed.start_unix_ms() > outage.end_unix_ms() ||
        listed.end_unix_ms() < outage.start_unix_ms()) {
      continue;
    }
    if (listed.start_unix_ms() <= outage.start_unix_ms() && listed.end_unix_ms() >= outage.end_unix_ms()) return false;
    listed.set_start_unix_ms(std::min(listed.start_unix_ms(), outage.start_unix_ms()));
    listed.set_end_unix_ms(std::max(listed.end_unix_ms(), outage.end_unix_ms()));
    return true;
  }
  if (outages.size() >= max_outage_count) outages.erase(outages.begin());
  *outages.Add() = outage;
  return true;
}

}  // namespace

OutageRecorder::OutageRecorder(ShardState& shard, std::optional<ledger::ShardOutage> takeover_outage)
    : shard_(shard),
      start_time_(shard.context.now),
      takeover_outage_(std::move(takeover_outage)),
      collected_time_(start_time_) {}

void OutageRecorder::poll() {
  takeover_outage_ ? finish_takeover_outage() : collect_link_outages();
  if (pending_outages_.empty() || !shard_.context.store.has_quorum()) return;
  ledger::ShardRecord record = shard_.record.get_record();
  std::erase_if(pending_outages_, [&](const ledger::ShardOutage& outage) { return !merge_outage(outage, record); });
  if (!pending_outages_.empty()) shard_.record.commit_record(record);
}

void OutageRecorder::finish_takeover_outage() {
  ShardContext& context = shard_.context;
  const TimePoint end_time =
      context.forwarder.get_path_monitor().find_route_change_time(shard_.id).value_or(start_time_ + max_route_delay);
  if (!takeover_outage_ || context.now < end_time) return;
  takeover_outage_->set_end_unix_ms(
      std::max(takeover_outage_->start_unix_ms(), context.options.convert_to_unix_ms(end_time)));
  pending_outages_.push_back(*takeover_outage_);
  takeover_outage_.reset();
}

void OutageRecorder::collect_link_outages() {
  ShardContext& context = shard_.context;
  const std::deque<RouterProbes::Gap>& gaps = context.forwarder.get_path_monitor().get_link_gaps();
  if (gaps.empty() || gaps.back().end_time <= collected_time_ || context.now < next_collection_time_) return;
  next_collection_time_ = context.now + min_collection_interval;
  for (const auto& [start_time, end_time] : gaps) {
    if (end_time <= collected_time_) continue;
    if (std::ssize(pending_outages_) == max_outage_count) pending_outages_.erase(pending_outages_.begin());
    ledger::ShardOutage& outage = pending_outages_.emplace_back();
    outage.set_gateway_id(to_underlying(shard_.get_self_id()));
    outage.set_start_unix_ms(context.options.convert_to_unix_ms(std::max(start_time, start_time_)));
    outage.set_end_unix_ms(context.options.convert_to_unix_ms(end_time));
  }
  collected_time_ = gaps.back().end_time;
}

}  // namespace stackbond
