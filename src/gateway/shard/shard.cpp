#include "gateway/shard/shard.h"

namespace stackbond {
namespace {

// Gateways offer and acquire in the order of their ranks, so far apart.
constexpr Duration offer_interval = 2 * standby::heartbeat_interval;
constexpr Duration acquisition_interval = standby::lease_duration;
// A standby that was removed for a fault displaces no other for this long.
constexpr Duration suspicion_duration = timing::resume_limit;
// How long a new shard waits for a home gateway that has not registered.
constexpr Duration home_start_timeout = timing::resume_limit;
// A standby with a replica goes before a restarted holder, because it has the newer counters.
constexpr Duration restart_delay = standby::takeover_delay + 3 * standby::heartbeat_interval;
// How long the previous holder waits for its successor's commit while the ledger has a quorum.
constexpr Duration handover_timeout = timing::commit_timeout + standby::lease_duration;
// A successor that answers may alone lack the ledger. Its abort arrives within this time.
constexpr Duration abort_timeout = standby::handover_commit_timeout + standby::response_timeout;
// While a previous holder keeps its preference, only its successor's current routes can take the packets away, which
// proves that the router has applied them. A router that overrides the MED needs the lower preference, which must
// leave time for an exit before systemd's timeout of 45 s.
constexpr Duration retained_preference_duration = 35s;
// A new holder's probes need the standby's route until the core prefers this gateway.
constexpr Duration standby_route_overlap = timing::stall_timeout;
// How long a gateway that has left a shard still counts the packets for its routed prefixes. After an address
// quarantine, which is longer, another shard may get an overlapping prefix.
constexpr Duration prefix_retention_time = timing::resume_limit;
// A packet that waits longer for the holder's answer or for a takeover to begin is dropped and counted.
constexpr Duration max_forwarding_wait = timing::stall_timeout;
// How late a steady shard of a busy thread may notice a vote, a notice or a change of the thread's health.
constexpr Duration steady_poll_interval = standby::heartbeat_interval / 4;

// The backup routes rank in the order holder, standby, earlier role. A lapse of the holder's lease thus moves no flow,
// and neither does a commit that the previous holder reads before its successor.
uint32_t lower_takeover_number(uint32_t number, uint32_t distance) { return number - std::min(number, distance); }

}  // namespace

Shard::Shard(ShardContext& context, ShardId shard_id, const ShardDirectory::Entry& placement)
    : context_(context),
      state_{context, shard_id, placement},
      prefix_expiry_time_(context.now + prefix_retention_time) {
  update_diversion();
}

TimePoint Shard::poll() {
  const TimePoint receiver_time = state_.peer_receiver.poll();
  state_.record.apply_entry(state_.placement.record);
  if (finish_last_writes()) return context_.now + 1ms;
  follow_ledger();
  follow_votes();
  state_.counters.poll(is_serving());
  if (!has_role<IdleRole>() && !has_role<StandbyRole>()) state_.confirmation.poll();
  if (state_.replicated_tenure != Incarnation{}) has_had_replica_ = true;
  const bool has_unread_notices = state_.notices && state_.notices->poll(context_.notice_budget);
  std::optional<TimePoint> deadline;
  while (!deadline) deadline = std::visit([this](auto& role) { return poll_role(role); }, role_);
  const TimePoint forwarder_time = forward_to_holder();
  const bool has_unread_addresses = follow_addresses();
  expire_routed_prefixes();
  is_announced_ = get_announcement().preference != RoutePreference::none;
  if (!is_announced_) unannounced_time_ = context_.now;
  // The routers may have lost this gateway's routes, and get them back one by one.
  const TimePoint return_time = context_.path.get_any_router_return_time();
  if (is_serving() && return_time < context_.now - timing::progress_timeout) check_sources();
  request_lease();
  update_diversion();
  update_probes();
  const TimePoint report_time = state_.position_reporter.send_positions(state_.record);
  const TimePoint unread_time = has_unread_notices || has_unread_addresses ? context_.now + 1us : no_deadline;
  const TimePoint time = std::min({*deadline, receiver_time, forwarder_time, report_time, unread_time});
  state_.next_poll_time = is_steady() ? std::min(time, context_.now + steady_poll_interval) : distant_past;
  return time;
}

bool Shard::is_steady() const {
  if (context_.is_draining || context_.witnesses.has_silence_report() || state_.record.is_committing() ||
      state_.peer_forwarder.is_required() || !state_.packets.empty())
    return false;
  const auto* holder = std::get_if<HolderRole>(&role_);
  if (holder == nullptr) return has_role<IdleRole>() || has_role<StandbyRole>();
  return !is_diverting_ && !holder->is_suspending() &&
         holder->get_lease_deadline() > context_.now + standby::heartbeat_interval;
}

TimePoint Shard::forward_to_holder() {
  const bool is_follower = has_role<IdleRole>() || has_role<StandbyRole>();
  const bool may_forward = is_follower && !is_named_holder() && !context_.is_stopping;
  const TimePoint deadline = state_.peer_forwarder.poll(may_forward ? &state_.record : nullptr);
  const bool has_known_holder = is_serving() || has_role<HandoverRole>() || state_.peer_forwarder.is_connected();
  if (has_known_holder) holder_contact_time_ = context_.now;
  // After a handover the packets may have waited for the commit.
  if (is_follower && !has_retained_preference()) state_.packets.drop_expired_packets(max_forwarding_wait);
  if (!is_serving()) state_.packets.drop_expired_packets(FlowSequencer::max_packet_age);
  if (is_serving() || !state_.peer_forwarder.is_active()) {
    retained_routes_.reset();
  } else if (has_role<StandbyRole>() && select_role_announcement().preference == RoutePreference::backup) {
    if (!has_retained_preference())
      retained_routes_ = {lower_takeover_number(state_.record.get_record().takeover_number(), 2), distant_past};
  }
  return deadline;
}

bool Shard::follow_addresses() {
  if (state_.notices || !state_.peer_forwarder.is_active()) {
    address_notices_.reset();
    return false;
  }
  if (!address_notices_)
    start_following_addresses(std::make_unique<NoticeReader>(context_.store, state_.id, state_.placement.blocks));
  return address_notices_->poll(context_.notice_budget);
}

void Shard::start_following_addresses(std::unique_ptr<NoticeReader> notices) {
  prefix_expiry_time_ = context_.now + prefix_retention_time;
  address_notices_ = std::move(notices);
  address_notices_->start_delivery(
      [this](const NoticeReader::Notice& notice) { get_fence().apply_addresses(notice.bundle_id, notice.record); });
}

// Their probes confirm them, and prove that none waits in the kernel, as a later offer tells the successor. If no probe
// returns, the path soon becomes unusable, and the kernel drops them.
bool Shard::finish_last_writes() {
  if (!is_serving() || served_tenure_ == state_.record.get_tenure() ||
      !context_.forwarder.may_have_waiting_writes(state_.id))
    return false;
  context_.forwarder.set_lease_deadline(state_.id, distant_past);
  update_diversion();
  state_.request_poll();
  return true;
}

void Shard::follow_ledger() {
  const std::pair version(state_.record.get_revision(), context_.directory.get_version());
  if (std::exchange(followed_version_, version) == version) return;
  if (served_tenure_ != Incarnation{} && served_tenure_ != state_.record.get_tenure()) end_served_tenure();
  state_.change_time = context_.now;
  const bool was_named = state_.naming_time != no_deadline;
  state_.naming_time = state_.is_named_standby() ? std::min(state_.naming_time, context_.now) : no_deadline;
  if (was_named && !state_.is_named_standby() &&
      state_.record.get_record().failed_standby_id() == to_underlying(state_.get_self_id())) {
    state_.suspicion_end_time = context_.now + suspicion_duration;
  }
  state_.own_standby_rank = state_.get_standby_rank(state_.get_self_id());
  state_.named_standby_rank = state_.get_standby_rank(state_.record.get_standby_id());
  state_.offer_time = plan_offer();
  state_.acquisition_time = plan_acquisition();
  followed_vote_version_ = 0;
}

void Shard::follow_votes() {
  const uint64_t version = context_.witnesses.get_vote_version();
  if (std::exchange(followed_vote_version_, version) == version) return;
  state_.holder_silence_time = no_deadline;
  if (is_named_holder() || !context_.witnesses.has_silence_report()) return;
  // With a majority of the members among the witnesses, no two gateways can replace each other in turn.
  std::vector<TimePoint> times;
  for (const ServerId id : context_.directory.get_member_witness_ids())
    times.push_back(state_.get_vote(id).silence_report_time);
  std::ranges::sort(times);
  if (!times.empty()) state_.holder_silence_time = times[times.size() / 2];
}

// A takeover can also replace a holder whose handover has not arrived. The commit of an aborted handover can replace
// one that has resumed, and a takeover then follows.
void Shard::end_served_tenure() {
  const Incarnation tenure = std::exchange(served_tenure_, {});
  const bool is_handover =
      Incarnation{state_.record.get_record().first_tenure()} == served_first_tenure_ && !is_serving();
  if (is_named_holder() || is_handover) return;
  state_.position_reporter.finish_tenure(tenure);
  state_.packets.reject_packets_before(no_deadline);
  state_.counters.handle_replacement();
}

void Shard::request_lease() {
  const auto* acquiring = std::get_if<AcquiringRole>(&role_);
  witness::HeldShard held{state_.id};
  const auto* holder = std::get_if<HolderRole>(&role_);
  // Without its requests, the witnesses report a holder that cannot serve as silent, and another gateway replaces it.
  if (holder != nullptr && !holder->is_unreachable() && !holder->is_outvoted()) held = {state_.id, served_tenure_};
  // A third gateway's takeover could precede a slow commit, and would lose the queued packets.
  const auto* handover = std::get_if<HandoverRole>(&role_);
  if (handover != nullptr && handover->is_planned && handover->link->has_responsive_successor())
    held.tenure = served_tenure_;
  if (acquiring != nullptr && acquiring->is_committed()) held.tenure = acquiring->get_tenure();
  if (context_.is_stopping) held.tenure = {};
  context_.witnesses.set_held_shard(held, is_serving() ? get_copied_time(state_) : distant_past);
}

void Shard::expire_routed_prefixes() {
  if (context_.now < prefix_expiry_time_ || state_.peer_forwarder.is_active()) return;
  prefix_expiry_time_ = no_deadline;
  if (!state_.notices) get_fence().expire_addresses();
}

void Shard::check_sources() {
  PathMonitor& path = context_.path;
  if (path.has_unproven_sources(state_.id)) return;
  path.probe_sources(state_.id, list_prefixes(get_announcement()));
}

TimePoint Shard::plan_offer() const {
  if (state_.record.get_revision() == 0 || is_named_holder()) return no_deadline;
  return context_.now + static_cast<int>(state_.own_standby_rank) * offer_interval;
}

TimePoint Shard::plan_acquisition() const {
  const ShardDirectory& directory = context_.directory;
  const ShardRecordCopy& record = state_.record;
  const bool can_be_taken_over = record.get_record().is_takeover_allowed() && record.get_standby_id() != GatewayId{};
  if (is_named_holder()) return context_.now + (can_be_taken_over ? restart_delay : 0s);
  // Without enough votes, only the removal of the holder lets another gateway acquire the shard.
  if (!directory.is_registered(state_.get_self_id()) || directory.is_registered(record.get_holder_id()))
    return no_deadline;
  const GatewayId home_id = state_.placement.home_id;
  const bool awaits_home = record.get_revision() == 0 && home_id != GatewayId{} && !directory.is_registered(home_id);
  const auto rank = static_cast<int>(directory.get_rank(state_.id, state_.get_self_id()));
  // The gateways of a new group register within this time, so that the first does not take every shard.
  const bool awaits_ranking = record.get_revision() == 0 && home_id == GatewayId{};
  return context_.now + (rank + (awaits_ranking ? 1 : 0)) * acquisition_interval +
         (awaits_home ? home_start_timeout : 0s);
}

bool Shard::is_acquisition_due() const {
  return context_.now >= state_.acquisition_time && !state_.record.is_committing() && !context_.is_stopping &&
         (is_named_holder() || (!context_.is_draining && state_.is_directory_current()));
}

template <typename Role, typename... Arguments>
std::nullopt_t Shard::set_role(Arguments... arguments) {
  const std::string_view previous_name = get_role_name();
  if constexpr (std::is_aggregate_v<Role>) {
    role_.emplace<Role>(Role{std::move(arguments)...});
  } else {
    role_.emplace<Role>(state_, std::move(arguments)...);
  }
  spdlog::debug("shard role: shard_id={} {} -> {}", to_underlying(state_.id), previous_name, get_role_name());
  return std::nullopt;
}

// The fence keeps its bundles, so that packets can still be counted and a later replica costs no table updates.
std::nullopt_t Shard::become_idle(bool keeps_packets) {
  context_.forwarder.close_shard(state_.id);
  if (!keeps_packets) {
    state_.packets.reject_packets_before(no_deadline);
    state_.peer_receiver.cancel_expected_forwarder();
  }
  if (state_.notices) start_following_addresses(std::move(state_.notices));
  // A standby's takeover goes before this gateway acquires its own shard again.
  state_.acquisition_time = plan_acquisition();
  return set_role<IdleRole>();
}

std::nullopt_t Shard::resume_tenure() {
  spdlog::warn("resuming a shard after an aborted handover: shard_id={}", to_underlying(state_.id));
  state_.counters.start_tenure(/*is_exact=*/true);
  // The terms have ended, so the queued packets wait for the owners' claims.
  state_.replicator.start_recovery(/*is_exact=*/true);
  // A draining holder waits for the standby's next offer.
  state_.change_time = context_.now;
  return start_serving(state_.get_self_id(), /*has_outage=*/false);
}

std::nullopt_t Shard::start_serving(GatewayId previous_holder_id, bool has_outage) {
  set_role<HolderRole>(served_tenure_, previous_holder_id, has_outage);
  if (unannounced_time_ > context_.now - timing::resume_limit) check_sources();
  return std::nullopt;
}

std::nullopt_t Shard::finish_handover() {
  const bool has_full_path =
      context_.path.get_quality() == PathQuality::full && !std::get<HandoverRole>(role_).had_no_path;
  retained_routes_ = {lower_takeover_number(served_takeover_number_, has_full_path ? 0 : 2),
                      context_.now + (has_full_path ? retained_preference_duration : 0s),
                      list_prefixes({RoutePreference::preferred})};
  state_.peer_forwarder.record_handover(state_.record.get_tenure());
  return become_idle(/*keeps_packets=*/true);
}

std::optional<TimePoint> Shard::poll_role(IdleRole& /*role*/) {
  if (is_acquisition_due()) return set_role<AcquiringRole>(nullptr);
  const TimePoint offer_time = state_.get_offer_time();
  if (state_.is_named_standby() || context_.now >= offer_time) return set_role<StandbyRole>();
  return std::min(offer_time, state_.acquisition_time > context_.now ? state_.acquisition_time : no_deadline);
}

std::optional<TimePoint> Shard::poll_role(StandbyRole& role) {
  if (role.is_obsolete()) return become_idle(/*keeps_packets=*/true);
  if (role.is_handed_over()) return set_role<AcquiringRole>(role.take_link());
  const TimePoint deadline = role.poll();
  if (role.is_takeover_due() || is_acquisition_due()) return set_role<AcquiringRole>(nullptr);
  return deadline > context_.now ? deadline : no_deadline;
}

std::optional<TimePoint> Shard::poll_role(AcquiringRole& role) {
  if (role.has_failed() || context_.is_stopping) return become_idle();
  const TimePoint deadline = role.poll();
  if (!role.is_ready()) return deadline;
  spdlog::info("serving a shard: shard_id={}", to_underlying(state_.id));
  served_tenure_ = role.get_tenure();
  state_.peer_forwarder.record_tenure_start();
  served_first_tenure_ = Incarnation{state_.record.get_record().first_tenure()};
  state_.counters.start_tenure(role.has_exact_state());
  served_takeover_number_ = state_.record.get_record().takeover_number();
  return start_serving(role.get_previous_holder_id(), role.has_outage());
}

std::optional<TimePoint> Shard::poll_role(HolderRole& role) {
  if (state_.record.get_tenure() != role.get_tenure()) {
    spdlog::warn("lost a shard: shard_id={} holder_id={}", to_underlying(state_.id),
                 to_underlying(state_.record.get_holder_id()));
    ++context_.counters[GatewayCounter::shards_lost];
    if (const auto link = role.take_link()) link->close();
    return become_idle();
  }
  const TimePoint deadline = role.poll();
  if (!role.is_suspended()) return deadline;
  const TimePoint lease_deadline = std::min(role.get_lease_deadline(), context_.now + standby::lease_duration);
  // Without a connection to the standby, the terms end and this gateway acquires the shard again.
  std::unique_ptr<StandbyLink> link = role.take_link();
  if (!link) return become_idle();
  link->hand_over();
  const bool had_no_path = role.get_handover_reason() == HandoverReason::core_path_down;
  return set_role<HandoverRole>(std::move(link), context_.now, lease_deadline, had_no_path,
                                is_planned(*role.get_handover_reason()));
}

std::optional<TimePoint> Shard::poll_role(HandoverRole& role) {
  if (!is_named_holder()) {
    role.link->close();
    const bool is_handed_over = state_.record.get_record().source() == ledger::ShardRecord::HANDOVER;
    return is_handed_over ? finish_handover() : become_idle();
  }
  state_.last_grant_time = context_.now;
  const TimePoint deadline = role.link->poll();
  const TimePoint wait_start = std::max(role.start_time, context_.health.get_last_no_quorum_time());
  const Duration timeout = role.link->expects_abort() ? abort_timeout : handover_timeout;
  if (context_.now >= wait_start + timeout) role.link->close();
  if (!role.link->is_closed()) return deadline;
  const bool may_resume = role.link->is_aborted() && served_tenure_ == state_.record.get_tenure();
  if (may_resume) return resume_tenure();
  // The standby has had the time for a takeover by then.
  const TimePoint max_acquisition_time = wait_start + handover_timeout;
  become_idle();
  state_.acquisition_time = std::min(state_.acquisition_time, max_acquisition_time);
  return std::nullopt;
}

void Shard::update_diversion() {
  const auto* holder = std::get_if<HolderRole>(&role_);
  const bool must_queue = holder == nullptr || holder->must_queue_packets();
  state_.packets.set_bypassed(!must_queue);
  const bool should_divert = must_queue || state_.peer_receiver.is_tracking();
  if (std::exchange(is_diverting_, should_divert) == should_divert) return;
  const auto divert = std::bind_front(&Shard::divert_packet, this);
  context_.forwarder.divert_packets(state_.id, should_divert ? Forwarder::DiversionHandler(divert) : nullptr);
}

void Shard::divert_packet(BundleId bundle_id, ByteView packet, TimePoint arrival_time) {
  // A stopping gateway's accounts must stop changing.
  if (context_.is_stopping) return;
  state_.request_poll();
  if (!is_serving()) state_.peer_forwarder.record_input();
  state_.peer_receiver.add_core_packet(bundle_id, packet, arrival_time);
}

// An earlier holder may have admitted the successor of an evicted owner, which has written no notice.
bool Shard::prepare_claim(const trunk::Claim& claim) {
  state_.notices->deliver_stored_notice(claim.bundle_id);
  return !context_.directory.has_membership_ended(claim.owner_id, static_cast<Revision>(claim.member_revision));
}

void Shard::handle_offer(StreamId stream_id, SecureStream& stream, const standby::Offer& offer) {
  // Any answer would postpone the sender's takeover.
  if (context_.is_stopping) return;
  state_.request_poll();
  if (auto* holder = std::get_if<HolderRole>(&role_)) return holder->handle_offer(stream_id, stream, offer);
  if (auto* acquiring = std::get_if<AcquiringRole>(&role_)) acquiring->handle_offer(offer);
  // Without the ledger this gateway cannot begin to serve, and its silence lets the sender take the shard over.
  if (context_.store.has_quorum()) stream.send_message(standby::HolderRecords::encode_message(standby::Refusal{}));
}

// The sender repeats a report that has arrived before the takeover.
bool Shard::handle_position_report(SecureStream& stream, const standby::PositionReport& report) {
  if (!context_.forwarder.apply_position_report(report) && !is_serving()) return false;
  stream.send_message({});
  return true;
}

void Shard::handle_position_request(const standby::PositionRequest& request) {
  if (request.tenure == served_tenure_)
    state_.position_reporter.finish_tenure(request.tenure, request.successor_address);
}

StandbyLink* Shard::find_standby_link(StreamId stream_id) const {
  StandbyLink* link = nullptr;
  if (const auto* holder = std::get_if<HolderRole>(&role_)) link = holder->find_link();
  if (const auto* handover = std::get_if<HandoverRole>(&role_)) link = handover->link.get();
  return link != nullptr && link->get_stream_id() == stream_id ? link : nullptr;
}

bool Shard::handle_forwarding_start(StreamId stream_id, SecureStream& stream, const standby::ForwardingStart& start) {
  const auto* acquiring = std::get_if<AcquiringRole>(&role_);
  const bool is_acquiring = acquiring != nullptr && acquiring->get_tenure() == start.tenure && !acquiring->is_aborted();
  if (context_.is_stopping || !(is_acquiring || (is_serving() && served_tenure_ == start.tenure))) return false;
  state_.request_poll();
  state_.peer_receiver.add_connection(stream_id, stream, start);
  update_diversion();
  return true;
}

bool Shard::handle_gateway_message(StreamId stream_id, SecureStream& stream, ByteView message) {
  // A forwarder then keeps its packets for the next holder.
  if (context_.is_stopping) return false;
  if (state_.peer_receiver.has_connection(stream_id))
    return state_.peer_receiver.handle_message(stream_id, stream, message);
  StandbyLink* const link = find_standby_link(stream_id);
  return link != nullptr && link->handle_message(message);
}

void Shard::handle_stream_closed(StreamId stream_id) {
  state_.request_poll();
  if (StandbyLink* const link = find_standby_link(stream_id)) link->handle_stream_closed();
  state_.peer_receiver.handle_stream_closed(stream_id);
}

std::string_view Shard::get_role_name() const {
  constexpr std::array<std::string_view, std::variant_size_v<ShardRole>> names{"idle", "standby", "acquiring", "holder",
                                                                               "handover"};
  return names[role_.index()];
}

bool Shard::has_current_fence() const {
  return !has_role<IdleRole>() && state_.replicated_tenure == state_.record.get_tenure();
}

Shard::Announcement Shard::get_announcement() const {
  Announcement announcement = select_role_announcement();
  announcement.takeover_number =
      lower_takeover_number(state_.record.get_record().takeover_number(), is_named_holder() ? 0 : 1);
  if (!retained_routes_ || announcement.preference == RoutePreference::preferred) return announcement;
  const bool is_preferred = has_retained_preference();
  if (!is_preferred && announcement.preference == RoutePreference::backup) return announcement;
  return {is_preferred ? RoutePreference::preferred : RoutePreference::backup, announcement.has_standby_probe_route,
          retained_routes_->takeover_number, /*is_retained=*/true};
}

// A gateway that may have been replaced without knowing it leaves the preference to its successor.
Shard::Announcement Shard::select_role_announcement() const {
  using enum RoutePreference;
  const TimePoint now = context_.now;
  if (const auto* holder = std::get_if<HolderRole>(&role_)) {
    return {holder->may_be_replaced() ? backup : preferred, now < holder->get_start_time() + standby_route_overlap};
  }
  if (is_awaiting_route_proof()) return {backup, true};
  // A withdrawal during the load could reach a router after the source probes, and it would drop upstream packets.
  // An old replica lacks the newer subscribers, whose packets a new route would attract uncounted.
  if (const auto* acquiring = std::get_if<AcquiringRole>(&role_); acquiring != nullptr && acquiring->lacks_replica())
    return {is_announced_ ? backup : none, true};
  // The routes of a replaced standby would compete with those of the next one.
  const bool is_standby = state_.is_named_standby() && !state_.is_refused_without_ledger();
  // Without the bundles' addresses, this gateway could not count the shard's packets.
  if (state_.replicated_tenure == Incarnation{}) return {none, has_role<AcquiringRole>() || is_standby};
  if (const auto* acquiring = std::get_if<AcquiringRole>(&role_)) {
    return {acquiring->has_exclusive_downstream() ? preferred : backup, true};
  }
  if (const auto* handover = std::get_if<HandoverRole>(&role_))
    return {handover->had_no_path ? none : now < handover->lease_deadline ? preferred : backup};
  if (!has_role<StandbyRole>() || !is_standby) return {};
  return {backup, true};
}

void Shard::append_routes(GatewayRoutes& routes) const {
  const Announcement announcement = get_announcement();
  if (announcement.has_standby_probe_route) {
    for (const IpPrefix& prefix : list_standby_probe_prefixes(state_.placement.blocks))
      routes.backup.push_back({prefix, state_.record.get_record().takeover_number()});
  }
  auto& output = announcement.preference == RoutePreference::preferred ? routes.preferred : routes.backup;
  for (const IpPrefix& prefix : list_prefixes(announcement))
    output.push_back({prefix, announcement.takeover_number, announcement.is_retained});
}

std::vector<IpPrefix> Shard::list_prefixes(const Announcement& announcement) const {
  const bool is_preferred = announcement.preference == RoutePreference::preferred;
  if (announcement.is_retained && is_preferred) return retained_routes_->prefixes;
  std::vector<IpPrefix> prefixes;
  if (announcement.preference == RoutePreference::none) return prefixes;
  for (const PoolBlock& block : state_.placement.blocks) {
    prefixes.push_back(block.ipv4_prefix);
    if (block.ipv6_prefix) prefixes.push_back(*block.ipv6_prefix);
  }
  if (state_.notices && !announcement.is_retained) state_.notices->append_subscriber_routes(is_preferred, prefixes);
  return prefixes;
}

void Shard::update_probes() {
  context_.path.set_shard(state_.id, state_.placement.blocks,
                          {get_announcement().has_standby_probe_route, select_block_probing()});
}

// The core turns to the standby before its takeover, so the probes start at the first sign of the holder's failure.
BlockProbing Shard::select_block_probing() const {
  if (is_serving()) return BlockProbing::held;
  if (is_awaiting_route_proof()) return BlockProbing::watched;
  // Without the bundles' addresses this gateway cannot count packets, so the outage must last.
  if (state_.replicated_tenure == Incarnation{} || get_announcement().preference == RoutePreference::none)
    return BlockProbing::none;
  const TimePoint recent_time = context_.now - 2 * standby::heartbeat_interval;
  const bool is_holder_suspected = state_.last_grant_time < recent_time || state_.peer_forwarder.is_active();
  const bool is_successor = has_role<AcquiringRole>() || (has_role<StandbyRole>() && is_holder_suspected);
  return is_successor ? BlockProbing::watched : BlockProbing::none;
}

void Shard::forward_probe(const ForeignProbe& probe) {
  if (is_serving()) return;
  state_.request_poll();
  // The holder takes the probe for the proof that the packets beside it are counted.
  const bool knows_addresses =
      has_had_replica_ || (address_notices_ && address_notices_->is_loaded() && !address_notices_->has_stored_notice());
  knows_addresses ? state_.peer_forwarder.forward_probe(probe) : state_.peer_forwarder.record_input();
}

bool Shard::is_awaiting_route_proof() const {
  const auto* acquiring = std::get_if<AcquiringRole>(&role_);
  return acquiring != nullptr && acquiring->is_awaiting_route_proof();
}

bool Shard::is_ready() const {
  if (is_serving() || has_role<HandoverRole>()) return true;
  return state_.record.get_revision() != 0 ? !is_named_holder() : context_.is_draining;
}

bool Shard::is_released() const {
  // After a failed handover, the record still names this gateway, which acquires the shard again.
  if (state_.record.is_committing() || (is_named_holder() && context_.store.has_quorum())) return false;
  const auto* standby = std::get_if<StandbyRole>(&role_);
  return standby != nullptr ? !standby->is_connected() || !state_.is_named_standby() : has_role<IdleRole>();
}

bool Shard::is_unrecoverable() const {
  return context_.now - std::max(holder_contact_time_, state_.last_grant_time) >= standby::lease_duration &&
         !can_take_over(Voters::from_record(state_.record.get_record()), state_.get_group_reach());
}

bool Shard::is_forwarding() const {
  return !is_serving() && state_.peer_forwarder.is_required() && !is_unrecoverable();
}

bool Shard::is_handing_over() const {
  const auto* holder = std::get_if<HolderRole>(&role_);
  return holder != nullptr ? holder->is_handover_due() : has_role<HandoverRole>();
}

bool Shard::is_drained() const {
  const auto* holder = std::get_if<HolderRole>(&role_);
  if (holder != nullptr) return !holder->expects_handover();
  // A stopping gateway could no longer replace a successor that has failed before it had a standby.
  const bool awaits_takeover = state_.holder_silence_time != no_deadline && context_.store.has_quorum() &&
                               state_.record.get_record().source() == ledger::ShardRecord::HANDOVER &&
                               state_.record.get_standby_id() == GatewayId{};
  return (!awaits_takeover && is_released()) || is_unrecoverable();
}

bool Shard::is_blocked_by_ledger() const {
  if (const auto* holder = std::get_if<HolderRole>(&role_)) return holder->is_blocked_by_ledger();
  if (const auto* standby = std::get_if<StandbyRole>(&role_)) return standby->is_required();
  return has_role<HandoverRole>() && !context_.store.has_quorum();
}

void Shard::add_status(management::GatewayStatus& status) const {
  if (is_awaiting_route_proof()) {
    status.set_unproven_shard_count(status.unproven_shard_count() + 1);
    for (uint32_t index = 0; index < context_.core_port.get_router_count(); ++index) {
      if (context_.path.get_route_returns(state_.id, index).start_time == no_deadline &&
          std::ranges::count(status.unproven_router_indexes(), index) == 0) {
        status.add_unproven_router_indexes(index);
      }
    }
  }
  if (const auto* acquiring = std::get_if<AcquiringRole>(&role_);
      acquiring != nullptr && acquiring->is_awaiting_votes())
    status.set_unvoted_shard_count(status.unvoted_shard_count() + 1);
  if (is_forwarding()) status.set_forwarded_shard_count(status.forwarded_shard_count() + 1);
  if (!is_serving()) return;
  const GatewayId standby_id = state_.record.get_standby_id();
  const ShardDirectory& directory = context_.directory;
  management::ShardStatus& shard = *status.add_shards();
  shard.set_shard_id(to_underlying(state_.id));
  shard.set_tenure(to_underlying(served_tenure_));
  shard.set_has_lease(context_.now < std::get<HolderRole>(role_).get_lease_deadline());
  shard.set_takeover_number(served_takeover_number_);
  shard.set_standby_id(to_underlying(standby_id));
  *shard.mutable_witness_ids() = state_.record.get_record().witness_ids();
  shard.set_lease_fallback(state_.record.get_record().lease_fallback());
  shard.set_is_takeover_allowed(state_.record.get_record().is_takeover_allowed());
  shard.set_unattributed_packets(state_.counters.get_store().get_unattributed_count());
  shard.set_is_standby_on_same_host(directory.share_host(state_.get_self_id(), standby_id));
  context_.path.fill_status(state_.id, shard);
  shard.set_has_preferred_gateways(std::get<HolderRole>(role_).has_selected_voters() &&
                                   directory.get_rank(state_.id, state_.get_self_id()) == 0 &&
                                   (directory.get_gateway_count() == 1 || state_.get_standby_rank(standby_id) == 0));
}

}  // namespace stackbond
