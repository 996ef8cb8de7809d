#include "radius/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace stackbond::radius {
namespace {

std::string get_first_word(const std::string& text) { return text.substr(0, text.find(' ')); }

// Takes bit/s with an optional suffix k, M or G, and returns kbit/s.
uint32_t parse_bit_rate(std::string text) {
  const size_t suffix_index = std::string_view("kmg").find(text.empty() ? ' ' : absl::ascii_tolower(text.back()));
  const bool has_suffix = suffix_index != std::string_view::npos;
  if (has_suffix) text.pop_back();
  double number = 0;
  const bool is_number = absl::SimpleAtod(text, &number);
  const double kbps = has_suffix ? number * std::pow(1000, suffix_index) : number / 1000;
  const bool is_in_range = kbps / 1000 >= min_rate_mbps && kbps / 1000 <= max_rate_mbps;
  if (!is_number || (number != 0 && !is_in_range))
    throw std::invalid_argument(fmt::format("expected 0, or {} to {} Mbit/s in bit/s", min_rate_mbps, max_rate_mbps));
  return static_cast<uint32_t>(std::lround(kbps));
}

void set_address(const std::string& value, Settings& settings) {
  // This address and the next leave the choice to the access server (RFC 2865, section 5.8).
  constexpr uint32_t first_wildcard_address = 0xffff'fffe;
  const uint32_t address = parse_ipv4_address(value);
  if (address < first_wildcard_address) settings.set_ipv4_address(address);
}

// A route's gateway and metrics do not matter, because the site is the only next hop.
void add_route(const std::string& value, Settings& settings) {
  const std::string prefix = parse_prefix(get_first_word(value)).to_string();
  if (std::ranges::count(settings.routed_prefixes(), prefix) == 0) settings.add_routed_prefixes(prefix);
}

// The value is "UP[/DOWN]". Burst parameters may follow.
void set_both_rates(const std::string& value, Settings& settings) {
  const std::string rates = get_first_word(value);
  const size_t slash_index = rates.find('/');
  settings.set_up_rate_kbps(parse_bit_rate(rates.substr(0, slash_index)));
  settings.set_down_rate_kbps(parse_bit_rate(slash_index == std::string::npos ? rates : rates.substr(slash_index + 1)));
}

void set_down_rate(const std::string& value, Settings& settings) { settings.set_down_rate_kbps(parse_bit_rate(value)); }
void set_up_rate(const std::string& value, Settings& settings) { settings.set_up_rate_kbps(parse_bit_rate(value)); }

const std::map<std::string, void (*)(const std::string&, Settings&)> setting_parsers{
    {"Framed-IP-Address", set_address},      {"Framed-Route", add_route},
    {"Framed-IPv6-Route", add_route},        {"Delegated-IPv6-Prefix", add_route},
    {"Mikrotik-Rate-Limit", set_both_rates}, {"WISPr-Bandwidth-Max-Down", set_down_rate},
    {"WISPr-Bandwidth-Max-Up", set_up_rate}};

}  // namespace

bool is_setting(const std::string& name) { return setting_parsers.contains(name); }

Settings parse_settings(const Packet& packet) {
  Settings settings;
  for (const auto& [name, value] : packet.attributes) {
    try {
      if (is_setting(name)) setting_parsers.at(name)(value, settings);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{} = {}: {}", name, quote_input(value), error.what()));
    }
  }
  // A database may return the same routes in another order.
  std::sort(settings.mutable_routed_prefixes()->begin(), settings.mutable_routed_prefixes()->end());
  return settings;
}

SubscriberChange make_change(const std::string& name, const Settings& previous, const Settings& settings) {
  SubscriberChange change{.name = name};
  if (settings.has_ipv4_address()) change.ipv4_address = settings.ipv4_address();
  if (!settings.routed_prefixes().empty() || !previous.routed_prefixes().empty())
    std::ranges::transform(settings.routed_prefixes(), std::back_inserter(change.routed_prefixes.emplace()),
                           parse_prefix);
  if (settings.has_down_rate_kbps() || previous.has_down_rate_kbps()) change.down_rate_kbps = settings.down_rate_kbps();
  if (settings.has_up_rate_kbps() || previous.has_up_rate_kbps()) change.up_rate_kbps = settings.up_rate_kbps();
  if (settings.has_is_suspended() &&
      (!previous.has_is_suspended() || previous.is_suspended() != settings.is_suspended()))
    change.is_suspended = settings.is_suspended();
  return change;
}

Settings merge_settings(Settings base, const Settings& overlay) {
  if (!overlay.routed_prefixes().empty()) base.clear_routed_prefixes();
  base.MergeFrom(overlay);
  return base;
}

}  // namespace stackbond::radius
