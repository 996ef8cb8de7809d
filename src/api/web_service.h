#pragma once

#include "api/http_service.h"
#include "operations/context.h"

namespace stackbond::ctl {

// The options of `stackbondctl web`. Each text may be empty.
struct WebOptions {
  SocketAddress address;
  TlsFiles tls;
  std::string token_file;
  // See make_page_relay().
  std::string api_url;
  std::string api_ca_file;
};

// Serves the API and the page until `termination_descriptor` is readable. It listens before it calls
// `connect_to_group`, so the address is one of the caller's network namespace, and not of the configured one. It
// calls that function again after each restore of the ledger, and no longer uses the earlier result.
void run_web_service(const std::function<Context&()>& connect_to_group, const WebOptions& options,
                     int termination_descriptor);

}  // namespace stackbond::ctl
