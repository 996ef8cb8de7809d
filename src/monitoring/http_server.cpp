#include "monitoring/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <httplib.h>
#include <sodium.h>

#include <mutex>

#include "base/bounded_file.h"
#include "monitoring/http_listener.h"

namespace stackbond {
namespace {

constexpr size_t min_token_size = 16;
// In base64, it fits into a request's head.
constexpr size_t max_token_size = HttpListener::max_head_size / 4;

}  // namespace

bool is_local_host_header(const std::string& host) {
  const std::string name = host.starts_with('[') ? host.substr(1, host.find(']') - 1) : host.substr(0, host.find(':'));
  return name.empty() || name == "localhost" || IpAddress::parse(name).has_value();
}

std::string extract_token(const std::string& authorization) {
  const size_t separator = authorization.find(' ');
  if (separator == std::string::npos) return {};
  const std::string scheme = absl::AsciiStrToLower(authorization.substr(0, separator));
  std::string credentials = authorization.substr(separator + 1);
  if (scheme == "bearer") return credentials;
  std::string user_and_password;
  if (scheme != "basic" || !absl::Base64Unescape(credentials, &user_and_password)) return {};
  return user_and_password.substr(user_and_password.find(':') + 1);
}

HttpOptions make_http_options(const SocketAddress& address, const std::string& token_file) {
  HttpOptions options{address};
  if (token_file.empty()) {
    if (address.address.is_loopback()) return options;
    throw std::invalid_argument(address.to_string() + " is not a loopback address, so it requires a token file");
  }
  try {
    const std::string text = read_bounded_file(token_file, max_config_file_size);
    options.token = text.substr(0, text.find('\n'));
  } catch (const std::runtime_error& error) {
    throw std::invalid_argument(error.what());
  }
  absl::StripAsciiWhitespace(&options.token);
  if (options.token.size() < min_token_size) {
    throw std::invalid_argument(
        fmt::format("the token in {} has fewer than {} characters", token_file, min_token_size));
  }
  if (options.token.size() > max_token_size) {
    throw std::invalid_argument(fmt::format("the token in {} has more than {} characters", token_file, max_token_size));
  }
  return options;
}

// The library only parses requests and formats responses. Its own listener gives each silent connection a thread.
class HttpServer::Impl : private httplib::Server {
 public:
  Impl(const HttpOptions& options, HttpRoutes routes)
      : routes_(std::move(routes)),
        token_(options.token),
        listener_(options.address, std::bind_front(&Impl::create_response, this)) {
    set_default_headers({{"Cache-Control", "no-store"},
                         {"Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'"},
                         {"X-Content-Type-Options", "nosniff"}});
    // This runs before the library would read a request's body.
    set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      const HttpResponse result = handle_request(request);
      response.status = result.status;
      if (result.status == 401) response.set_header("WWW-Authenticate", R"(Basic realm="stackbond")");
      response.set_content(result.body, result.content_type);
      return HandlerResponse::Handled;
    });
  }

  HttpListener& get_listener() { return listener_; }

  void set_token(const std::string& token) {
    const std::lock_guard lock(token_mutex_);
    token_ = token;
  }

 private:
  std::string create_response(const std::string& head) {
    // The library reads this buffer from its start, and appends the response.
    httplib::detail::BufferStream stream;
    stream.write(head.data(), head.size());
    bool is_closed = false;
    // The library would repeat the body once for each range.
    const auto ignore_ranges = [](httplib::Request& request) { request.ranges.clear(); };
    process_request(stream, /*close_connection=*/true, is_closed, ignore_ranges);
    return stream.get_buffer().substr(head.size());
  }

  std::optional<HttpResponse> check_access(const httplib::Request& request) {
    const std::lock_guard lock(token_mutex_);
    if (token_.empty()) {
      if (is_local_host_header(request.get_header_value("Host"))) return std::nullopt;
      return HttpResponse{.status = 403, .body = "without a token, the host must be localhost or an IP address\n"};
    }
    const std::string token = extract_token(request.get_header_value("Authorization"));
    if (token.size() == token_.size() && sodium_memcmp(token.data(), token_.data(), token.size()) == 0)
      return std::nullopt;
    return HttpResponse{.status = 401, .body = "expected the token as a bearer token or as the password\n"};
  }

  HttpResponse handle_request(const httplib::Request& request) {
    if (const auto refusal = check_access(request)) return *refusal;
    if (request.method != "GET" && request.method != "HEAD") return {.status = 405, .body = "expected GET\n"};
    const auto route = routes_.find(request.path);
    if (route == routes_.end()) return {.status = 404, .body = "no such path\n"};
    try {
      return route->second(request.params);
    } catch (const std::invalid_argument& error) {
      return {.status = 400, .body = fmt::format("{}\n", error.what())};
    } catch (const std::exception& error) {
      return {.status = 503, .body = fmt::format("{}\n", error.what())};
    }
  }

  HttpRoutes routes_;
  std::mutex token_mutex_;
  std::string token_;
  // Destruction waits for its threads.
  HttpListener listener_;
};

HttpServer::HttpServer(const HttpOptions& options, HttpRoutes routes)
    : impl_(std::make_unique<Impl>(options, std::move(routes))) {}

HttpServer::~HttpServer() = default;

void HttpServer::start() { impl_->get_listener().start(); }

void HttpServer::set_token(const std::string& token) { impl_->set_token(token); }

const SocketAddress& HttpServer::get_address() const { return impl_->get_listener().get_address(); }

}  // namespace stackbond
