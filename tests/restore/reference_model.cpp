#include "tests/restore/reference_model.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "provisioning/prefix_range.h"
#include "provisioning/subscriber_change.h"

namespace stackbond::model {
namespace {

template <typename Name>
void keep_latest_versions(const std::map<Name, Version>& copy, std::map<Name, Version>& versions) {
  for (const auto& [name, version] : copy) {
    if (!versions.contains(name) || version.time > versions[name].time) versions[name] = version;
  }
}

bool has_overlap(const std::string& prefix, const std::vector<std::string>& others) {
  return std::ranges::any_of(others, [&](const std::string& other) {
    return PrefixRange(parse_prefix(prefix)).overlaps(PrefixRange(parse_prefix(other)));
  });
}

void remove_earlier_pools(State& state, int completion) {
  std::multimap<Time, std::string, std::greater<>> prefixes;
  for (const auto& [prefix, version] : state.pools) {
    if (!version.value.empty()) prefixes.emplace(version.time, prefix);
  }
  std::vector<std::string> kept_prefixes;
  for (const auto& [time, prefix] : prefixes) {
    if (has_overlap(prefix, kept_prefixes)) {
      state.pools[prefix] = {"", {time.first, completion}};
    } else {
      kept_prefixes.push_back(prefix);
    }
  }
}

void remove_earlier_namesakes(State& state, int completion) {
  std::map<std::string, BundleId> latest_ids;
  for (auto& [id, subscriber] : state.subscribers) latest_ids[subscriber[Setting::name].value] = id;
  for (auto& [id, subscriber] : state.subscribers) {
    if (id != latest_ids[subscriber[Setting::name].value] && subscriber[Setting::removal].value.empty())
      complete_setting(subscriber, Setting::removal, Setting::removal, "yes", completion);
    if (subscriber[Setting::removal].value.empty()) continue;
    for (const Setting setting : {Setting::address, Setting::routed_prefixes, Setting::down_rate})
      subscriber[setting].value.clear();
  }
}

void remove_earlier_claims(State& state, Setting setting, int completion) {
  std::map<std::pair<int, BundleId>, SubscriberState*, std::greater<>> claimants;
  for (auto& [id, subscriber] : state.subscribers) claimants[{subscriber[setting].time.first, id}] = &subscriber;
  std::vector<std::string> claimed_prefixes;
  for (const auto& [order, subscriber] : claimants) {
    std::vector<std::string> prefixes = absl::StrSplit((*subscriber)[setting].value, ' ', absl::SkipEmpty());
    if (std::erase_if(prefixes, [&](const std::string& prefix) { return has_overlap(prefix, claimed_prefixes); }) > 0)
      complete_setting(*subscriber, setting, setting, absl::StrJoin(prefixes, " "), completion);
    claimed_prefixes.insert(claimed_prefixes.end(), prefixes.begin(), prefixes.end());
  }
}

}  // namespace

std::string describe_setting(const ledger::BundleRecord& record, Setting setting) {
  const auto describe_number = [](uint64_t number) { return number == 0 ? "" : std::to_string(number); };
  const radius::Settings& coa_base = record.radius_state().coa().base();
  switch (setting) {
    case Setting::name:
      return record.name();
    case Setting::removal:
      return record.is_removed() ? "yes" : "";
    case Setting::address:
      return record.ipv4_address() == 0 ? "" : IpAddress::from_ipv4(record.ipv4_address()).to_string() + "/32";
    case Setting::routed_prefixes:
      return absl::StrJoin(record.routed_prefixes(), " ");
    case Setting::public_key:
      return absl::BytesToHexString(record.public_key().substr(0, 1));
    case Setting::next_public_key:
      return absl::BytesToHexString(record.next_public_key().substr(0, 1));
    case Setting::enrolment:
      return record.enrolment().secret_hash() + (record.enrolment().is_used() ? " used" : "");
    case Setting::suspension:
      return record.is_suspended() ? "yes" : "";
    case Setting::down_rate:
      // A removal ends a CoA, and leaves its rate.
      if (record.is_removed()) return "";
      return describe_number(coa_base.has_down_rate_kbps() ? coa_base.down_rate_kbps() : record.down_rate_kbps());
    case Setting::up_rate:
      return describe_number(record.up_rate_kbps());
    case Setting::profile:
      return record.profile();
    case Setting::labels:
      return absl::StrJoin(record.labels(), ";");
    case Setting::restriction:
      return record.is_restricted() ? "yes" : "";
  }
  return "";
}

void complete_setting(SubscriberState& subscriber, Setting setting, Setting cause, std::string value, int completion) {
  subscriber[setting] = {std::move(value),
                         {std::max(subscriber[setting].time.first, subscriber[cause].time.first), completion}};
}

State restore_state(const std::vector<State>& copies, int completion) {
  State state;
  for (const State& copy : copies) {
    for (const auto& [id, subscriber] : copy.subscribers) {
      keep_latest_versions(subscriber, state.subscribers[id]);
      state.last_id = std::max(state.last_id, to_underlying(id));
    }
    keep_latest_versions(copy.group, state.group);
    keep_latest_versions(copy.pools, state.pools);
    state.last_id = std::max(state.last_id, copy.last_id);
  }
  for (auto& [id, subscriber] : state.subscribers) {
    subscriber.try_emplace(Setting::name, Version{"recovered-" + std::to_string(to_underlying(id))});
    for (const Setting setting : all_settings) subscriber.try_emplace(setting);
    const std::string key = subscriber[Setting::public_key].value;
    if (key.empty() || key != subscriber[Setting::next_public_key].value) continue;
    complete_setting(subscriber, Setting::public_key, Setting::next_public_key, key, completion);
    complete_setting(subscriber, Setting::next_public_key, Setting::next_public_key, "", completion);
  }
  remove_earlier_pools(state, completion);
  remove_earlier_namesakes(state, completion);
  for (const Setting setting : {Setting::address, Setting::routed_prefixes})
    remove_earlier_claims(state, setting, completion);
  return state;
}

}  // namespace stackbond::model
