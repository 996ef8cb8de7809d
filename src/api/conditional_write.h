#pragma once

#include "api/routes.h"
#include "provisioning/remote_request.h"

namespace stackbond::ctl {

// The length of `first` keeps two lists of parts apart.
Key hash_parts(const std::string& first, const std::string& second);
// Returns the ETag of a resource whose settings are `settings`.
std::string compute_entity_tag(const Json& settings);

struct ResourceState {
  // Nothing unless the resource exists.
  std::optional<std::string> entity_tag;
  // The ledger has a record of its removal, so a further DELETE succeeds.
  bool is_removed = false;
};

// The headers Idempotency-Key, If-Match and If-None-Match of a request that changes one subscriber or profile.
class ConditionalWrite {
 public:
  // `kind` is "subscriber" or "profile", and the call's argument is its name.
  ConditionalWrite(const ApiCall& call, std::string_view kind);

  // `describe_state` gets the state of each attempt.
  template <typename State>
  RemoteRequest<State> make_remote_request(std::function<ResourceState(const State&)> describe_state) {
    return {call_.get_actor(), identity_,
            [this, describe_state](const State& state, std::optional<uint32_t> earlier_content_hash) {
              return check_conditions(describe_state(state), earlier_content_hash);
            }};
  }

  // These describe the latest attempt.
  [[nodiscard]] bool is_repeat() const { return is_repeat_; }
  [[nodiscard]] bool has_found_resource() const { return has_found_resource_; }
  // Throws ApiError if a condition has failed.
  void throw_refusal() const;

 private:
  bool check_conditions(const ResourceState& state, std::optional<uint32_t> earlier_content_hash);

  const ApiCall& call_;
  std::string_view kind_;
  std::optional<ledger::ApiRequest> identity_;
  bool is_repeat_ = false;
  bool has_found_resource_ = false;
  std::optional<ApiError> refusal_;
};

}  // namespace stackbond::ctl
