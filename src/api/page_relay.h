#pragma once

#include "api/http_service.h"

namespace stackbond::ctl {

// Returns a handler that serves the page, and passes all other requests to the API at `api_url` with their tokens. It
// has no access of its own. An empty `ca_file` stands for the system's authorities. Throws std::invalid_argument.
HttpService::Handler make_page_relay(const std::string& api_url, const std::string& ca_file);

}  // namespace stackbond::ctl
