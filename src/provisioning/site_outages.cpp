#include "provisioning/site_outages.h"

#include "ledger/keys.h"

namespace stackbond {

std::vector<ListedOutage> read_site_outages(LedgerClient& client, BundleId id, WallTime now) {
  // An entry that moves into a chunk between the two reads is in both, as is one that a restore has revived.
  const auto record = parse_ledger_record<ledger::BundleRecord>(client.read_keys({make_bundle_key(id)}).front());
  const ledger::SiteLog& log = record.site_log();
  std::map<std::pair<uint32_t, std::string>, ListedOutage, std::greater<>> outages;
  const auto add_outage = [&](const ledger::SiteOutage& outage, bool is_open) {
    if (from_log_time(get_end_time(outage)) >= now - outage_retention)
      outages[{outage.start_time(), outage.interface()}] = {outage, is_open};
  };
  const auto add_open_outage = [&](const std::string& interface, uint32_t start_time, uint32_t failure) {
    ledger::SiteOutage outage;
    outage.set_interface(interface);
    outage.set_start_time(start_time);
    outage.set_duration_s(to_log_time(now) - std::min(start_time, to_log_time(now)));
    outage.set_failure(failure);
    if (start_time != 0) add_outage(outage, /*is_open=*/true);
  };
  add_open_outage("", log.offline_time(), 0);
  for (const ledger::ChannelRecord& channel : log.channels())
    add_open_outage(channel.interface(), channel.outage_start_time(), channel.failure());
  std::vector<ledger::SiteOutage> ended_outages(log.outages().begin(), log.outages().end());
  for (const KeyValue& entry : client.read_prefix(make_outage_prefix(id))) {
    const auto chunk = parse_ledger_record<ledger::OutageChunk>(entry);
    ended_outages.insert(ended_outages.end(), chunk.outages().begin(), chunk.outages().end());
  }
  erase_covered_outages(ended_outages);
  for (const ledger::SiteOutage& outage : ended_outages) add_outage(outage, /*is_open=*/false);
  std::vector<ListedOutage> list;
  list.reserve(outages.size());
  for (auto& [key, outage] : outages) list.push_back(std::move(outage));
  return list;
}

}  // namespace stackbond
