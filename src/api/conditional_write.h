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

// Decides for each attempt whether a request may change its resource. It covers the headers Idempotency-Key, If-Match
// and If-None-Match, a revoked token, and a client that may have given up. Every route that changes the ledger uses it.
class ConditionalWrite {
 public:
  // A client's end of the connection can be lost in a partition. So a change that follows a request's arrival by more
  // than this is taken for the later one. An earlier one may also precede the request, which must then apply.
  static constexpr Duration concurrency_window = 1s;

  // `kind` is "subscriber" or "profile".
  ConditionalWrite(const ApiRequest& request, const Caller& caller, const RevisionLog& revisions, std::string_view kind,
                   std::string name);
  ConditionalWrite(const ApiCall& call, std::string_view kind)
      : ConditionalWrite(call.request, call.caller, call.backend.revisions, kind, call.argument) {}

  // `describe_state` gets the state of each attempt.
  template <typename State>
  RemoteRequest<State> make_remote_request(std::function<ResourceState(const State&)> describe_state) {
    return {origin_, [this, describe_state](const State& state, const RequestState& request_state) {
              return check_conditions(describe_state(state), request_state);
            }};
  }

  // These describe the latest attempt.
  [[nodiscard]] bool is_repeat() const { return is_repeat_; }
  [[nodiscard]] bool has_found_resource() const { return has_found_resource_; }
  // Throws ApiError if a condition has failed.
  void throw_refusal() const;

  // A test may replace it.
  std::function<TimePoint()> read_clock = read_monotonic_clock;

 private:
  bool check_conditions(const ResourceState& state, const RequestState& request_state);

  const ApiRequest& request_;
  const RevisionLog& revisions_;
  std::string_view kind_;
  std::string name_;
  RequestOrigin origin_;
  bool is_repeat_ = false;
  bool has_found_resource_ = false;
  std::optional<ApiError> refusal_;
};

}  // namespace stackbond::ctl
