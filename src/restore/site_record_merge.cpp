#include "restore/site_record_merge.h"

#include <algorithm>

#include "ledger/site_log.h"
#include "wire/site_documents.h"

namespace stackbond {
namespace {

void add_quota_counts(const ledger::BundleRecord& source, ledger::BundleRecord& record) {
  const auto get_progress = [](const ledger::QuotaCount& count) {
    return std::pair(count.period_start_day(), count.used_bytes());
  };
  auto& counts = *record.mutable_quota_counts();
  for (const ledger::QuotaCount& count : source.quota_counts()) {
    const auto match = std::ranges::find(counts, count.interface(), &ledger::QuotaCount::interface);
    if (match == counts.end() && std::cmp_less(counts.size(), max_channel_count))
      *counts.Add() = count;
    else if (match != counts.end() && get_progress(count) > get_progress(*match))
      *match = count;
  }
}

void prepend_api_requests(const ledger::BundleRecord& source, ledger::BundleRecord& record) {
  google::protobuf::RepeatedPtrField<ledger::ApiRequest> requests;
  for (const ledger::ApiRequest& request : source.api_requests()) {
    if (std::ranges::count(record.api_requests(), request.key_hash(), &ledger::ApiRequest::key_hash) == 0)
      *requests.Add() = request;
  }
  requests.MergeFrom(record.api_requests());
  record.mutable_api_requests()->Swap(&requests);
}

uint32_t find_latest_event_time(const ledger::SiteLog& log) {
  uint32_t time = log.offline_time();
  for (const ledger::ChannelRecord& channel : log.channels()) time = std::max(time, channel.outage_start_time());
  for (const ledger::SiteOutage& outage : log.outages()) time = std::max(time, get_end_time(outage));
  return time;
}

// The outages that a later copy has moved into a chunk are kept too, because that chunk may be lost.
void add_ended_outages(std::span<const WholeRecordCopy> copies, ledger::BundleRecord& record) {
  std::vector<ledger::SiteOutage> outages;
  for (const WholeRecordCopy& copy : copies)
    std::ranges::copy(copy.record->site_log().outages(), std::back_inserter(outages));
  if (outages.empty()) return;
  erase_covered_outages(outages);
  std::ranges::stable_sort(outages, {}, get_end_time);
  const WallTime horizon = from_log_time(get_end_time(outages.back())) - outage_retention;
  std::erase_if(outages,
                [&](const ledger::SiteOutage& outage) { return from_log_time(get_end_time(outage)) < horizon; });
  record.mutable_site_log()->mutable_outages()->Assign(outages.begin(), outages.end());
}

}  // namespace

void merge_site_records(std::span<const WholeRecordCopy> copies, ledger::BundleRecord& record) {
  for (size_t index = copies.size(); index-- > 1;) {
    // Within one generation, the latest copy derives from the others.
    if (copies[index - 1].generation == copies[index].generation) continue;
    const ledger::BundleRecord& source = *copies[index - 1].record;
    add_quota_counts(source, record);
    prepend_api_requests(source, record);
    // An owner has observed the site's present state.
    if (record.owner_id() == 0 && find_latest_event_time(source.site_log()) > find_latest_event_time(record.site_log()))
      *record.mutable_site_log() = source.site_log();
  }
  add_ended_outages(copies, record);
}

}  // namespace stackbond
