#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>

#include "base/time.h"
#include "monitoring/http_server.h"

namespace stackbond::ctl {

// By name in lower case.
using HttpHeaders = std::map<std::string, std::string>;

struct ApiRequest {
  std::string method;
  // The path and the query, as they were sent.
  std::string target;
  // Both are decoded.
  std::string path;
  QueryParameters parameters;
  HttpHeaders headers;
  std::string body;
  IpAddress client_address;
  // When the kernel received its last byte.
  TimePoint arrival_time;
  // Returns true once the client has closed or reset the connection. It is valid until the handler returns.
  std::function<bool()> is_abandoned = [] { return false; };

  // Returns an empty text for a header that the request lacks.
  [[nodiscard]] std::string get_header(const std::string& name) const;
  [[nodiscard]] bool is_query() const { return method == "GET" || method == "HEAD"; }
};

struct ApiResponse {
  unsigned status = 200;
  std::string body;
  std::string content_type = "application/json";
  HttpHeaders headers;
};

// Ends a request with a status from 400.
class ApiError : public std::runtime_error {
 public:
  ApiError(unsigned status, const std::string& message) : std::runtime_error(message), status_(status) {}

  [[nodiscard]] unsigned get_status() const { return status_; }

 private:
  unsigned status_;
};

// Returns a JSON object with the key "error".
ApiResponse make_error_response(unsigned status, const std::string& message);

// Paths of files in PEM form. Without them the service speaks plain HTTP.
struct TlsFiles {
  std::string certificate_file;
  std::string key_file;
};

// An HTTP/1.1 server with persistent connections. A request gets a thread only once it is complete, so silent and slow
// clients delay no other.
class HttpService {
 public:
  static constexpr size_t max_body_size = 64 << 10;
  static constexpr size_t max_head_size = 16 << 10;
  // At this number, a new connection replaces the one that has waited longest for its client. A low RLIMIT_NOFILE
  // lowers it.
  static constexpr size_t max_connection_count = 512;

  // It runs on any thread, and an exception gives the status 500.
  using Handler = std::function<ApiResponse(const ApiRequest&)>;

  // Throws std::invalid_argument for unusable files, and std::runtime_error if it cannot listen.
  HttpService(const SocketAddress& address, const TlsFiles& tls, Handler handle_request);
  HttpService(const HttpService&) = delete;
  HttpService& operator=(const HttpService&) = delete;
  // Waits for the handlers that are running.
  ~HttpService();

  // The threads inherit the network namespace of the caller.
  void start();
  // Has the actual port, also if the requested one was 0.
  [[nodiscard]] SocketAddress get_address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond::ctl
