#include "gateway/counters/outage_list.h"

#include <algorithm>
#include <vector>

namespace stackbond {
namespace {

int64_t get_known_start(const ledger::ShardOutage& outage) {
  return outage.start_unix_ms() != 0 ? outage.start_unix_ms() : outage.end_unix_ms();
}

// Outages of different gateways may overlap.
uint64_t measure_outages(const ledger::ShardRecord& record) {
  std::vector<std::pair<int64_t, int64_t>> intervals;
  for (const ledger::ShardOutage& outage : record.outages())
    intervals.emplace_back(get_known_start(outage), outage.end_unix_ms());
  std::ranges::sort(intervals);
  uint64_t duration_ms = 0;
  for (int64_t covered_until = 0; const auto& [start, end] : intervals) {
    duration_ms += std::max<int64_t>(end - std::max(start, covered_until), 0);
    covered_until = std::max(covered_until, end);
  }
  return duration_ms;
}

void change_outages(ledger::ShardRecord& record, const auto& change) {
  const uint64_t previous_ms = measure_outages(record);
  change();
  record.set_unobserved_ms(record.unobserved_ms() + std::max(measure_outages(record), previous_ms) - previous_ms);
}

bool overlaps_outage(const ledger::ShardOutage& listed, const ledger::ShardOutage& outage) {
  if (listed.gateway_id() != outage.gateway_id()) return false;
  const bool is_continuation = listed.is_open() && listed.start_unix_ms() == outage.start_unix_ms();
  return is_continuation ||
         (get_known_start(listed) <= outage.end_unix_ms() && listed.end_unix_ms() >= get_known_start(outage));
}

}  // namespace

bool has_open_outage(const ledger::ShardRecord& record) {
  return std::ranges::any_of(record.outages(), &ledger::ShardOutage::is_open);
}

bool merge_outage(const ledger::ShardOutage& outage, ledger::ShardRecord& record) {
  if (outage.is_open() && has_open_outage(record)) return false;
  auto& outages = *record.mutable_outages();
  const auto listed = std::find_if(outages.begin(), outages.end(),
                                   [&](const ledger::ShardOutage& other) { return overlaps_outage(other, outage); });
  if (listed == outages.end()) {
    change_outages(record, [&] { *outages.Add() = outage; });
    if (outages.size() > max_outage_count)
      outages.erase(std::find_if(outages.begin(), outages.end(), [](const auto& other) { return !other.is_open(); }));
    return true;
  }
  const int64_t start_unix_ms =
      listed->start_unix_ms() == 0 ? 0 : std::min(listed->start_unix_ms(), get_known_start(outage));
  if (start_unix_ms == listed->start_unix_ms() && listed->end_unix_ms() >= outage.end_unix_ms() && !outage.is_open())
    return false;
  change_outages(record, [&] {
    listed->set_start_unix_ms(start_unix_ms);
    listed->set_end_unix_ms(std::max(listed->end_unix_ms(), outage.end_unix_ms()));
    if (outage.is_open()) listed->set_is_open(true);
  });
  return true;
}

bool close_outage(int64_t end_unix_ms, ledger::ShardRecord& record) {
  for (ledger::ShardOutage& listed : *record.mutable_outages()) {
    if (!listed.is_open()) continue;
    change_outages(record, [&] {
      listed.set_end_unix_ms(std::max(listed.end_unix_ms(), end_unix_ms));
      listed.clear_is_open();
    });
    return true;
  }
  return false;
}

}  // namespace stackbond
