#pragma once

// What the control thread and the workers of one server send to each other.

#include <boost/container/flat_set.hpp>
#include <map>
#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/io.h"
#include "base/steering.h"
#include "base/thread_load.h"
#include "crypto/keys.h"
#include "ledger/profile_table.h"
#include "ledger/site_log.h"
#include "server/congestion_monitor.h"
#include "server/loss_attribution.h"
#include "server/trunk_routes.h"
#include "wire/management.pb.h"
#include "wire/outage_policy.h"
#include "wire/reasons.h"

namespace stackbond {

// The control thread copies and searches such sets for each status report and heartbeat.
using ShardSet = boost::container::flat_set<ShardId>;

inline uint16_t get_worker_index(BundleId bundle_id, uint16_t worker_count) {
  return static_cast<uint16_t>(get_steered_index(to_underlying(bundle_id), worker_count));
}

// Where a worker finds the members and the gateways.
struct RoutingTable {
  struct Peer {
    SocketAddress tunnel_address;
    uint16_t worker_count = 1;
    bool is_active = false;
  };

  std::map<ServerId, Peer> peers;
  // By worker.
  std::vector<TrunkRoutes> trunks;
  // For the sites.
  std::optional<OutagePolicy> outage_policy;
  std::shared_ptr<const ProfileTable> profiles;
};

struct UpdateRoutes {
  std::shared_ptr<const RoutingTable> table;
};

// In kbit/s of IP packets. 0 means no limit.
struct RatePlan {
  uint32_t down_kbps = 0;
  uint32_t up_kbps = 0;

  friend bool operator==(const RatePlan&, const RatePlan&) = default;
};

// What a bundle's record has for its ManagedSite.
struct SiteAssignment {
  std::string profile_name;
  std::vector<QuotaCount> saved_counts;
  DelegatedPrefix delegated_prefix;
  bool is_restricted = false;

  friend bool operator==(const SiteAssignment&, const SiteAssignment&) = default;
};

// The epoch is committed. The worker replaces any earlier state of the bundle and claims it at the gateway.
struct InstallBundle {
  BundleId bundle_id{};
  Epoch epoch{};
  Incarnation incarnation{};
  SessionId session_id{};
  Key session_secret{};
  SubscriberAddresses addresses;
  ShardId shard_id{};
  // The encoded Handover of the previous owner, after a planned move.
  Bytes handover;
  // The bundle comes from an owner that was reported as stalled.
  bool is_stall_move = false;
  // The commit of `epoch` has created the session, so no other owner has served it.
  bool is_new_session = false;
  SiteAssignment assignment;
  // As in trunk::Claim.
  ServerId owner_id{};
  uint64_t member_revision = 0;
};

// Starts or cancels the worker's part of a planned move. A started one ends in BundleFlushed.
struct MoveBundle {
  BundleId bundle_id{};
  bool is_cancelled = false;
};

// Applies until RemoveBundle. A new bundle has no limit.
struct SetRatePlan {
  BundleId bundle_id{};
  RatePlan plan;
};

struct SetSiteAssignment {
  BundleId bundle_id{};
  SiteAssignment assignment;
};

struct RemoveBundle {
  BundleId bundle_id{};
  // Applies only to an idle bundle, and then causes BundleFenced.
  bool requires_idle = false;
};

// A reply to a site's request. The site repeats that request, so the reply may be dropped.
struct SendToSite {
  // The control thread drops it while the worker has this many commands left.
  static constexpr size_t max_backlog_size = 4096;

  DatagramPath path;
  Bytes datagram;
  TimePoint expiry_time = no_deadline;
};

struct QueryBundles {
  StreamId stream_id{};
  std::vector<BundleId> bundle_ids;
  bool describes_only_sites = false;
  std::optional<SpeedStep> speed_step;
};

using WorkerCommand = std::variant<UpdateRoutes, NetworkCongestion, InstallBundle, SetRatePlan, SetSiteAssignment,
                                   RemoveBundle, MoveBundle, SendToSite, QueryBundles>;

STACKBOND_NAMED_ENUM(WorkerCounter, site_datagrams_received, datagrams_forwarded, datagrams_sent_direct,
                     datagrams_relayed, channels_refused, cookie_challenges, trunk_disconnects);

// Sent periodically. It also proves that the worker makes progress.
struct WorkerStatus {
  // These two are in ascending order.
  std::vector<ShardId> reachable_shards;
  // The worker has no reason to doubt that it could reach them.
  std::vector<ShardId> unattached_shards;
  // Their trunks delay packets by over timing::progress_timeout.
  std::vector<ShardId> late_shards;
  // Their holders report an expired lease.
  std::vector<ShardId> unleased_shards;
  // See TunnelLossMonitor. Only the first worker sets it.
  bool has_tunnel_loss = false;
  ArrivalLoss arrival_loss;
  // See max_site_silence. Consecutive statuses share one list. It is null before the first.
  std::shared_ptr<const std::vector<BundleId>> silent_bundle_ids;
  ThreadLoad load;
  size_t buffer_bytes = 0;
  size_t peak_buffer_bytes = 0;
  size_t channel_count = 0;
  Counters<WorkerCounter> counters;
  Counters<DropReason> drops;
};

// A join request, a confirmation, a stall report, or the start of a data datagram that has no current term here.
struct SiteRequestReceived {
  ServerId ingress_id{};
  DatagramPath path;
  Bytes datagram;
  bool is_ingress_full = false;
};

// The gateway accepted the claim. `announcement` tells the agent of the new term.
struct BundleClaimed {
  BundleId bundle_id{};
  Epoch epoch{};
  Bytes announcement;
};

// The worker has dropped the bundle, because the gateway knows a higher epoch or for RemoveBundle::requires_idle.
struct BundleFenced {
  BundleId bundle_id{};
  Epoch epoch{};
  bool is_idle = false;
};

// Every channel has been silent for idle_timeout. The worker keeps the bundle until RemoveBundle.
struct BundleIdle {
  BundleId bundle_id{};
  Epoch epoch{};
};

// The gateway holds the bundle's downstream packets, and the site has all earlier ones. The worker carries upstream
// packets until it is fenced. `handover` is an encoded Handover.
struct BundleFlushed {
  BundleId bundle_id{};
  Epoch epoch{};
  Bytes handover;
};

// A channel's site address has changed within a term.
struct ChannelMoved {
  BundleId bundle_id{};
  ChannelIndex channel = 0;
  ServerId ingress_id{};
  SocketAddress site_address;
};

// The worker repeats it until the bundle's SiteAssignment has the counts.
struct QuotasReported {
  BundleId bundle_id{};
  Epoch epoch{};
  std::vector<QuotaCount> counts;
};

// The site or one of its channels has changed its state, or this owner has heard it for the first time.
struct SiteObserved {
  BundleId bundle_id{};
  Epoch epoch{};
  SiteObservation observation;
};

struct BundlesQueried {
  StreamId stream_id{};
  std::vector<management::OwnedBundle> bundles;
};

using WorkerEvent = std::variant<WorkerStatus, SiteRequestReceived, BundleClaimed, BundleFenced, BundleIdle,
                                 BundleFlushed, ChannelMoved, QuotasReported, SiteObserved, BundlesQueried>;

}  // namespace stackbond
