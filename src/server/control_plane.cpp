#include "server/control_plane.h"

#include <spdlog/spdlog.h>

#include "base/token_bucket.h"
#include "group/ledger_isolation.h"
#include "group/side_arbiter.h"
#include "server/bundle_mover.h"
#include "server/change_notifier.h"
#include "server/demotion.h"
#include "server/drain_controller.h"
#include "server/enrolment_service.h"
#include "server/health_monitor.h"
#include "server/join_tracker.h"
#include "server/query_service.h"
#include "server/record_export.h"
#include "server/request_router.h"
#include "server/trunk_monitor.h"

namespace stackbond {
namespace {

ledger::MemberRecord make_member_record(const ServerOptions& options) {
  ledger::MemberRecord record;
  record.set_name(options.name);
  record.set_host(options.host);
  record.set_zone(options.zone);
  record.set_control_address(options.control_address.to_string());
  record.set_tunnel_address(options.tunnel_address.to_string());
  for (const SocketAddress& address : options.published_addresses) record.add_published_addresses(address.to_string());
  record.set_worker_count(options.worker_count);
  record.set_seed_bid(options.seed_bid.to_string());
  record.set_max_bundles(options.max_bundles);
  return record;
}

}  // namespace

// Connects the components of the control thread, and dispatches messages and worker events to them.
class ControlPlane::Impl {
 public:
  Impl(const ServerOptions& options, ControlEnvironment environment, TimePoint now)
      : options_(options),
        read_wall_clock_(environment.read_wall_clock),
        post_command_(std::move(environment.post_command)),
        get_command_backlog_(std::move(environment.get_command_backlog)),
        context_(options.server_id, environment.store, environment.random, now),
        directory_(context_),
        messenger_(context_, directory_, options.group_key, options.control_address, environment.control_sender,
                   [this](ServerId sender, const control::Message& message) { handle_message(sender, message); }),
        membership_(context_, directory_, make_member_record(options), [this] { ownership_.drop_all_bundles(); }),
        failure_detector_(context_, directory_, membership_, messenger_),
        arbiter_(context_, directory_, membership_, failure_detector_, options.control_address),
        cache_(context_, directory_,
               [this](BundleId bundle_id, const VersionedRecord& record) {
                 coordinator_.handle_record_change(bundle_id, record);
                 change_notifier_.handle_record_change(bundle_id, record);
               }),
        coordinator_(
            context_, directory_, cache_, messenger_,
            {[this](ServerId owner_id, const SiteRequest& request) { router_.forward_request(owner_id, request); },
             [this](const SiteRequest& request, RefusalReason reason) { router_.refuse_request(request, reason); }}),
        handshaker_(context_, options, messenger_),
        enrolments_(context_, options, handshaker_, read_wall_clock_),
        ownership_(
            context_, membership_, messenger_, handshaker_,
            [this](BundleId bundle_id, WorkerCommand command) { post_bundle_command(bundle_id, std::move(command)); },
            std::bind_front(&Impl::report_lost_quorum, this),
            [read_clock = read_wall_clock_, actor = "site via " + options.name] {
              return ChangeStamp{read_clock(), actor};
            }),
        router_(context_, directory_, cache_, messenger_, handshaker_, ownership_, coordinator_),
        join_tracker_(context_, messenger_, handshaker_),
        change_notifier_(context_, directory_, cache_, messenger_),
        drain_(context_, directory_, membership_, environment.store),
        health_(options),
        trunks_(context_, directory_, cache_, messenger_, ownership_,
                [this](ServerId server_id) { failure_detector_.send_heartbeat(server_id); }),
        demotion_(context_),
        mover_(
            {options, context_, directory_, messenger_, ownership_, health_, trunks_},
            [this](BundleId bundle_id, WorkerCommand command) { post_bundle_command(bundle_id, std::move(command)); }),
        queries_(
            options, environment.management_streams, context_, cache_,
            [this, fill_host_status = environment.fill_host_status](management::ServerStatus& status) {
              fill_host_status(status);
              fill_status(status);
            },
            post_command_) {
    queries_.set_record_source(
        std::bind_front(export_records, std::cref(directory_), std::cref(cache_), std::cref(ownership_)));
    queries_.set_bundle_source([this](management::Response& response) {
      ownership_.visit_records([&](BundleId id, const auto&...) { response.add_owned_bundle_ids(to_underlying(id)); });
    });
    queries_.set_fence_handler([this](const management::Fence& fence, management::Response& response) {
      ownership_.apply_fence(BundleId{fence.bundle_id()}, Epoch{fence.epoch()});
      const BundleLifecycle* const bundle = ownership_.find_bundle(BundleId{fence.bundle_id()});
      if (bundle != nullptr && bundle->is_in_state<BundleLifecycle::Awarded>())
        response.add_awarded_bundle_ids(fence.bundle_id());
    });
  }

  void handle_control_datagram(ByteView datagram, TimePoint now) {
    context_.now = now;
    messenger_.handle_datagram(datagram);
  }

  void handle_worker_event(uint16_t worker_index, WorkerEvent event, TimePoint now) {
    context_.now = now;
    std::visit([&](auto& value) { handle_event(worker_index, std::move(value)); }, event);
  }

  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
    context_.now = now;
    queries_.get_acceptor().handle_stream_data(stream_id, data, now);
  }

  void handle_stream_closed(StreamId stream_id) { queries_.get_acceptor().handle_stream_closed(stream_id); }

  TimePoint poll(TimePoint now) {
    context_.now = now;
    context_.run_store_callbacks();
    context_.reaches_gateway = reaches_gateway();
    const bool has_directory_change = directory_.take_change();
    if (has_directory_change) failure_detector_.handle_directory_change();
    arbiter_.poll(health_.is_healthy(now),
                  health_.get_usable_shards().size() >= directory_.get_shard_addresses().size());
    TimePoint deadline = membership_.poll(health_.is_healthy(now) ? arbiter_.get_permit() : RegistrationPermit::none);
    if (has_directory_change) handle_directory_change();
    update_congestion();
    deadline = std::min({deadline, failure_detector_.poll(), ownership_.poll(), queries_.get_acceptor().poll(now)});
    const DrainController::Load load{ownership_.get_bundle_count(), health_.get_channel_count(),
                                     health_.get_ingress_datagram_count(), health_.get_reachable_shards().size()};
    deadline =
        std::min(deadline, drain_.poll(load, drain_.is_shutting_down() ? mover_.assess_drain() : DrainOutlook()));
    do {
      deadline = std::min({deadline, coordinator_.poll(), join_tracker_.poll(), change_notifier_.poll(),
                           mover_.poll(drain_.is_draining())});
      deadline = std::min(deadline, router_.poll());
    } while (messenger_.deliver_local_messages());
    messenger_.flush();
    return deadline;
  }

  void start_shutdown(Duration timeout, TimePoint now) {
    context_.now = now;
    drain_.start_shutdown(timeout);
  }

  [[nodiscard]] bool is_finished() const { return drain_.is_finished(); }

  [[nodiscard]] RouteState get_route_state() const {
    if (!health_.is_healthy(context_.now) || drain_.is_requested()) return RouteState::withdrawn;
    if (drain_.is_slow()) return RouteState::backup;
    return membership_.is_member() && !is_cut_off() && !demotion_.must_yield_channels() ? RouteState::preferred
                                                                                        : RouteState::backup;
  }

 private:
  // A gateway that cannot serve keeps its trunks for seconds, so they count only at a server that is no witness.
  [[nodiscard]] bool reaches_gateway() const {
    const ShardWitness& witness = queries_.get_witness();
    const TimePoint recent_time = context_.now - timing::silence_timeout;
    return witness.get_usable_gateway_time() > recent_time || directory_.get_shard_addresses().empty() ||
           (witness.get_heartbeat_time() <= recent_time && !health_.get_reachable_shards().empty());
  }

  // The loss of only the ledger or only the shards can affect every server, and established bundles must then keep
  // their routes.
  [[nodiscard]] bool is_cut_off() const {
    const size_t leased_count = health_.count_leased_shards();
    if (leased_count > 0 &&
        2 * leased_count + health_.get_unattached_shards().size() >= directory_.get_shard_addresses().size())
      return false;
    // Silent peers show the isolation 1 s before the ledger does.
    if (failure_detector_.has_silent_majority()) return true;
    // A reachable holder without a lease tells a partition from failed gateways.
    return !context_.has_quorum() && (leased_count == 0 || leased_count < health_.get_reachable_shards().size());
  }

  void post_routes() {
    auto table = std::make_shared<RoutingTable>();
    table->trunks = plan_trunk_routes(directory_, context_.self_id, options_.worker_count, searched_shard_ids_);
    table->outage_policy = directory_.get_outage_policy();
    table->profiles = directory_.get_profiles();
    for (const auto& [server_id, member] : directory_.get_members()) {
      table->peers[server_id] = {member.tunnel_address, static_cast<uint16_t>(member.record.worker_count()),
                                 member.is_active()};
    }
    for (uint16_t index = 0; index < options_.worker_count; ++index) post_command_(index, UpdateRoutes{table});
  }

  [[nodiscard]] bool is_congested() const { return congestion_.get_congestion().level > 0; }

  void update_congestion() {
    if (!congestion_.update_congestion(active_peer_count_, context_.now)) return;
    const NetworkCongestion& congestion = congestion_.get_congestion();
    router_.set_congestion(congestion);
    for (uint16_t index = 0; index < options_.worker_count; ++index) post_command_(index, congestion);
  }

  // Without the ledger, this server does not learn which gateway has taken a shard over.
  void update_searched_shards() {
    std::set<ShardId> shard_ids;
    if (!context_.has_quorum() && !directory_.has_full_mesh()) {
      const ShardSet working_ids = health_.list_working_shards(/*includes_late_trunks=*/true);
      for (const auto& [shard_id, address] : directory_.get_shard_addresses()) {
        if (!working_ids.contains(shard_id) && !health_.get_unattached_shards().contains(shard_id))
          shard_ids.insert(shard_id);
      }
    }
    if (std::exchange(searched_shard_ids_, shard_ids) != shard_ids) post_routes();
  }

  void handle_directory_change() {
    const std::vector<ServerId> active_ids = directory_.get_active_ids();
    active_peer_count_ = active_ids.size() - std::ranges::count(active_ids, context_.self_id);
    post_routes();
    cache_.handle_directory_change();
    coordinator_.handle_directory_change();
    mover_.handle_directory_change(membership_.get_incarnation());
  }

  void handle_message(ServerId sender, const control::Message& message) {
    switch (message.body_case()) {
      case control::Message::kHeartbeatRequest:
        failure_detector_.handle_heartbeat_request();
        return answer_heartbeat(sender, message.heartbeat_request());
      case control::Message::kHeartbeatResponse:
        return handle_heartbeat_response(sender, message.heartbeat_response());
      case control::Message::kLivenessReport:
        return failure_detector_.handle_liveness_report(sender, message.liveness_report());
      case control::Message::kBidRequest:
        return answer_bid_request(sender, message.bid_request());
      case control::Message::kBid:
        mover_.handle_bid(sender, message.bid());
        return coordinator_.handle_bid(sender, message.bid());
      case control::Message::kAward:
        return ownership_.handle_award(sender, message.award(), make_bid(),
                                       parse_site_request(message.award().request()));
      case control::Message::kAwardResponse:
        mover_.handle_award_response(sender, message.award_response());
        return coordinator_.handle_award_response(sender, message.award_response());
      case control::Message::kSiteRequest:
        return router_.handle_peer_request(sender, message.site_request());
      case control::Message::kSiteRequestAck:
        return router_.handle_acknowledgement(sender);
      case control::Message::kSiteReply:
        return send_site_reply(message.site_reply());
      case control::Message::kRecordChanged:
        return ownership_.handle_record_changed(message.record_changed());
      case control::Message::kBundleStalled:
        return coordinator_.handle_owner_stall(sender, message.bundle_stalled());
      case control::Message::kOwnerReplaced:
        ownership_.handle_owner_replaced(message.owner_replaced());
        return demotion_.handle_lost_bundle(BundleId{message.owner_replaced().bundle_id()},
                                            ownership_.get_bundle_count());
      case control::Message::kRelayed:
      case control::Message::BODY_NOT_SET:
        ++context_.drops[DropReason::unsupported_version];
    }
  }

  void answer_heartbeat(ServerId sender, const control::HeartbeatRequest& request) {
    if (!health_.is_healthy(context_.now)) return;
    if (ledger_isolation_.check_request(context_.has_quorum(), request.has_quorum(), context_.now)) return;
    control::HeartbeatResponse& response = *messenger_.add_message(sender).mutable_heartbeat_response();
    response.set_request_send_time(request.send_time());
    response.set_incarnation(to_underlying(membership_.get_incarnation()));
    response.set_is_unavailable(drain_.is_draining() || demotion_.is_demoted());
    response.set_has_ingress_traffic(context_.now - health_.get_last_ingress_time() < timing::stall_timeout);
    response.set_is_overloaded(health_.is_overloaded(context_.now) || is_congested());
    health_.fill_heartbeat(response);
    // Peers give up bundles on this report, so only a server that could own them makes it.
    if (!can_own_bundles()) return;
    for (const ShardId shard_id : health_.get_reachable_shards()) {
      if (trunks_.is_steady(shard_id)) response.add_shard_ids(to_underlying(shard_id));
    }
  }

  void handle_heartbeat_response(ServerId sender, const control::HeartbeatResponse& response) {
    failure_detector_.handle_heartbeat_response(sender, response);
    congestion_.add_round_trip(sender, context_.now - TimePoint(Duration(response.request_send_time())));
    trunks_.handle_peer_heartbeat(response);
    demotion_.handle_peer_heartbeat(sender, response);
    health_.handle_peer_heartbeat(sender, response, context_.now);
  }

  bool report_lost_quorum(BundleId bundle_id, Epoch epoch) {
    const bool is_isolated = ledger_isolation_.is_isolated(context_.now);
    if (is_isolated) trunks_.send_report(bundle_id, epoch, /*is_repeat=*/true);
    return is_isolated;
  }

  void answer_bid_request(ServerId sender, const control::BidRequest& request) {
    control::Bid& bid = *messenger_.add_message(sender).mutable_bid() = make_bid();
    bid.set_round(request.round());
  }

  [[nodiscard]] bool can_own_bundles() const {
    return membership_.is_established() && context_.has_quorum() && health_.is_healthy(context_.now) &&
           !drain_.is_shutting_down();
  }

  [[nodiscard]] control::Bid make_bid() const {
    // A forward-only or draining server bids like one that is always full.
    const uint32_t max_bundles = options_.seed_bid.get_value() && !drain_.is_draining() ? options_.max_bundles : 0;
    control::Bid bid;
    bid.set_incarnation(to_underlying(membership_.get_incarnation()));
    bid.set_seed(options_.seed_bid.get_value().value_or(0));
    bid.set_max_bundles(max_bundles);
    bid.set_max_new_bundles(std::min(max_bundles, get_max_new_bundles(max_bundles, directory_.get_bidder_count(),
                                                                      directory_.get_largest_loss_count())));
    bid.set_bundle_count(ownership_.get_bundle_count());
    bid.set_utilization_percent(static_cast<uint32_t>(100 * health_.get_utilization()));
    bid.set_is_demoted(demotion_.is_demoted());
    bid.set_was_recently_evicted(membership_.was_recently_evicted());
    bid.set_is_overloaded(health_.is_overloaded(context_.now));
    for (const auto& [shard_id, address] : directory_.get_shard_addresses()) {
      if (!trunks_.is_steady(shard_id) && !health_.get_unattached_shards().contains(shard_id))
        bid.add_unsteady_shard_ids(to_underlying(shard_id));
    }
    if (!can_own_bundles()) return bid;
    if (options_.seed_bid.get_value() && drain_.is_draining()) bid.set_max_fallback_bundles(options_.max_bundles);
    for (const ShardId shard_id : health_.get_reachable_shards()) bid.add_shard_ids(to_underlying(shard_id));
    return bid;
  }

  void send_site_reply(const control::SiteReply& reply) {
    const ByteView datagram = view_bytes(reply.datagram());
    const auto parsed = parse_channel_header(datagram);
    const auto* header = std::get_if<ChannelHeader>(&parsed);
    const auto path = decode_from_bytes<DatagramPath>(view_bytes(reply.path()));
    if (header == nullptr || !path) {
      ++context_.drops[DropReason::malformed];
      return;
    }
    join_tracker_.handle_reply(header->bundle_id, reply);
    const uint16_t worker_index = get_worker_index(header->bundle_id, options_.worker_count);
    if (get_command_backlog_(worker_index) >= SendToSite::max_backlog_size) {
      ++context_.drops[DropReason::overload];
      return;
    }
    post_command_(worker_index,
                  SendToSite{*path, Bytes(datagram.begin(), datagram.end()), context_.now + timing::join_limit});
  }

  void handle_event(uint16_t worker_index, WorkerStatus status) {
    health_.handle_worker_status(worker_index, std::move(status), context_.now);
    ownership_.set_reachable_shards(health_.get_usable_shards());
    update_searched_shards();
    trunks_.handle_status(health_, is_congested());
    demotion_.handle_measured_loss(health_.has_tunnel_loss());
    drain_.observe_thread_load(health_.get_worst_load(context_.now), demotion_.has_available_peers());
  }

  void handle_event(uint16_t /*worker_index*/, const SiteRequestReceived& event) {
    control::SiteRequest message;
    message.set_ingress_id(to_underlying(event.ingress_id));
    message.set_path(to_byte_string(encode_to_bytes(event.path)));
    message.set_datagram(to_byte_string(event.datagram));
    auto request = parse_site_request(std::move(message));
    if (!request) {
      ++context_.drops[DropReason::malformed];
    } else if (request->is_join() && request->header.owner == enrolment_marker) {
      enrolments_.handle_request(*request);
    } else if (event.is_ingress_full) {
      handshaker_.refuse_join(*request, RefusalReason::channel_limit);
    } else if (!request->is_join() || join_tracker_.track_request(*request)) {
      router_.route_request(*request);
    }
  }

  void handle_event(uint16_t /*worker_index*/, const BundleClaimed& event) { ownership_.handle_event(event); }
  void handle_event(uint16_t /*worker_index*/, const BundleFenced& event) { ownership_.handle_event(event); }
  void handle_event(uint16_t /*worker_index*/, const BundleIdle& event) { ownership_.handle_event(event); }
  void handle_event(uint16_t /*worker_index*/, const QuotasReported& event) { ownership_.handle_event(event); }
  void handle_event(uint16_t /*worker_index*/, const SiteObserved& event) { ownership_.handle_event(event); }
  void handle_event(uint16_t /*worker_index*/, BundlesQueried event) { queries_.handle_event(std::move(event)); }

  void handle_event(uint16_t /*worker_index*/, BundleFlushed event) {
    ownership_.handle_event(event);
    mover_.handle_event(std::move(event));
  }

  void handle_event(uint16_t /*worker_index*/, const ChannelMoved& event) {
    ++context_.counters[ControlCounter::channel_moves];
    if (!log_budget_.try_acquire_token(context_.now)) return;
    spdlog::info("channel moved: bundle_id={} channel={} site_address={} ingress_id={}", to_underlying(event.bundle_id),
                 event.channel, event.site_address.to_string(), to_underlying(event.ingress_id));
  }

  void post_bundle_command(BundleId bundle_id, WorkerCommand command) {
    post_command_(get_worker_index(bundle_id, options_.worker_count), std::move(command));
  }

  void fill_status(management::ServerStatus& status) const {
    status.set_is_member(membership_.is_established());
    for (const auto& [shard_id, address] : directory_.get_shard_addresses()) {
      if (!health_.get_usable_shards().contains(shard_id)) status.add_unreachable_shard_ids(to_underlying(shard_id));
    }
    status.set_reachable_shard_count(directory_.get_shard_addresses().size() - status.unreachable_shard_ids_size());
    status.set_is_draining(drain_.is_draining());
    status.set_has_preferred_route(get_route_state() == RouteState::preferred);
    status.set_is_slow(drain_.is_slow());
    status.set_is_demoted(demotion_.is_demoted());
    status.set_wall_time(to_stored_time(read_wall_clock_()));
    status.set_has_quorum(context_.has_quorum());
    status.set_bundle_count(ownership_.get_bundle_count());
    status.set_max_bundles(options_.max_bundles);
    status.set_max_new_bundles(make_bid().max_new_bundles());
    status.set_seed_bid(options_.seed_bid.to_string());
    status.set_is_healthy(health_.is_healthy(context_.now));
    status.set_utilization(health_.get_utilization());
    health_.fill_status(status);
    mover_.fill_status(status);
    context_.counters.add_to_map(*status.mutable_counters());
    context_.drops.add_to_map(*status.mutable_dropped_datagrams());
    handshaker_.get_refusal_counters().add_to_map(*status.mutable_refusals());
    for (const uint64_t count : join_tracker_.get_histogram()) status.add_join_time_histogram(count);
  }

  const ServerOptions& options_;
  std::function<WallTime()> read_wall_clock_;
  std::function<void(uint16_t, WorkerCommand)> post_command_;
  std::function<size_t(uint16_t)> get_command_backlog_;
  ControlContext context_;
  Directory directory_;
  Messenger messenger_;
  Membership membership_;
  FailureDetector failure_detector_;
  SideArbiter arbiter_;
  PartitionCache cache_;
  Coordinator coordinator_;
  Handshaker handshaker_;
  EnrolmentService enrolments_;
  Ownership ownership_;
  RequestRouter router_;
  JoinTracker join_tracker_;
  ChangeNotifier change_notifier_;
  DrainController drain_;
  HealthMonitor health_;
  TrunkMonitor trunks_;
  Demotion demotion_;
  BundleMover mover_;
  LedgerIsolation ledger_isolation_;
  CongestionMonitor congestion_;
  size_t active_peer_count_ = 0;
  QueryService queries_;
  std::set<ShardId> searched_shard_ids_;
  TokenBucket log_budget_{100ms, 50};
};

ControlPlane::ControlPlane(const ServerOptions& options, ControlEnvironment environment, TimePoint now)
    : impl_(std::make_unique<Impl>(options, std::move(environment), now)) {}

ControlPlane::~ControlPlane() = default;

void ControlPlane::handle_control_datagram(ByteView datagram, TimePoint now) {
  impl_->handle_control_datagram(datagram, now);
}

void ControlPlane::handle_worker_event(uint16_t worker_index, WorkerEvent event, TimePoint now) {
  impl_->handle_worker_event(worker_index, std::move(event), now);
}

void ControlPlane::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  impl_->handle_stream_data(stream_id, data, now);
}

void ControlPlane::handle_stream_closed(StreamId stream_id) { impl_->handle_stream_closed(stream_id); }

void ControlPlane::start_shutdown(Duration timeout, TimePoint now) { impl_->start_shutdown(timeout, now); }

bool ControlPlane::is_finished() const { return impl_->is_finished(); }

RouteState ControlPlane::get_route_state() const { return impl_->get_route_state(); }

TimePoint ControlPlane::poll(TimePoint now) { return impl_->poll(now); }

}  // namespace stackbond
