#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/address.h"

namespace stackbond {

struct HttpOptions {
  SocketAddress address;
  // Every request must have it as its bearer token or as the password of basic authentication. It may be empty only on
  // a loopback address.
  std::string token;
};

// Returns the first line of `token_file`, which may be empty for no token. Throws std::invalid_argument if the file is
// unusable, or if `address` is not a loopback address and there is no token.
HttpOptions make_http_options(const SocketAddress& address, const std::string& token_file);

// Returns the bearer token or the password of an Authorization header, or an empty text.
std::string extract_token(const std::string& authorization);
// A web site whose name resolves to a loopback address can make a browser send requests, but only under that name.
bool is_local_host_header(const std::string& host);

struct HttpResponse {
  int status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

using QueryParameters = std::multimap<std::string, std::string>;
// By path. A handler runs on any thread. Its std::invalid_argument gives status 400, and any other exception 503.
using HttpRoutes = std::map<std::string, std::function<HttpResponse(const QueryParameters&)>>;

// Answers GET requests on threads of its own, from start() to destruction.
class HttpServer {
 public:
  // Throws std::runtime_error if it cannot listen.
  HttpServer(const HttpOptions& options, HttpRoutes routes);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  // The threads inherit the network namespace of the caller.
  void start();
  // Thread-safe.
  void set_token(const std::string& token);
  // Has the actual port, also if the options had port 0.
  [[nodiscard]] const SocketAddress& get_address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
