#include "provisioning/subscriber_change.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "crypto/primitives.h"
#include "provisioning/address_pools.h"
#include "provisioning/profiles.h"

namespace stackbond {
namespace {

constexpr size_t max_name_size = 64;
constexpr size_t max_quoted_size = 80;

void validate_routed_prefixes(const std::vector<IpPrefix>& prefixes) {
  if (prefixes.size() > max_routed_prefix_count) {
    throw std::invalid_argument(
        fmt::format("{} routed prefixes exceed the limit of {}", prefixes.size(), max_routed_prefix_count));
  }
  for (auto prefix = prefixes.begin(); prefix != prefixes.end(); ++prefix) {
    validate_routed_prefix(*prefix);
    for (auto earlier = prefixes.begin(); earlier != prefix; ++earlier) {
      if (!PrefixRange(*earlier).overlaps(PrefixRange(*prefix))) continue;
      throw std::invalid_argument(fmt::format("{} overlaps {}", prefix->to_string(), earlier->to_string()));
    }
  }
}

// Three decimals are excluded, because "1.000" is a thousand in some locales.
bool is_plain_decimal(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '.');
  const auto is_digits = [](const std::string& part) { return std::ranges::all_of(part, absl::ascii_isdigit); };
  return std::ranges::all_of(parts, is_digits) && (parts.size() == 1 || (parts.size() == 2 && parts[1].size() <= 2));
}

}  // namespace

void validate_name(std::string_view kind, const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-_.:@").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= max_name_size && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return;
  }
  throw std::invalid_argument(fmt::format(
      R"(invalid {} name {}: expected 1 to {} letters, digits and "-_.:@", beginning with a letter or a digit)", kind,
      quote_input(name), max_name_size));
}

void validate_change(const SubscriberChange& change) {
  validate_subscriber_name(change.name);
  if (change.routed_prefixes) validate_routed_prefixes(*change.routed_prefixes);
  if (change.profile && !change.profile->empty()) validate_profile_name(*change.profile);
  if (change.pool) validate_name("pool", *change.pool);
  validate_labels(change.labels);
}

std::string quote_input(const std::string& text) {
  return fmt::format(R"("{}{}")", absl::CHexEscape(text.substr(0, max_quoted_size)),
                     text.size() > max_quoted_size ? "..." : "");
}

// The message does not repeat the text, which may be a private key given by mistake.
Key parse_public_key(const std::string& text) {
  const std::optional<Key> key = decode_key(text);
  if (!key || !compute_shared_secret(Key{}, *key)) {
    throw std::invalid_argument("invalid public key: expected an X25519 key of 44 characters in base64");
  }
  return *key;
}

uint32_t parse_ipv4_address(const std::string& text) {
  const std::optional<IpAddress> address = IpAddress::parse(text);
  if (!address || !address->is_ipv4()) {
    throw std::invalid_argument(fmt::format("invalid address {}: expected an IPv4 address", quote_input(text)));
  }
  return address->to_ipv4();
}

IpPrefix parse_prefix(const std::string& text) {
  const std::optional<IpPrefix> prefix = IpPrefix::parse(text);
  if (!prefix)
    throw std::invalid_argument(fmt::format("invalid prefix {}: expected ADDRESS/LENGTH", quote_input(text)));
  return *prefix;
}

std::vector<IpPrefix> parse_prefix_list(const std::string& text) {
  std::vector<IpPrefix> prefixes;
  if (absl::EqualsIgnoreCase(text, "none")) return prefixes;
  for (const auto part : absl::StrSplit(text, absl::ByAnyChar(" ,;\r\n"), absl::SkipEmpty())) {
    prefixes.push_back(parse_prefix(std::string(part)));
  }
  return prefixes;
}

uint32_t parse_rate(const std::string& text) {
  if (absl::EqualsIgnoreCase(text, "unlimited")) return 0;
  double mbps = 0;
  const bool is_kbps = text.ends_with('k') && text.find('.') == std::string::npos;
  const std::string number = text.substr(0, text.size() - (is_kbps ? 1 : 0));
  const bool is_number = is_plain_decimal(number) && absl::SimpleAtod(number, &mbps);
  if (is_kbps) mbps /= 1000;
  if (!is_number || mbps < min_rate_mbps || mbps > max_rate_mbps) {
    throw std::invalid_argument(fmt::format(
        R"(invalid rate {}: expected "unlimited" or Mbit/s from {} to {}, with at most two decimals after a point )"
        "and no thousands separator, or whole kbit/s such as 2048k",
        quote_input(text), min_rate_mbps, max_rate_mbps));
  }
  return static_cast<uint32_t>(std::lround(mbps * 1000));
}

}  // namespace stackbond
