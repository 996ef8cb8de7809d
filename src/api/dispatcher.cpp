#include "api/dispatcher.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include "api/assets.h"
#include "base/config_file.h"

namespace stackbond::ctl {
namespace {

Caller authenticate_request(ApiBackend& backend, const AccessPolicy& policy, const ApiRequest& request) {
  const std::string token = extract_token(request.get_header("authorization"));
  if (!token.empty() && token.size() == policy.password.size() &&
      sodium_memcmp(token.data(), policy.password.data(), token.size()) == 0) {
    return {};
  }
  if (const std::string name = get_api_token_name(token); !name.empty()) {
    if (!policy.is_confidential)
      throw ApiError(403,
                     "an API token needs TLS; start `stackbondctl web` with --tls-certificate, and replace this token");
    backend.require_ledger();
    const KeyValue entry = backend.tokens.read_token(name);
    if (const std::optional<ApiRole> role = verify_api_token(token, entry)) return {*role, name, token, entry.revision};
    throw ApiError(401, "the token is unknown or revoked");
  }
  if (!policy.allows_anonymous || !request.is_query())
    throw ApiError(401, "expected a token of `stackbondctl api-token add` as the bearer token or as the password");
  if (!is_local_host_header(request.get_header("host")))
    throw ApiError(403, "without a token, the host must be localhost or an IP address");
  return {};
}

// Returns the part of `path` that the route has in braces, or nothing if the two differ.
std::optional<std::string> match_path(std::string_view route_path, const std::string& path) {
  const std::vector<std::string> expected_parts = absl::StrSplit(std::string(route_path), '/');
  const std::vector<std::string> parts = absl::StrSplit(path, '/');
  if (parts.size() != expected_parts.size()) return std::nullopt;
  std::string argument;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (expected_parts[index].starts_with('{')) {
      argument = parts[index];
    } else if (expected_parts[index] != parts[index]) {
      return std::nullopt;
    }
  }
  return argument;
}

void check_call(const Route& route, const ApiCall& call) {
  if (call.caller.role < route.role) {
    throw ApiError(403, fmt::format("this needs a token with the role {}, and the token has the role {}",
                                    get_name(route.role), get_name(call.caller.role)));
  }
  // A browser adds the password to a form that another web site posts. It sends this type only for this site's page.
  if (call.request.method == "POST" &&
      !absl::StartsWithIgnoreCase(call.request.get_header("authorization"), "bearer ") &&
      !absl::StartsWithIgnoreCase(call.request.get_header("content-type"), "application/json")) {
    throw ApiError(415, "with a password, a POST needs Content-Type: application/json");
  }
  for (const auto& [name, value] : call.request.parameters) {
    if (std::ranges::count(route.parameters, name) > 0 || route.path == "/metrics") continue;
    throw ApiError(400, fmt::format("unknown query parameter {}: expected {}{}", quote_input(name),
                                    route.parameters.empty() ? "none" : "", fmt::join(route.parameters, ", ")));
  }
}

ApiResponse route_request(ApiBackend& backend, const Caller& caller, const ApiRequest& request) {
  if (std::optional<ApiResponse> asset = find_requested_asset(request)) return *std::move(asset);
  std::vector<std::string_view> methods;
  for (const Route& route : get_routes()) {
    std::optional<std::string> argument = match_path(route.path, request.path);
    if (!argument) continue;
    if (methods.emplace_back(route.method) != (request.is_query() ? "GET" : request.method)) continue;
    const ApiCall call{backend, request, caller, *std::move(argument)};
    check_call(route, call);
    ApiResponse response = route.handle_call(call);
    // A capture or a speed test has data from long after the token's first check.
    if (route.role == ApiRole::support &&
        backend.tokens.read_token(caller.token_name).revision != caller.token_revision)
      throw ApiError(401, "the token is unknown or revoked");
    return response;
  }
  if (methods.empty()) throw ApiError(404, "no such path; see /v1/openapi.json");
  const std::string allowed_methods = fmt::to_string(fmt::join(methods, ", "));
  ApiResponse response = make_error_response(405, "expected the method " + allowed_methods);
  response.headers["allow"] = allowed_methods;
  return response;
}

}  // namespace

ApiResponse dispatch_request(ApiBackend& backend, const AccessPolicy& policy, const ApiRequest& request) {
  try {
    return route_request(backend, authenticate_request(backend, policy, request), request);
  } catch (const ApiError& error) {
    return make_error_response(error.get_status(), error.what());
  } catch (const std::invalid_argument& error) {
    return make_error_response(400, error.what());
  } catch (const ConfigError& error) {
    return make_error_response(400, error.what());
  } catch (const LedgerTimeout& error) {
    return make_error_response(503, error.what());
  } catch (const ClusterReplacedError& error) {
    return make_error_response(503, error.what());
  } catch (const std::exception& error) {
    // The libraries report a conflict with the group's state in this way.
    return make_error_response(request.is_query() ? 503 : 409, error.what());
  }
}

}  // namespace stackbond::ctl
