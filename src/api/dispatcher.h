#pragma once

#include "api/routes.h"

namespace stackbond::ctl {

// Who may use the service beside the holders of API tokens. Both have the role `read`.
struct AccessPolicy {
  // Empty if there is none.
  std::string password;
  // Only for a loopback address.
  bool allows_anonymous = false;
  // The connections have TLS, or stay on this host.
  bool is_confidential = false;
};

// Authenticates the request, calls its operation, and turns an exception into a status. Thread-safe.
ApiResponse dispatch_request(ApiBackend& backend, const AccessPolicy& policy, const ApiRequest& request);

}  // namespace stackbond::ctl
