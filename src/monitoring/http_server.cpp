#include "monitoring/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <httplib.h>
#include <sodium.h>

#include <fstream>
#include <future>

#include "base/time.h"

namespace stackbond {
namespace {

constexpr size_t min_token_size = 16;
constexpr size_t thread_count = 8;
constexpr Duration transfer_timeout = 2s;

bool is_loopback(const IpAddress& address) {
  return address.is_ipv4() ? address.to_ipv4() >> 24 == 127 : address == IpAddress::parse("::1");
}

// A web site whose name resolves to a loopback address can make a browser send requests, but only under that name.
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

}  // namespace

HttpOptions make_http_options(const SocketAddress& address, const std::string& token_file) {
  HttpOptions options{address};
  if (token_file.empty()) {
    if (is_loopback(address.address)) return options;
    throw std::invalid_argument(address.to_string() + " is not a loopback address, so it requires a token file");
  }
  std::ifstream stream(token_file);
  if (!stream) throw std::invalid_argument(fmt::format("cannot read {}: {}", token_file, std::strerror(errno)));
  std::getline(stream, options.token);
  absl::StripAsciiWhitespace(&options.token);
  if (options.token.size() < min_token_size) {
    throw std::invalid_argument(
        fmt::format("the token in {} has fewer than {} characters", token_file, min_token_size));
  }
  return options;
}

class HttpServer::Impl {
 public:
  Impl(const HttpOptions& options, HttpRoutes routes)
      : address(options.address), routes_(std::move(routes)), token_(options.token) {
    configure_server();
    const std::string host = address.address.to_string();
    errno = 0;
    const int port = address.port == 0                          ? server_.bind_to_any_port(host)
                     : server_.bind_to_port(host, address.port) ? address.port
                                                                : -1;
    if (port < 0) throw std::system_error(errno, std::generic_category(), "cannot listen on " + address.to_string());
    address.port = static_cast<uint16_t>(port);
  }

  void start() {
    listener_ = std::async(std::launch::async, [this] { server_.listen_after_bind(); });
    // stop() has no effect before the listener runs.
    while (!server_.is_running() && listener_.wait_for(1ms) == std::future_status::timeout) {
    }
  }

  ~Impl() { server_.stop(); }

  void set_token(const std::string& token) {
    const std::lock_guard lock(token_mutex_);
    token_ = token;
  }

  SocketAddress address;

 private:
  void configure_server() {
    server_.new_task_queue = [] { return new httplib::ThreadPool(thread_count); };
    // The default, SO_REUSEPORT, would let two processes share the address unnoticed.
    server_.set_socket_options([](int descriptor) {
      const int is_enabled = 1;
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    });
    // An idle connection would occupy a thread.
    server_.set_keep_alive_max_count(1);
    server_.set_keep_alive_timeout(transfer_timeout / 1s);
    server_.set_read_timeout(transfer_timeout);
    server_.set_write_timeout(transfer_timeout);
    server_.set_tcp_nodelay(true);
    server_.set_default_headers({{"Cache-Control", "no-store"},
                                 {"Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'"},
                                 {"X-Content-Type-Options", "nosniff"}});
    // This runs before the library would read a request's body.
    server_.set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      const HttpResponse result = handle_request(request);
      response.status = result.status;
      if (result.status == 401) response.set_header("WWW-Authenticate", R"(Basic realm="stackbond")");
      response.set_content(result.body, result.content_type);
      return httplib::Server::HandlerResponse::Handled;
    });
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
  httplib::Server server_;
  // Destruction waits for the listener and its threads.
  std::future<void> listener_;
};

HttpServer::HttpServer(const HttpOptions& options, HttpRoutes routes)
    : impl_(std::make_unique<Impl>(options, std::move(routes))) {}

HttpServer::~HttpServer() = default;

void HttpServer::start() { impl_->start(); }

void HttpServer::set_token(const std::string& token) { impl_->set_token(token); }

const SocketAddress& HttpServer::get_address() const { return impl_->address; }

}  // namespace stackbond
