#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/address.h"
#include "base/time.h"

namespace stackbond {

// Carries one HTTP request and its response per connection. A connection gets a thread only once its request's head is
// complete, so silent and slow clients delay no other.
class HttpListener {
 public:
  // At this number, a new connection replaces the oldest one whose request is incomplete, or else the oldest one
  // whose response is unread. A low RLIMIT_NOFILE lowers it.
  static constexpr size_t max_connection_count = 256;
  static constexpr size_t max_head_size = 16 << 10;
  // For the whole request, and again for the whole response.
  static constexpr Duration transfer_timeout = 10s;

  // Takes the bytes of a request's head and returns those of the response. It runs on any thread.
  using RequestHandler = std::function<std::string(const std::string&)>;

  // Throws std::system_error if it cannot listen.
  HttpListener(const SocketAddress& address, RequestHandler handle_request);
  ~HttpListener();

  // The threads inherit the network namespace of the caller.
  void start();
  [[nodiscard]] const SocketAddress& get_address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
