#pragma once

#include "provisioning/provisioning.h"
#include "provisioning/radius_config.h"
#include "radius/codec.h"
#include "radius/status.h"
#include "radius/subscriber_update.h"

namespace stackbond::radius {

struct ReceivedDatagram {
  SocketAddress source;
  std::string bytes;
  // When the kernel received it.
  WallTime arrival_time;
};

// Answers CoA and Disconnect requests (RFC 5176) by changing the ledger, so any instance can do it.
class CoaServer {
 public:
  CoaServer(GroupOptions options, LedgerClient& ledger, Status& status)
      : options_(std::move(options)), codec_(options_.secret), ledger_(ledger), status_(status) {}

  // Returns the response. A datagram that is not an authentic request gets none, and is logged with the cause.
  std::optional<std::string> handle_datagram(const ReceivedDatagram& datagram, TimePoint now);

 private:
  struct CachedResponse {
    std::string bytes;
    TimePoint time;
  };

  // Throws std::invalid_argument.
  [[nodiscard]] Packet authenticate_request(const ReceivedDatagram& datagram) const;
  Packet answer_request(const Packet& request, const RequestStamp& stamp);
  void check_attributes(const Packet& request) const;
  BundleId find_subscriber_id(const Packet& request);
  void check_session(const Packet& request, const SubscriberSnapshot& subscriber);
  SubscriberChange plan_request(const Packet& request, SubscriberSnapshot& snapshot);
  void apply_request(const Packet& request, const RequestStamp& stamp);

  GroupOptions options_;
  Codec codec_;
  LedgerClient& ledger_;
  Status& status_;
  // A retransmitted Disconnect-Request must not end the site's next session.
  std::map<std::pair<SocketAddress, std::string>, CachedResponse> recent_responses_;
};

}  // namespace stackbond::radius
