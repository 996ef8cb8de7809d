#pragma once

// The JSON bodies of requests. Bad input throws std::invalid_argument, which names the field, or ApiError.

#include <nlohmann/json.hpp>

#include "api/http_service.h"
#include "provisioning/default_rates.h"
#include "provisioning/subscriber_change.h"

namespace stackbond::ctl {

// Returns a JSON object whose keys are all among `keys`. An empty body counts as an empty object.
nlohmann::json parse_body(const ApiRequest& request, const std::vector<std::string_view>& keys);

// Returns nothing if the field is absent or null.
std::optional<int> read_integer_field(const nlohmann::json& body, const char* key, int min_value, int max_value);
std::string read_required_text(const nlohmann::json& body, const char* key);

// PATCH changes the fields of its body. PUT also resets the others, except for the keys and the address.
SubscriberChange parse_subscriber_body(const ApiRequest& request, const std::string& name,
                                       const DefaultRates& default_rates);

}  // namespace stackbond::ctl
