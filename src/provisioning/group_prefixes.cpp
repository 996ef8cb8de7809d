#include "provisioning/group_prefixes.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/host_prefix.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// Unspecified, loopback, link-local, multicast and broadcast addresses (RFC 6890).
constexpr std::array special_prefixes{"0.0.0.0/8",          "127.0.0.0/8", "169.254.0.0/16", "224.0.0.0/4",
                                      "255.255.255.255/32", "::/8",        "fe80::/10",      "ff00::/8"};

std::vector<IpPrefix> list_own_prefixes(const LedgerClient& client, const std::vector<KeyValue>& entries) {
  std::vector<IpPrefix> prefixes = client.group_prefixes;
  for (const KeyValue& entry : entries) {
    if (entry.key.starts_with(member_prefix)) {
      const auto member = parse_ledger_record<ledger::MemberRecord>(entry);
      add_endpoint_prefix(member.control_address(), prefixes);
      add_endpoint_prefix(member.tunnel_address(), prefixes);
      for (const std::string& endpoint : member.published_addresses()) add_endpoint_prefix(endpoint, prefixes);
    }
    if (!entry.key.starts_with(gateway_prefix)) continue;
    const auto gateway = parse_ledger_record<ledger::GatewayRecord>(entry);
    add_endpoint_prefix(gateway.trunk_address(), prefixes);
    for (const std::string& text : gateway.group_prefixes()) {
      if (const std::optional<IpPrefix> prefix = IpPrefix::parse(text)) prefixes.push_back(*prefix);
    }
  }
  // Most hosts register the same prefixes.
  std::ranges::sort(prefixes, {}, [](const IpPrefix& prefix) { return std::pair(prefix.address, prefix.length); });
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  return prefixes;
}

std::vector<IpPrefix> list_subscriber_prefixes(const SubscriberAddresses& addresses) {
  std::vector<IpPrefix> prefixes{make_host_prefix(IpAddress::from_ipv4(addresses.ipv4_address))};
  if (addresses.ipv6_prefix != 0) prefixes.push_back(truncate_prefix({addresses.get_ipv6_address()}, 64));
  return prefixes;
}

}  // namespace

GroupPrefixes::GroupPrefixes(const LedgerClient& client, const std::vector<KeyValue>& entries)
    : subscriber_prefixes_(client.subscriber_prefixes) {
  for (const IpPrefix& prefix : list_own_prefixes(client, entries)) {
    add_prefix(prefix, prefix == make_host_prefix(prefix.address)
                           ? "contains the group's own address " + prefix.address.to_string()
                           : "overlaps the group's own prefix " + prefix.to_string());
  }
  for (const char* text : special_prefixes)
    add_prefix(IpPrefix::parse(text).value(), fmt::format("overlaps {}, which has no routable unicast address", text));
}

bool GroupPrefixes::is_usable(const SubscriberAddresses& addresses) const {
  return std::ranges::all_of(list_subscriber_prefixes(addresses), [this](const IpPrefix& prefix) {
    return find_overlap(prefix) == nullptr && is_routed(prefix, subscriber_prefixes_);
  });
}

void GroupPrefixes::reject_unusable(const SubscriberAddresses& addresses) const {
  for (const IpPrefix& prefix : list_subscriber_prefixes(addresses)) reject_unusable(prefix);
}

void GroupPrefixes::reject_unusable(const IpPrefix& prefix) const {
  reject_overlap(prefix);
  if (!is_routed(prefix, subscriber_prefixes_)) throw std::invalid_argument(describe_unrouted_prefix(prefix));
}

void GroupPrefixes::reject_overlap(const IpPrefix& prefix) const {
  if (const Entry* entry = find_overlap(prefix))
    throw std::invalid_argument(fmt::format("{} {}", prefix.to_string(), entry->description));
}

// No subscriber has a part of a /64.
void GroupPrefixes::add_prefix(const IpPrefix& prefix, std::string description) {
  entries_.push_back(
      {PrefixRange(truncate_prefix(prefix, std::clamp<int>(prefix.length, 1, 64))), std::move(description)});
}

const GroupPrefixes::Entry* GroupPrefixes::find_overlap(const IpPrefix& prefix) const {
  const PrefixRange range(prefix);
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& other) { return other.range.overlaps(range); });
  return entry == entries_.end() ? nullptr : &*entry;
}

bool is_routed(const IpPrefix& prefix, const std::vector<IpPrefix>& subscriber_prefixes) {
  const auto covers_prefix = [&](const IpPrefix& outer) {
    return outer.address.is_ipv4() == prefix.address.is_ipv4() && outer.length <= prefix.length &&
           truncate_prefix(prefix, outer.length) == outer;
  };
  return subscriber_prefixes.empty() || std::ranges::any_of(subscriber_prefixes, covers_prefix);
}

std::string describe_unrouted_prefix(const IpPrefix& prefix) {
  return fmt::format(
      "{} is outside subscriber_prefixes, so the routers would not route it: correct it, or add it to the plan and "
      "install the files of `stackbondctl init`",
      prefix.to_string());
}

void add_endpoint_prefix(const std::string& endpoint, std::vector<IpPrefix>& prefixes) {
  if (const auto address = SocketAddress::parse(endpoint)) prefixes.push_back(make_host_prefix(address->address));
}

}  // namespace stackbond
