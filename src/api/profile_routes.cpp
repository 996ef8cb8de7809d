// The operations under /v1/profiles.

#include <climits>

#include "api/conditional_write.h"
#include "api/request_body.h"
#include "operations/provisioning_commands.h"
#include "provisioning/profiles.h"

namespace stackbond::ctl {
namespace {

ApiResponse make_profile_response(const SiteProfile& profile) {
  ApiResponse response = make_json_response(describe_profile(profile));
  response.headers["etag"] = compute_entity_tag(describe_profile(profile));
  return response;
}

ProfileRequest make_profile_request(ConditionalWrite& write) {
  return write.make_remote_request<std::optional<SiteProfile>>([](const std::optional<SiteProfile>& profile) {
    return profile ? ResourceState{compute_entity_tag(describe_profile(*profile))} : ResourceState();
  });
}

ApiResponse handle_profile_list(const ApiCall& call) {
  Json rows = Json::array();
  for (const auto& [name, entry] : read_profiles(call.acquire_context()->ledger))
    rows.push_back(describe_profile(entry.profile));
  return make_json_response({{"profiles", std::move(rows)}});
}

ApiResponse handle_profile_read(const ApiCall& call) {
  validate_profile_name(call.argument);
  const ProfileTable profiles = read_profiles(call.acquire_context()->ledger);
  if (!profiles.contains(call.argument)) throw ApiError(404, "no profile is named " + call.argument);
  return make_profile_response(profiles.at(call.argument).profile);
}

ApiResponse handle_profile_change(const ApiCall& call) {
  ConditionalWrite write(call, "profile");
  const Json body = parse_body(call.request, {"text", "name", "version"});
  const ProfileChange change{.name = call.argument,
                             .text = read_required_text(body, "text"),
                             .read_version = read_integer_field(body, "version", 0, INT_MAX)};
  const SiteProfile profile = set_profile(call.acquire_context()->ledger, change, make_profile_request(write));
  write.throw_refusal();
  if (profile.version == 0) throw ApiError(409, "a later request has removed the profile of this Idempotency-Key");
  return make_profile_response(profile);
}

ApiResponse handle_profile_removal(const ApiCall& call) {
  ConditionalWrite write(call, "profile");
  remove_profile(call.acquire_slow_context()->ledger, call.argument, make_profile_request(write));
  write.throw_refusal();
  return make_json_response({{"removed", call.argument}});
}

}  // namespace

std::vector<Route> list_profile_routes() {
  return {{"GET", "/v1/profiles", ApiRole::read, {}, handle_profile_list},
          {"GET", "/v1/profiles/{name}", ApiRole::read, {}, handle_profile_read},
          {"PUT", "/v1/profiles/{name}", ApiRole::admin, {}, handle_profile_change},
          {"DELETE", "/v1/profiles/{name}", ApiRole::admin, {}, handle_profile_removal}};
}

}  // namespace stackbond::ctl
