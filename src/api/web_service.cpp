#include "api/web_service.h"

#include <poll.h>

#include <atomic>
#include <csignal>
#include <shared_mutex>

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

// A restore creates another etcd cluster, for which no connection and no copy of the ledger is valid.
class ReconnectingBackend {
 public:
  explicit ReconnectingBackend(const std::function<Context&()>& connect_to_group)
      : connect_to_group_(connect_to_group) {}

  // Thread-safe.
  ApiResponse handle_request(const AccessPolicy& policy, const ApiRequest& request) {
    std::shared_lock lock(mutex_, std::defer_lock);
    if (!is_connected_ || !lock.try_lock())
      return make_error_response(503, "the ledger has been restored, and is being read again");
    return dispatch_request(*backend_, policy, request);
  }

  // Waits for the requests in progress.
  void connect_backend() {
    is_connected_ = false;
    const std::lock_guard lock(mutex_);
    backend_.reset();
    backend_.emplace(connect_to_group_());
    is_connected_ = true;
  }

  void follow_ledger() {
    try {
      backend_->follow_ledger();
    } catch (const ClusterReplacedError&) {
      print_to_standard_error("the ledger has been restored, and is read again\n");
      connect_backend();
    }
  }

 private:
  const std::function<Context&()>& connect_to_group_;
  // Keeps new requests from delaying connect_backend().
  std::atomic<bool> is_connected_ = false;
  std::shared_mutex mutex_;
  std::optional<ApiBackend> backend_;
};

}  // namespace

void run_web_service(const std::function<Context&()>& connect_to_group, const WebOptions& options,
                     int termination_descriptor) {
  const AccessPolicy policy = make_access_policy(options);
  const bool is_relay = !options.api_url.empty();
  // OpenSSL writes to the relay's connections without MSG_NOSIGNAL.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  ReconnectingBackend backend(connect_to_group);
  HttpService service(
      options.address, options.tls,
      is_relay ? make_page_relay(options.api_url, options.api_ca_file)
               : [&](const ApiRequest& request) { return backend.handle_request(policy, request); });
  if (!is_relay) backend.connect_backend();
  service.start();
  print_to_standard_error("serving {}://{}/\n", options.tls.certificate_file.empty() ? "http" : "https",
                          service.get_address().to_string());
  pollfd request{.fd = termination_descriptor, .events = POLLIN};
  while (poll(&request, 1, ledger_poll_interval_ms) <= 0) {
    if (!is_relay) backend.follow_ledger();
  }
}

}  // namespace stackbond::ctl
