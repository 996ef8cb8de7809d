#include "operations/site_overview.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "provisioning/site_outages.h"

namespace stackbond::ctl {
namespace {

struct ListedRow {
  // 0 without an outage.
  uint32_t outage_start_time = 0;
  const BundleRecords::value_type* entry = nullptr;
  std::string_view site_state;
  int channel_index = 0;
};

void validate_state(const std::string& state, const std::vector<std::string_view>& states) {
  if (state.empty() || std::ranges::count(states, state) > 0) return;
  throw std::invalid_argument(
      fmt::format("invalid state {}: expected {}", quote_input(state), fmt::join(states, ", ")));
}

std::string_view classify_site(const GroupView& group, BundleId id, const ledger::BundleRecord& record) {
  const std::string state = group.get_bundle_state(id, record);
  if (state == "suspended") return "suspended";
  if (state == "active") return "online";
  // The record of a site that has never joined gets an epoch in a restore, but no owner.
  if (state == "offline" && !record.has_session() && !record.has_site_log() && record.fenced_owner_id() == 0)
    return "new";
  return state == "offline" || state == "disconnected" ? "offline" : "unknown";
}

// A site that is not online reports nothing, so only an outage that has begun before is known.
std::string_view classify_channel(const ledger::ChannelRecord& channel, std::string_view site_state) {
  if (channel.outage_start_time() != 0 && site_state != "suspended") return "down";
  if (channel.failure() != 0 && channel.outage_start_time() == 0) return "off";
  return site_state == "online" ? "up" : "unknown";
}

bool matches_channel(const ledger::ChannelRecord& channel, const SiteFilter& filter) {
  return (filter.kind.empty() || absl::EqualsIgnoreCase(channel.kind(), filter.kind)) &&
         (filter.carrier.empty() || absl::EqualsIgnoreCase(channel.carrier(), filter.carrier));
}

Json describe_failure(uint32_t number) {
  const auto failure = static_cast<ChannelFailure>(number);
  return failure == ChannelFailure::none ? Json() : Json(is_valid_enumerator(failure) ? get_name(failure) : "unknown");
}

Json describe_logged_channel(const ListedRow& row, int index) {
  const ledger::ChannelRecord& channel = row.entry->second.site_log().channels(index);
  return {{"index", index},
          {"interface", channel.interface()},
          {"kind", to_nullable(channel.kind())},
          {"carrier", to_nullable(channel.carrier())},
          {"state", classify_channel(channel, row.site_state)},
          {"failure", describe_failure(channel.failure())},
          {"down_since", describe_log_time(channel.outage_start_time())}};
}

Json describe_site_row(const ListedRow& row) {
  const auto& [id, record] = *row.entry;
  Json channels = Json::array();
  for (int index = 0; index < record.site_log().channels_size(); ++index)
    channels.push_back(describe_logged_channel(row, index));
  return {{"name", record.name()},
          {"id", to_underlying(id)},
          {"state", row.site_state},
          {"offline_since", describe_log_time(row.outage_start_time)},
          {"restricted", record.is_restricted()},
          {"profile", to_nullable(record.profile())},
          {"labels", get_labels(record)},
          {"channels", std::move(channels)}};
}

Json describe_channel_row(const ListedRow& row) {
  const auto& [id, record] = *row.entry;
  Json json{{"name", record.name()}, {"id", to_underlying(id)}, {"site_state", row.site_state}};
  json.update(describe_logged_channel(row, row.channel_index));
  json["labels"] = get_labels(record);
  return json;
}

Json describe_page(std::vector<ListedRow> rows, const SiteFilter& filter, const char* key,
                   Json (*describe_row)(const ListedRow&)) {
  std::ranges::stable_sort(rows, std::greater(), &ListedRow::outage_start_time);
  Json page = Json::array();
  for (size_t index = filter.offset; index < rows.size() && page.size() < filter.max_count; ++index)
    page.push_back(describe_row(rows[index]));
  return {{"match_count", rows.size()}, {key, std::move(page)}};
}

std::string format_outage_message(const ListedOutage& listed, uint32_t down_s) {
  const ledger::SiteOutage& outage = listed.outage;
  const bool is_site = outage.interface().empty();
  return fmt::format("{} {} {} {}for {}{}", is_site ? "the site" : outage.interface(),
                     listed.is_open ? "has been" : "was", is_site ? "offline" : "down",
                     outage.merged_count() > 0 ? fmt::format("{} times, ", outage.merged_count() + 1) : "",
                     format_age(std::max(down_s, 1U)), outage.merged_count() > 0 ? " in all" : "");
}

}  // namespace

Json list_sites(const GroupView& group, const BundleRecords& records, const SiteFilter& filter) {
  validate_state(filter.state, {"online", "offline", "new", "suspended", "restricted", "unknown"});
  const auto has_channel = [&](const ledger::ChannelRecord& channel) { return matches_channel(channel, filter); };
  std::vector<ListedRow> rows;
  for (const auto& entry : records) {
    const ledger::BundleRecord& record = entry.second;
    if (record.is_removed()) continue;
    const std::string_view state = classify_site(group, entry.first, record);
    if ((filter.state.empty() || filter.state == state || (filter.state == "restricted" && record.is_restricted())) &&
        ((filter.kind.empty() && filter.carrier.empty()) ||
         std::ranges::any_of(record.site_log().channels(), has_channel)) &&
        has_labels(record, filter.labels)) {
      rows.push_back({state == "offline" ? record.site_log().offline_time() : 0, &entry, state});
    }
  }
  return describe_page(std::move(rows), filter, "sites", describe_site_row);
}

Json list_channels(const GroupView& group, const BundleRecords& records, const SiteFilter& filter) {
  validate_state(filter.state, {"up", "down", "off", "unknown"});
  std::vector<ListedRow> rows;
  for (const auto& entry : records) {
    const ledger::BundleRecord& record = entry.second;
    if (record.is_removed() || record.site_log().channels().empty() || !has_labels(record, filter.labels)) continue;
    const std::string_view site_state = classify_site(group, entry.first, record);
    for (int index = 0; index < record.site_log().channels_size(); ++index) {
      const ledger::ChannelRecord& channel = record.site_log().channels(index);
      if (matches_channel(channel, filter) &&
          (filter.state.empty() || filter.state == classify_channel(channel, site_state)))
        rows.push_back({channel.outage_start_time(), &entry, site_state, index});
    }
  }
  return describe_page(std::move(rows), filter, "channels", describe_channel_row);
}

Json list_site_events(LedgerClient& client, BundleId id) {
  Json events = Json::array();
  for (const ListedOutage& listed : read_site_outages(client, id, client.create_stamp().time)) {
    const ledger::SiteOutage& outage = listed.outage;
    const uint32_t down_s = outage.duration_s() - std::min(outage.working_s(), outage.duration_s());
    events.push_back({{"interface", to_nullable(outage.interface())},
                      {"start", describe_log_time(outage.start_time())},
                      {"end", describe_log_time(listed.is_open ? 0 : get_end_time(outage))},
                      {"down_s", down_s},
                      {"count", outage.merged_count() + 1},
                      {"cause", outage.interface().empty() ? Json("site_silent") : describe_failure(outage.failure())},
                      {"message", format_outage_message(listed, down_s)}});
  }
  return {{"events", std::move(events)}};
}

}  // namespace stackbond::ctl
