#pragma once

#include <map>

#include "group/coordinator.h"
#include "server/ownership.h"

namespace stackbond {

// Returns nothing if the datagram is not of a type and size that a site request can have.
std::optional<SiteRequest> parse_site_request(control::SiteRequest message);

// Takes a site request one step towards its bundle's owner: from the ingress server to a coordinator, and from there to
// the owner or into an auction.
class RequestRouter {
 public:
  RequestRouter(ControlContext& context, const Directory& directory, const PartitionCache& cache, Messenger& messenger,
                Handshaker& handshaker, Ownership& ownership, Coordinator& coordinator)
      : context_(context),
        directory_(directory),
        cache_(cache),
        messenger_(messenger),
        handshaker_(handshaker),
        ownership_(ownership),
        coordinator_(coordinator) {}

  void set_congestion(const NetworkCongestion& congestion) { congestion_ = congestion; }
  void route_request(const SiteRequest& request);
  void handle_peer_request(ServerId sender, const control::SiteRequest& message);
  void handle_acknowledgement(ServerId sender);
  void forward_request(ServerId destination, const SiteRequest& request, bool is_fallback = false);
  // Tells the site why its bundle gets no owner, if `request` is of a type that has a refusal.
  void refuse_request(const SiteRequest& request, RefusalReason reason);
  TimePoint poll() {
    search_request_count_ = 0;
    const TimePoint deadline = reroute_requests();
    return std::min(deadline, send_acknowledgements());
  }

 private:
  [[nodiscard]] bool is_served_here(const SiteRequest& request) const;
  void route_to_coordinators(const SiteRequest& request);
  void coordinate_request(const SiteRequest& request);
  void coordinate_stall_report(const SiteRequest& request, const ledger::BundleRecord& record);
  void forward_to_owner(ServerId owner_id, SiteRequest request);
  // Refuses a join request that `record` does not allow. Returns whether the request may start an auction.
  bool authorize_join(const SiteRequest& request, const VersionedRecord* versioned);
  // These two return the time of their next call.
  TimePoint reroute_requests();
  TimePoint send_acknowledgements();
  [[nodiscard]] bool is_responsive(ServerId server_id) const;

  ControlContext& context_;
  const Directory& directory_;
  const PartitionCache& cache_;
  Messenger& messenger_;
  Handshaker& handshaker_;
  Ownership& ownership_;
  Coordinator& coordinator_;
  NetworkCongestion congestion_;
  // From peers, since the latest poll().
  size_t search_request_count_ = 0;
  std::map<ServerId, TimePoint> unacknowledged_since_;
  // The oldest request that each coordinator has not acknowledged. The site's repeat may enter elsewhere.
  std::map<ServerId, SiteRequest> unacknowledged_requests_;
  std::map<ServerId, TimePoint> acknowledgement_deadlines_;
};

}  // namespace stackbond
