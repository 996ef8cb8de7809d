#include "radius/service_mapping.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "provisioning/prefix_range.h"
#include "radius/dictionary.h"
#include "radius/subscriber_update.h"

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

std::string describe_attribute(const Attribute& attribute) {
  return fmt::format("{} = {}", attribute.name, quote_input(attribute.value));
}

// A pattern without "=" matches each value.
bool matches_any_pattern(const Attribute& attribute, const std::vector<std::string>& patterns) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    const bool has_value = pattern.find('=') != std::string::npos;
    const std::string text = has_value ? attribute.name + '=' + attribute.value : attribute.name;
    return fnmatch(pattern.c_str(), text.c_str(), FNM_CASEFOLD) == 0;
  });
}

// Throws std::invalid_argument, and then leaves `settings` as it is.
void parse_setting(const Attribute& attribute, Settings& settings) {
  Settings extended_settings = settings;
  setting_parsers.at(attribute.name)(attribute.value, extended_settings);
  validate_change(make_change("subscriber", {}, extended_settings));
  settings = std::move(extended_settings);
}

}  // namespace

Service map_attributes(const std::vector<Attribute>& attributes, const GroupOptions& options,
                       const std::function<const std::vector<Pool>&()>& get_pools) {
  Service service;
  const auto add_block = [&](const Attribute& attribute, bool is_restriction) {
    if (is_restriction || !service.is_restriction) service.block_cause = describe_attribute(attribute);
    service.is_restriction |= is_restriction;
  };
  const auto is_pool_name = [&](const std::string& name) {
    return std::ranges::any_of(get_pools(), [&](const Pool& pool) { return pool.settings.name == name; });
  };
  for (const Attribute& attribute : attributes) {
    const AttributeDefinition* const definition = find_definition(attribute.name);
    const bool is_restriction = matches_any_pattern(attribute, options.restrict_on);
    if (is_restriction || matches_any_pattern(attribute, options.block_attributes)) {
      add_block(attribute, is_restriction);
    } else if (matches_any_pattern(attribute, options.ignored_attributes)) {
      continue;
    } else if (attribute.name == "Framed-Pool" && is_pool_name(attribute.value)) {
      service.settings.set_pool(attribute.value);
    } else if (setting_parsers.contains(attribute.name)) {
      try {
        parse_setting(attribute, service.settings);
      } catch (const std::invalid_argument& error) {
        service.invalid_values.push_back(fmt::format("{}: {}", describe_attribute(attribute), error.what()));
      }
    } else if (definition == nullptr || !(definition->is_informational || attribute.value.empty())) {
      service.unknown_attributes.push_back(describe_attribute(attribute));
    }
  }
  const uint32_t address = service.settings.ipv4_address();
  const auto has_address = [&](const IpPrefix& prefix) { return PrefixRange(prefix).contains(address); };
  const bool is_restricted_address = std::ranges::any_of(options.restrict_addresses, has_address);
  if (address != 0 && (is_restricted_address || std::ranges::any_of(options.block_prefixes, has_address)) &&
      std::ranges::none_of(get_pools(), has_address, &Pool::ipv4_prefix)) {
    add_block({"Framed-IP-Address", IpAddress::from_ipv4(address).to_string()}, is_restricted_address);
  }
  if (address != 0) service.settings.clear_pool();
  // A database may return the same routes in another order.
  std::sort(service.settings.mutable_routed_prefixes()->begin(), service.settings.mutable_routed_prefixes()->end());
  return service;
}

bool is_mapped(const Attribute& attribute, const GroupOptions& options) {
  return setting_parsers.contains(attribute.name) || matches_any_pattern(attribute, options.block_attributes) ||
         matches_any_pattern(attribute, options.restrict_on) ||
         matches_any_pattern(attribute, options.ignored_attributes);
}

}  // namespace stackbond::radius
