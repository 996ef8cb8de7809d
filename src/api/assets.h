#pragma once

#include <optional>

#include "api/http_service.h"

namespace stackbond::ctl {

// Returns a file of the page, or the OpenAPI file.
std::optional<ApiResponse> find_asset(const std::string& name);
// Returns the one at the path of `request`.
inline std::optional<ApiResponse> find_requested_asset(const ApiRequest& request) {
  if (!request.is_query() || !request.path.starts_with('/')) return std::nullopt;
  return find_asset(request.path == "/" ? "index.html" : request.path.substr(1));
}

}  // namespace stackbond::ctl
