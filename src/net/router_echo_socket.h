#pragma once

#include <vector>

#include "net/file_descriptor.h"
#include "net/route_query.h"

namespace stackbond {

// Tests with ICMPv6 echo requests which IPv6 prefixes of an Ethernet interface its routers have too.
class RouterEchoSocket {
 public:
  // Needs CAP_NET_RAW. Throws std::system_error.
  RouterEchoSocket();

  // Sends a request from each of `sources` to each of `routers`. Replies to earlier requests no longer count.
  void send_requests(unsigned interface_index, const std::vector<IpPrefix>& sources,
                     const std::vector<MacAddress>& routers);
  // Returns the sources to which every router has replied from an address within the source's prefix. A result
  // that is not empty ends the requests.
  std::vector<IpAddress> read_confirmed_sources();

 private:
  struct Request {
    // The identifier and the sequence number.
    uint32_t id = 0;
    IpPrefix source;
    bool has_reply = false;
  };

  FileDescriptor request_socket_;
  FileDescriptor reply_socket_;
  std::vector<Request> requests_;
  uint32_t next_id_ = static_cast<uint32_t>(getpid()) << 16;
};

}  // namespace stackbond
