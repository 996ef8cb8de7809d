#include "api/request_body.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <cmath>

#include "provisioning/profiles.h"

namespace stackbond::ctl {
namespace {

using Value = nlohmann::json;

void require_type(bool is_expected, const char* expected, const Value& value) {
  if (!is_expected) throw std::invalid_argument(fmt::format("expected {}, got {}", expected, value.type_name()));
}

// Null counts as an empty text.
std::string read_text(const Value& value) {
  require_type(value.is_string() || value.is_null(), "a string", value);
  return value.is_null() ? "" : value.get<std::string>();
}

bool read_flag(const Value& value) {
  require_type(value.is_boolean(), "true or false", value);
  return value.get<bool>();
}

template <typename Parser>
auto read_optional_text(const Value& value, Parser parse) {
  const std::string text = read_text(value);
  return text.empty() ? std::nullopt : std::optional(parse(text));
}

uint32_t read_rate(const Value& value) {
  require_type(value.is_number() || value.is_null(), "a number, or null for no limit", value);
  if (value.is_null()) return 0;
  const auto mbps = value.get<double>();
  if (mbps < min_rate_mbps || mbps > max_rate_mbps) {
    throw std::invalid_argument(
        fmt::format("expected {} to {} Mbit/s, or null for no limit, got {}", min_rate_mbps, max_rate_mbps, mbps));
  }
  return static_cast<uint32_t>(std::lround(1000 * mbps));
}

std::vector<IpPrefix> read_prefixes(const Value& value) {
  require_type(value.is_array() || value.is_null(), "an array", value);
  std::vector<IpPrefix> prefixes;
  for (const Value& element : value) prefixes.push_back(parse_prefix(read_text(element)));
  return prefixes;
}

void read_labels(const Value& value, SubscriberChange& change) {
  require_type(value.is_object() || value.is_null(), "an object", value);
  change.replaces_labels |= value.is_null();
  for (const auto& label : value.items()) change.labels[label.key()] = read_text(label.value());
  validate_labels(change.labels);
}

void check_name(const Value& value, SubscriberChange& change) {
  if (read_text(value) != change.name) throw std::invalid_argument("it differs from the path, and cannot be changed");
}

struct BodyField {
  std::string_view key;
  // Null for a field that only responses have. A client may send it back.
  void (*read_value)(const Value&, SubscriberChange&);
};

constexpr auto subscriber_fields = std::to_array<BodyField>({
    {"name", check_name},
    {"address", [](const Value& value,
                   SubscriberChange& change) { change.ipv4_address = read_optional_text(value, parse_ipv4_address); }},
    {"pool",
     [](const Value& value, SubscriberChange& change) { change.pool = read_optional_text(value, std::identity()); }},
    {"public_key", [](const Value& value,
                      SubscriberChange& change) { change.public_key = read_optional_text(value, parse_public_key); }},
    {"next_public_key",
     [](const Value& value, SubscriberChange& change) {
       change.next_public_key = read_optional_text(value, parse_public_key);
     }},
    {"revoke_key", [](const Value& value, SubscriberChange& change) { change.revokes_current_key = read_flag(value); }},
    {"routed_prefixes",
     [](const Value& value, SubscriberChange& change) { change.routed_prefixes = read_prefixes(value); }},
    {"down_mbps", [](const Value& value, SubscriberChange& change) { change.down_rate_kbps = read_rate(value); }},
    {"up_mbps", [](const Value& value, SubscriberChange& change) { change.up_rate_kbps = read_rate(value); }},
    {"profile",
     [](const Value& value, SubscriberChange& change) { change.profile = parse_profile_name(read_text(value)); }},
    {"labels", read_labels},
    {"suspended", [](const Value& value, SubscriberChange& change) { change.is_suspended = read_flag(value); }},
    {"restricted", [](const Value& value, SubscriberChange& change) { change.is_restricted = read_flag(value); }},
    {"id", nullptr},
    {"ipv6_prefix", nullptr},
    {"shard_id", nullptr},
    {"gateway_id", nullptr},
    {"removed", nullptr},
    {"quarantined", nullptr},
    {"warnings", nullptr},
});

auto read_field(std::string_view key, const auto& read_value) {
  try {
    return read_value();
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}: {}", key, error.what()));
  }
}

}  // namespace

nlohmann::json parse_body(const ApiRequest& request, const std::vector<std::string_view>& keys) {
  if (request.body.empty()) return Value::object();
  const std::string type = request.get_header("content-type");
  if (!absl::StartsWithIgnoreCase(type, "application/json") &&
      !absl::StartsWithIgnoreCase(type, "application/merge-patch+json"))
    throw ApiError(415, "expected Content-Type: application/json, got " + quote_input(type));
  Value body;
  try {
    body = Value::parse(request.body);
  } catch (const Value::exception& error) {
    constexpr size_t max_cause_size = 200;
    const std::string_view cause = error.what();
    throw std::invalid_argument(
        fmt::format("the body is not JSON:{}", cause.substr(cause.find(']') + 1, max_cause_size)));
  }
  require_type(body.is_object(), "a JSON object as the body", body);
  for (const auto& field : body.items()) {
    if (std::ranges::count(keys, field.key()) == 0)
      throw std::invalid_argument(
          fmt::format("unknown field {}: expected {}", quote_input(field.key()), fmt::join(keys, ", ")));
  }
  return body;
}

std::optional<int> read_integer_field(const nlohmann::json& body, const char* key, int min_value, int max_value) {
  const auto value = body.find(key);
  if (value == body.end() || value->is_null()) return std::nullopt;
  if (!value->is_number_integer() || value->get<double>() < min_value || value->get<double>() > max_value)
    throw std::invalid_argument(fmt::format("{}: expected an integer from {} to {}", key, min_value, max_value));
  return value->get<int>();
}

std::string read_required_text(const nlohmann::json& body, const char* key) {
  const auto value = body.find(key);
  if (value == body.end() || !value->is_string())
    throw std::invalid_argument(fmt::format("{}: expected a string", key));
  return value->get<std::string>();
}

SubscriberChange parse_subscriber_body(const ApiRequest& request, const std::string& name,
                                       const DefaultRates& default_rates) {
  // A request that has lost its body must not reset the subscriber.
  if (request.body.empty()) throw std::invalid_argument("expected a JSON object as the body");
  std::vector<std::string_view> keys;
  std::ranges::transform(subscriber_fields, std::back_inserter(keys), &BodyField::key);
  const Value body = parse_body(request, keys);
  SubscriberChange change{.name = name};
  if (request.method == "PUT") {
    change = {.name = name,
              .routed_prefixes = std::vector<IpPrefix>(),
              .down_rate_kbps = default_rates.down_rate_kbps,
              .up_rate_kbps = default_rates.up_rate_kbps,
              .is_suspended = false,
              .may_lack_key = true,
              .profile = "",
              .replaces_labels = true,
              .is_restricted = false,
              .is_suspension_default = !body.contains("suspended"),
              .is_restriction_default = !body.contains("restricted"),
              .is_replacement = true};
  }
  for (const BodyField& field : subscriber_fields) {
    const auto value = body.find(field.key);
    if (value != body.end() && field.read_value != nullptr)
      read_field(field.key, [&] { field.read_value(*value, change); });
  }
  if (change.revokes_current_key && !change.next_public_key)
    throw std::invalid_argument("revoke_key: it needs next_public_key");
  validate_change(change);
  return change;
}

}  // namespace stackbond::ctl
