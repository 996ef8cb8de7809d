#include "api/page_relay.h"

#include <fmt/core.h>
#include <httplib.h>

#include <filesystem>
#include <future>
#include <regex>

#include "api/assets.h"
#include "net/file_descriptor.h"

namespace stackbond::ctl {
namespace {

// Covers a speed test of eight channels.
constexpr std::chrono::minutes relay_timeout{5};

// The API host drops a change whose connection has ended, so that connection ends with the one of `request`.
httplib::Result send_change(httplib::Client& client, const httplib::Request& relayed, const ApiRequest& request) {
  constexpr Duration abandonment_poll_interval = 10ms;
  if (request.is_abandoned()) return {nullptr, httplib::Error::Canceled};
  std::mutex mutex;
  FileDescriptor connection;
  // Client::stop() would wait for the end of the TLS handshake.
  client.set_socket_options([&](int descriptor) {
    const std::lock_guard lock(mutex);
    connection = FileDescriptor(check_system_call(dup(descriptor), "dup"));
  });
  std::future<httplib::Result> result = std::async(std::launch::async, [&] { return client.send(relayed); });
  while (result.wait_for(abandonment_poll_interval) != std::future_status::ready) {
    const std::lock_guard lock(mutex);
    if (request.is_abandoned()) shutdown(connection.get(), SHUT_RDWR);
  }
  return result.get();
}

ApiResponse relay_request(const std::string& origin, const std::string& ca_file, const ApiRequest& request) {
  if (!request.headers.contains("authorization"))
    return make_error_response(401, "expected an API token as the password");
  if (std::optional<ApiResponse> asset = find_requested_asset(request)) return *std::move(asset);
  httplib::Client client(origin);
  if (!ca_file.empty()) client.set_ca_cert_path(ca_file);
  client.set_url_encode(false);
  client.set_connection_timeout(std::chrono::seconds(5));
  client.set_read_timeout(relay_timeout);
  httplib::Request relayed;
  relayed.method = request.method;
  relayed.path = request.target;
  relayed.body = request.body;
  for (const char* name : {"authorization", "content-type", "if-match", "if-none-match", "idempotency-key"}) {
    if (request.headers.contains(name)) relayed.set_header(name, request.get_header(name));
  }
  relayed.set_header("x-forwarded-for", request.client_address.to_string());
  const httplib::Result result = request.is_query() ? client.send(relayed) : send_change(client, relayed, request);
  if (!result) return make_error_response(502, fmt::format("no answer from {}: {}", origin, to_string(result.error())));
  ApiResponse response{static_cast<unsigned>(result->status), result->body, result->get_header_value("content-type")};
  for (const char* name :
       {"etag", "allow", "retry-after", "www-authenticate", "stackbond-missed-packets", "stackbond-warnings"}) {
    if (result->has_header(name)) response.headers[name] = result->get_header_value(name);
  }
  return response;
}

}  // namespace

HttpService::Handler make_page_relay(const std::string& api_url, const std::string& ca_file) {
  static const std::regex pattern(R"((https://(?:[\w.-]{1,253}|\[[0-9a-fA-F:]{2,39}\])(?::\d{1,5})?)/?)");
  std::smatch match;
  if (!std::regex_match(api_url, match, pattern))
    throw std::invalid_argument("--api: expected a URL such as https://10.0.0.1:4706");
  if (!ca_file.empty() && !std::filesystem::is_regular_file(ca_file))
    throw std::invalid_argument(fmt::format("--api-ca-file: {} is no file", ca_file));
  return std::bind_front(relay_request, match.str(1), ca_file);
}

}  // namespace stackbond::ctl
