#pragma once

#include <functional>

#include "ctl/radius_config.h"
#include "radius/packet.h"
#include "radius/status.h"

namespace stackbond::radius {

// A batch uses one source port, which has 256 identifiers.
inline constexpr size_t max_batch_size = 250;

// Returns the verified response to each request, in order, or nothing for one that no server has answered.
using Exchange = std::function<std::vector<std::optional<Packet>>(const std::vector<Packet>& requests)>;

// Returns a request with the attributes that identify the group.
Packet make_request(Code code, const GroupOptions& options);

// Sends batches of requests to the first of a list of servers that answers.
class Client {
 public:
  struct Options {
    std::vector<SocketAddress> servers;
    // It is called before each transmission. If it returns false, the batch ends.
    std::function<bool()> may_send = [] { return true; };
    Duration retransmission_timeout = 2s;
    // For so long after it has answered no request of a batch, a server gets no other.
    Duration holddown_time = 5s;
  };

  Client(Options options, Codec codec, Status& status)
      : options_(std::move(options)), codec_(std::move(codec)), status_(status) {}

  // An Exchange for at most max_batch_size requests. Blocks.
  std::vector<std::optional<Packet>> exchange_packets(const std::vector<Packet>& requests);

 private:
  class Attempt;

  Options options_;
  Codec codec_;
  Status& status_;
  std::map<SocketAddress, TimePoint> holddown_end_times_;
};

}  // namespace stackbond::radius
