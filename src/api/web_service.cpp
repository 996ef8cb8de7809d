#include "api/web_service.h"

#include <poll.h>

#include <csignal>

#include "api/dispatcher.h"
#include "api/page_relay.h"
#include "base/standard_error.h"

namespace stackbond::ctl {
namespace {

constexpr int ledger_poll_interval_ms = 100;

AccessPolicy make_access_policy(const WebOptions& options) {
  const bool is_loopback = options.address.address.is_loopback();
  const bool has_tls = !options.tls.certificate_file.empty();
  if (!is_loopback && !has_tls && options.token_file.empty()) {
    throw std::invalid_argument(options.address.to_string() +
                                " is not a loopback address, so it requires a token file or --tls-certificate");
  }
  return {options.token_file.empty() ? "" : make_http_options(options.address, options.token_file).token,
          is_loopback && !has_tls && options.token_file.empty(), is_loopback || has_tls};
}

}  // namespace

void run_web_service(const std::function<Context&()>& connect_to_group, const WebOptions& options,
                     int termination_descriptor) {
  const AccessPolicy policy = make_access_policy(options);
  const bool is_relay = !options.api_url.empty();
  // OpenSSL writes to the relay's connections without MSG_NOSIGNAL.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::optional<ApiBackend> backend;
  HttpService service(
      options.address, options.tls,
      is_relay ? make_page_relay(options.api_url, options.api_ca_file)
               : [&](const ApiRequest& request) { return dispatch_request(*backend, policy, request); });
  if (!is_relay) backend.emplace(connect_to_group());
  service.start();
  print_to_standard_error("serving {}://{}/\n", options.tls.certificate_file.empty() ? "http" : "https",
                          service.get_address().to_string());
  pollfd request{.fd = termination_descriptor, .events = POLLIN};
  while (poll(&request, 1, ledger_poll_interval_ms) <= 0) {
    if (backend) backend->follow_ledger();
  }
}

}  // namespace stackbond::ctl
