#include "server/owned_bundle.h"

#include "base/prefetch.h"
#include "base/timing.h"
#include "ledger/account_record.h"
#include "server/backlog_shedder.h"
#include "server/bundle_description.h"
#include "server/restriction.h"
#include "server/unwritten_terms.h"
#include "wire/handshake.h"

namespace stackbond {
namespace {

constexpr Duration idle_event_interval = 2s;
// Longer than a takeover, and short enough to reach a geostationary site within the resume limit.
constexpr Duration confirmation_timeout = timing::resume_limit / 2;
// A call's packet that has waited this long in the servers' sockets is not held for a fuller write to the gateway. That
// shortens the slowest packets for a fraction of the writes (journal/trunk_writes.md).
constexpr Duration min_late_call_delay = 2ms;

// The account's latest session is that of the term.
CountMark make_count_mark(const Account& account) {
  const AccountTotals totals = account.compute_totals();
  const SessionSummary session = account.summarize_last_session();
  const uint64_t session_count =
      std::max(session.position, session.up_delivered.get_total() + session.up_undelivered_count) +
      session.report.value_or(SiteReport()).queue_dropped_count;
  return CountMark::from_totals(totals.up.count_packets() - session_count, totals.failover_count);
}

}  // namespace

// A gap blocks the packets behind it for at most the gap timeout plus resume_limit.
OwnedBundle::OwnedBundle(const InstallBundle& installation, const OwnedBundle* predecessor,
                         BundleEnvironment& environment, TrunkClient& trunk, TimePoint now)
    : environment_(environment),
      trunk_(trunk),
      id_(installation.bundle_id),
      term_{.epoch = installation.epoch},
      is_restricted_(installation.assignment.is_restricted),
      upstream_policer_(environment.options.link.gap_timeout + timing::resume_limit),
      installation_(installation) {
  if (predecessor != nullptr) {
    upstream_policer_ = predecessor->upstream_policer_;
    upstream_throttle_ = predecessor->upstream_throttle_;
    send_budgets_ = predecessor->link_ ? predecessor->link_->get_final_budgets() : predecessor->send_budgets_;
    site_.inherit_budgets(predecessor->site_);
    rate_plan_ = predecessor->rate_plan_;
    if (predecessor->installation_.shard_id == installation.shard_id) account_ = predecessor->account_;
    if (predecessor->installation_.session_id != installation.session_id) {
      upstream_policer_.start_session();
      inherit_position(*predecessor);
    }
  } else if (installation.is_stall_move) {
    // A site can cause such a move, so it gets no more credit than the longest stall needs.
    upstream_policer_.limit_credit(timing::resume_limit, now);
    send_budgets_.preloads.remove_credit(now);
  }
}

// With consecutive epochs no other owner has served the new session, so it starts at position 0 even if the gateway
// has failed.
void OwnedBundle::inherit_position(const OwnedBundle& predecessor) {
  if (!predecessor.position_ || to_underlying(predecessor.get_epoch()) + 1 != to_underlying(get_epoch()) ||
      predecessor.installation_.shard_id != installation_.shard_id) {
    return;
  }
  position_.emplace().start_session(installation_.session_id);
}

void OwnedBundle::set_rate_plan(RatePlan plan, TimePoint now) {
  upstream_policer_.set_rate(plan.up_kbps);
  rate_plan_ = plan;
  if (!link_) return;
  link_->set_plan_rate(plan.down_kbps);
  announce_policies(now);
}

// A fallback would give a restricted site the whole Internet.
void OwnedBundle::announce_policies(TimePoint now) {
  if (link_)
    link_->announce_policies(select_lower_rate(rate_plan_.up_kbps, upstream_throttle_.get_kbps()),
                             is_restricted_ ? OutagePolicy() : environment_.outage_policy, now);
}

void OwnedBundle::set_assignment(SiteAssignment assignment, TimePoint now) {
  is_restricted_ = assignment.is_restricted;
  announce_policies(now);
  site_.set_assignment(std::move(assignment));
  send_site_settings();
}

bool OwnedBundle::report_quota_counts(TimePoint now) {
  std::vector<QuotaCount> counts = link_ ? site_.take_unsaved_counts(*link_, now) : std::vector<QuotaCount>();
  if (counts.empty()) return false;
  environment_.post_event(QuotasReported{get_id(), get_epoch(), std::move(counts)});
  return true;
}

bool OwnedBundle::report_site_change(TimePoint now) {
  if (!link_) return false;
  auto observation =
      site_.observe_site(*link_, std::min(SiteObserver::min_silence, environment_.options.idle_timeout), now);
  if (!observation) return false;
  environment_.post_event(SiteObserved{get_id(), get_epoch(), *std::move(observation)});
  return true;
}

void OwnedBundle::start_speed_step(const SpeedStep& step, TimePoint now) {
  if (!link_ || step.channel >= max_channel_count || !channels_[step.channel]) return;
  site_.start_speed_step(step, now);
  has_speed_step_ = true;
  send_site_settings();
}

TimePoint OwnedBundle::poll_speed_step(TimePoint now) {
  const TimePoint deadline = site_.poll_speed_step(*link_, make_term_header(), *this, now);
  has_speed_step_ = deadline != no_deadline;
  return deadline;
}

inline bool OwnedBundle::is_blocked(ByteView packet, bool is_upstream) const {
  return is_restricted_ && !has_remote_address_in(environment_.options.restricted_prefixes, packet, is_upstream);
}

ChannelHeader OwnedBundle::make_term_header() const {
  return {.owner = environment_.options.server_id,
          .bundle_id = get_id(),
          .epoch = get_epoch(),
          .claim_tag = static_cast<uint8_t>(term_.claim_index)};
}

void OwnedBundle::send_claim() {
  term_ = {get_epoch(), claim_count_++};
  write_bound_ = {};
  trunk_.send_record(trunk::Claim{get_id(), term_, installation_.incarnation, installation_.session_id,
                                  installation_.addresses, position_, installation_.shard_id, account_.encode_bytes(),
                                  installation_.owner_id, installation_.member_revision});
}

void OwnedBundle::end_session(SessionId next_session_id) {
  if (link_ && next_session_id != installation_.session_id) {
    link_->stop_awaiting_bounds();
    link_->poll_uncertain_packets(link_time_);
  }
  if (!link_ || !forwarded_below_ || next_session_id == installation_.session_id) return;
  const SequenceRange range{*forwarded_below_, link_->get_received_end()};
  if (range.begin < range.end) skip_packets(range, LossReason::unconfirmed);
}

trunk::FinalAccount OwnedBundle::finish_account() {
  if (link_) finish_counts();
  return {installation_.shard_id, get_id(), account_.encode_bytes()};
}

void OwnedBundle::update_counts() {
  OwnerCounts& counts = term_row_.owner;
  counts.received_count = received_count_;
  counts.sent_count = sent_count_;
  counts.sent_bytes = get_billed_bytes();
  counts.queue_dropped_count = link_->get_queue_dropped_count();
  counts.earlier_totals = site_limiter_.limit_totals(link_->get_site_totals());
  const std::optional<SiteReport>& report = link_->get_site_report();
  if (!report) return;
  counts.report = site_limiter_.limit_report(*report, sent_count_);
  position_->release_ranges(report->acknowledged_below);
  const std::vector<TermRow> rows = site_limiter_.take_missing_reports(link_->get_term_starts());
  if (rows.empty()) return;
  for (const TermRow& row : rows) account_.merge_term(generation_, row);
  trunk_.send_record(trunk::FinalAccount{installation_.shard_id, get_id(), account_.encode_bytes()});
}

void OwnedBundle::finish_counts() {
  abandoned_bytes_ += link_->get_preloaded_bytes();
  update_counts();
  if (held_records_ && held_records_->release_count == trunk_.get_release_count()) {
    forwarded_below_ = held_records_->first_sequence;
  }
  term_row_.owner.forwarded_position = position_->get_position() ? forwarded_below_.value_or(0) : 0;
  term_row_.owner.is_final = true;
  account_.merge_term(generation_, term_row_);
}

void OwnedBundle::handle_trunk_disconnected() {
  returned_enqueue_times_.clear();
  if (!link_) return;
  finish_counts();
  if (position_->get_position() && forwarded_below_) position_->record_unanswered(*forwarded_below_);
  // The next term announces itself on these channels, because a site that only receives would not ask for it.
  installation_.handover = export_handover();
  send_budgets_ = link_->get_final_budgets();
  link_.reset();
  channels_ = {};
  handover_state_ = HandoverState::none;
  is_moving_ = has_postponed_move_ = false;
  datagram_count_ = 0;
}

void OwnedBundle::handle_record(const trunk::ClaimAccepted& record, TimePoint now) {
  if (record.term != term_ || link_) return;
  // No gateway has written a packet of a session before its first term.
  if (std::exchange(installation_.is_new_session, false) && !record.position.get_position()) report_write_bound(0);
  position_ = record.position;
  generation_ = Generation{record.generation};
  term_row_ = {term_, position_->get_session_id()};
  account_.merge_account(Account::decode_bytes(record.account).value_or(Account()));
  account_.merge_term(generation_, term_row_);
  site_limiter_ = SiteLimiter(account_, generation_);
  forwarded_below_ = position_->get_position();
  held_records_.reset();
  last_checkpoint_ = {};
  term_start_time_ = now;
  last_report_.reset();
  received_count_ = sent_count_ = sent_bytes_ = abandoned_bytes_ = reported_bytes_ = 0;
  const Announcement announcement{get_id(), environment_.options.server_id, term_,
                                  environment_.random.generate_array<sizeof(Announcement::salt)>()};
  const TermParameters parameters{.bundle_id = get_id(),
                                  .owner = announcement.owner,
                                  .term = term_,
                                  .send_key = announcement.derive_downstream_key(get_session_secret()),
                                  .receive_key = announcement.derive_upstream_key(get_session_secret()),
                                  .first_receive_sequence = position_->get_position()};
  link_ = std::make_unique<OwnerLink>(environment_.options.link, parameters, environment_.pool,
                                      static_cast<LinkListener&>(*this), now);
  load_ = {};
  link_->inherit_budgets(send_budgets_, now);
  link_->set_fair_share(down_packet_rate_ = environment_.overload.get_share().down_packet_rate);
  link_->set_write_bound(write_bound_.bound, write_bound_.deadline);
  if (!position_->get_position()) link_->set_unwritten_terms(list_unwritten_terms(account_.get_terms(generation_)));
  link_->set_count_mark(make_count_mark(account_));
  set_rate_plan(rate_plan_, now);
  rate_meter_.emplace(now);
  site_.start_term(now);
  acknowledge_packets(now);
  Bytes sealed_announcement = seal_announcement(announcement, get_session_secret());
  import_handover(std::exchange(installation_.handover, {}), sealed_announcement, now);
  environment_.post_event(BundleClaimed{get_id(), get_epoch(), std::move(sealed_announcement)});
}

void OwnedBundle::handle_record(const trunk::DownstreamPacket& record, TimePoint now) {
  if (!link_ || record.packet.empty() || record.packet.size() > max_packet_size) return;
  ++received_count_;
  environment_.overload.count_downstream_packet(get_id(), record.packet.size());
  const TimePoint enqueue_time = awaits_returned_packets_ ? regain_packet(now) : now;
  if (is_blocked(record.packet, /*is_upstream=*/false)) [[unlikely]]
    return link_->add_queue_drops(1);
  link_->enqueue_packet(record.packet, enqueue_time);
}

void OwnedBundle::handle_record(const trunk::Skip& record, TimePoint now) {
  if (!link_) return;
  term_row_.holder.count_undelivered(record.range, record.reason, position_->get_position().has_value());
  position_->record_undelivered(record.range);
  acknowledge_packets(now);
}

void OwnedBundle::handle_record(const trunk::Confirmation& record, TimePoint now) {
  if (!link_) return;
  HolderCounts& counts = term_row_.holder;
  counts.up_delivered_count += record.next_sequence - position_->get_position().value_or(record.next_sequence);
  counts.up_delivered_bytes = record.delivered_bytes;
  counts.position = record.next_sequence;
  position_->record_delivered(record.next_sequence);
  acknowledge_packets(now);
}

void OwnedBundle::handle_record(const trunk::WriteBound& record, TimePoint now) {
  write_bound_ = {record.bound, now + record.timeout_ms * 1ms};
  if (link_) link_->set_write_bound(write_bound_.bound, write_bound_.deadline);
}

void OwnedBundle::acknowledge_packets(TimePoint now) {
  refusal_time_ = no_deadline;
  if (const auto position = position_->get_position()) {
    link_->acknowledge_packets(*position, position_->get_undelivered_ranges(), now);
  }
}

std::optional<DropReason> OwnedBundle::handle_datagram(ServerId ingress_id, const ChannelHeader& header,
                                                       const TunnelRecord& record, TimePoint now) {
  const auto& [kind, path, datagram, queue_delay_ms] = record;
  // The agent's MTU probes then find a size that fits a tunnel, which the channel can need at any time.
  const bool is_oversized = datagram.size() > environment_.transport.get_max_tunneled_size(path);
  link_time_ = now;
  const ReceiveResult result = link_->handle_datagram(header, datagram, now, is_oversized, queue_delay_ms * 1ms);
  std::optional<ChannelPath>& channel = channels_[header.channel];
  if (result.drop_reason && site_.try_count_speed_datagram(*link_, datagram, now)) return std::nullopt;
  if (!result.drop_reason) {
    ++datagram_count_;
    lateness_.record_delay(queue_delay_ms * 1ms, now);
    if (queue_delay_ms * 1ms >= min_late_call_delay && upstream_throttle_.has_call_packet(now)) trunk_.request_write();
  }
  if (result.has_new_document) {
    site_.handle_status(*link_, now);
    send_site_settings();
  }
  if (result.drop_reason || (channel && !result.is_newest)) return result.drop_reason;
  if (channel && channel->ingress_id != ingress_id) release_slot(header.channel);
  if (channel && channel->path.remote != path.remote) {
    environment_.post_event(ChannelMoved{get_id(), header.channel, ingress_id, path.remote});
  }
  // Late servers are the likely cause of such a request, and relaying adds to their work. A direct reply ends it.
  const bool is_relay_declined =
      queue_delay_ms * 1ms > BacklogShedder::max_search_delay && header.datagram_number % 4 != 0;
  set_channel_path(header.channel,
                   environment_.transport.select_path(ingress_id, path, header.requests_relay && !is_relay_declined),
                   now);
  link_->open_channel(header.channel, now);
  return std::nullopt;
}

void OwnedBundle::set_channel_path(ChannelIndex index, const ChannelPath& channel, TimePoint now) {
  const bool was_relayed = is_relayed(index);
  if (!channels_[index] || channels_[index]->path.local.port != channel.path.local.port)
    link_->set_channel_transport(index, get_transport(channel.path), now);
  if (get_transport(channel.path) == ChannelTransport::tcp && channels_[index] &&
      channels_[index]->path.remote != channel.path.remote)
    link_->resume_channel(index, now);
  channels_[index] = channel;
  if (!was_relayed && !channel.is_relayed) return;
  link_->limit_datagram_size(
      index,
      channel.is_relayed ? environment_.transport.get_max_tunneled_size(channel.path) : max_channel_datagram_size, now);
}

TimePoint OwnedBundle::poll(TimePoint now) {
  const bool has_handover_work = handover_state_ != HandoverState::none || needs_new_term();
  const TimePoint handover_deadline = has_handover_work ? poll_handover(now) : no_deadline;
  if (!link_) return no_deadline;
  link_time_ = now;
  link_->set_batch_level(environment_.batch_level);
  poll_fair_share(now);
  const TimePoint skip_deadline = poll_uncertain_packets(now);
  TimePoint link_deadline = std::min(skip_deadline, link_->poll(now));
  if (has_speed_step_) [[unlikely]]
    link_deadline = std::min(link_deadline, poll_speed_step(now));
  return std::min(
      {link_deadline, handover_deadline, poll_checkpoint(now), poll_confirmation(now), poll_idle_timeout(now)});
}

void OwnedBundle::poll_fair_share(TimePoint now) {
  const uint32_t down_share = environment_.overload.get_share().down_packet_rate;
  if (std::exchange(down_packet_rate_, down_share) != down_share) link_->set_fair_share(down_share);
  const uint32_t share =
      select_lower_rate(environment_.overload.get_share().up_packet_rate, trunk_.get_up_packet_rate());
  if (upstream_throttle_.update_limit(share, sent_count_, now)) announce_policies(now);
  const bool is_late = environment_.overload.is_limiting() || environment_.transport.is_congested() ||
                       environment_.lateness.is_late(now) || lateness_.is_late(now);
  const uint32_t kbps = upstream_throttle_.get_kbps();
  const bool has_share = kbps != 0 && kbps == select_lower_rate(rate_plan_.up_kbps, kbps);
  const OwnerLoad load{is_late, has_share ? upstream_throttle_.get_packet_rate() : 0};
  if (std::exchange(load_, load) != load) link_->announce_load(load, now);
  if (upstream_throttle_.take_call_notice(now)) send_call_notices(now);
}

void OwnedBundle::send_call_notices(TimePoint now) {
  trunk_.send_record(trunk::CallNotice{get_id()});
  boost::container::static_vector<ServerId, max_channel_count + 1> server_ids{environment_.options.server_id};
  for (const std::optional<ChannelPath>& channel : channels_) {
    if (channel && std::ranges::count(server_ids, channel->ingress_id) == 0) server_ids.push_back(channel->ingress_id);
  }
  for (const ServerId id : server_ids)
    environment_.notify_ingress(id, TunnelRecordKind::call, {.bundle_id = get_id()}, now);
}

TimePoint OwnedBundle::poll_uncertain_packets(TimePoint now) {
  const TimePoint deadline = link_->poll_uncertain_packets(now);
  if (deadline != no_deadline && !write_bound_.bound) report_write_bound(link_->get_uncertain_end());
  return deadline;
}

void OwnedBundle::report_write_bound(SequenceNumber bound) {
  write_bound_.bound = bound;
  trunk_.send_write_bound({get_id(), get_epoch(), bound});
}

bool OwnedBundle::needs_new_term() const {
  return link_ && (datagram_count_ >= environment_.options.max_term_datagram_count || link_->has_expired_data());
}

bool OwnedBundle::has_unreported_counts() const {
  return link_->get_queue_dropped_count() != last_checkpoint_.queue_dropped_count ||
         link_->get_site_report() != last_report_ || get_billed_bytes() != last_checkpoint_.sent_bytes ||
         (site_limiter_.has_missing_reports() && last_report_ && !link_->get_term_starts().empty()) ||
         site_limiter_.limit_totals(link_->get_site_totals()) != last_checkpoint_.earlier_totals.value_or(SiteTotals());
}

TimePoint OwnedBundle::poll_checkpoint(TimePoint now) {
  // One more poll at the end of the interval costs less than the cache misses of has_unreported_counts() in each.
  if (now < next_checkpoint_time_) {
    if (get_billed_bytes() != reported_bytes_) send_byte_count();
    return next_checkpoint_time_;
  }
  if (!has_unreported_counts()) return no_deadline;
  next_checkpoint_time_ = now + trunk::checkpoint_interval;
  rate_meter_->sample_counters(*link_, now);
  send_checkpoint();
  return no_deadline;
}

void OwnedBundle::send_checkpoint() {
  update_counts();
  const OwnerCounts& counts = term_row_.owner;
  last_report_ = link_->get_site_report();
  reported_bytes_ = counts.sent_bytes;
  last_checkpoint_ = {get_id(),          get_epoch(),           counts.queue_dropped_count, counts.report,
                      counts.sent_bytes, counts.earlier_totals, term_.claim_index};
  trunk_.send_record(last_checkpoint_);
}

// A worker writes to its trunks before it sends its datagrams, so the gateway can bill them after a crash.
void OwnedBundle::send_byte_count() {
  reported_bytes_ = get_billed_bytes();
  trunk_.send_record(trunk::Checkpoint{get_id(), get_epoch(), link_->get_queue_dropped_count(), std::nullopt,
                                       reported_bytes_, std::nullopt, term_.claim_index});
}

// A holder without its lease keeps its trunks, and the site's channels work, so nothing else shows that stall.
TimePoint OwnedBundle::poll_confirmation(TimePoint now) {
  if (forwarded_below_ <= position_->get_position()) return refusal_time_ = no_deadline;
  if (refusal_time_ == no_deadline) refusal_time_ = now + confirmation_timeout;
  if (now < refusal_time_) return refusal_time_;
  for (ChannelHeader header = make_term_header(); header.channel < channels_.size(); ++header.channel) {
    if (!channels_[header.channel]) continue;
    const Bytes refusal = seal_stall_reply(header, {.refusal_reason = RefusalReason::no_gateway}, get_session_secret());
    std::ranges::copy(refusal, append_datagram(header.channel, refusal.size()).begin());
  }
  return refusal_time_ = now + timing::stall_report_interval;
}

TimePoint OwnedBundle::poll_idle_timeout(TimePoint now) {
  const TimePoint deadline =
      std::max(link_->get_last_receive_time() + environment_.options.idle_timeout, next_idle_event_time_);
  if (now < deadline) return deadline;
  report_site_change(now);
  environment_.post_event(BundleIdle{get_id(), get_epoch()});
  return next_idle_event_time_ = now + idle_event_interval;
}

void OwnedBundle::prefetch_state(LinkAccess access, int level) const {
  constexpr size_t usual_channel_count = 2;
  if (level > 0) {
    if (!link_) return;
    link_->prefetch_state(access, level - 1);
    if (level == 1 && access != LinkAccess::enqueue) link_->prefetch_role_state();
  } else if (access == LinkAccess::poll) {
    prefetch_range(this, &channels_[usual_channel_count]);
  } else if (access == LinkAccess::receive) {
    prefetch_range(this, &channels_);
  } else if (access == LinkAccess::acknowledge) {
    prefetch_range(this, &term_row_.holder.returned_count);
  } else {
    prefetch_line(this);
  }
}

void OwnedBundle::prefetch_for_datagram(ChannelIndex index, size_t size, int level) const {
  prefetch_state(LinkAccess::receive, level);
  if (level == 0) prefetch_object(channels_[index]);
  if (level == 2 && link_) link_->prefetch_for_datagram(index, size);
}

bool OwnedBundle::probe_channels_without_ingress() {
  bool has_request = false;
  for (ChannelIndex index = 0; link_ && index < max_channel_count; ++index) {
    const std::optional<ChannelPath>& channel = channels_[index];
    if (!channel || channel->ingress_id == environment_.options.server_id ||
        environment_.transport.is_active_peer(channel->ingress_id))
      continue;
    link_->request_probe(index);
    has_request = true;
  }
  return has_request;
}

void OwnedBundle::release_slots() {
  for (ChannelIndex channel = 0; channel < max_channel_count; ++channel) {
    if (channels_[channel]) release_slot(channel);
  }
}

void OwnedBundle::release_slot(ChannelIndex channel) {
  environment_.notify_ingress(channels_[channel]->ingress_id, TunnelRecordKind::release,
                              {.channel = channel, .bundle_id = get_id()}, link_time_);
}

MutableByteView OwnedBundle::append_datagram(ChannelIndex channel, size_t size) {
  STACKBOND_CHECK(channels_[channel].has_value());
  ++datagram_count_;
  return environment_.transport.append_site_datagram(get_id(), *channels_[channel], size);
}

void OwnedBundle::deliver_packet(SequenceNumber sequence, ByteView packet) {
  environment_.overload.count_upstream_packet(get_id(), packet.size());
  upstream_throttle_.count_packet(packet, link_time_);
  if (is_blocked(packet, /*is_upstream=*/true)) [[unlikely]]
    return skip_packets({sequence, sequence + 1}, LossReason::source_address);
  if (!upstream_policer_.try_admit_packet(sequence, packet.size(), link_time_))
    return skip_packets({sequence, sequence + 1}, LossReason::rate_plan);
  record_forwarded(sequence + 1);
  trunk_.send_record(trunk::UpstreamPacket{get_id(), get_epoch(), sequence, packet});
}

void OwnedBundle::skip_packets(SequenceRange range, LossReason reason) {
  record_forwarded(range.end);
  trunk_.send_record(trunk::Skip{get_id(), get_epoch(), range, reason});
}

void OwnedBundle::record_forwarded(SequenceNumber end) {
  if (trunk_.is_holding() && (!held_records_ || held_records_->release_count != trunk_.get_release_count())) {
    held_records_ = {forwarded_below_, trunk_.get_release_count()};
  }
  forwarded_below_ = end;
}

management::OwnedBundle OwnedBundle::describe_site(TimePoint now) const {
  management::OwnedBundle description;
  description.set_bundle_id(to_underlying(get_id()));
  description.set_epoch(to_underlying(get_epoch()));
  if (link_) site_.describe(*link_, now, description);
  return description;
}

management::OwnedBundle OwnedBundle::describe(TimePoint now) const {
  management::OwnedBundle description = describe_site(now);
  Account account = account_;
  TermRow row = term_row_;
  row.owner.received_count = received_count_;
  if (link_) account.merge_term(generation_, row);
  if (!account.is_empty()) description.set_account(make_account_record(get_id(), account).SerializeAsString());
  if (!link_) return description;
  description.set_queued_bytes(link_->get_queued_bytes());
  description.set_term_start_time_us(term_start_time_.time_since_epoch().count());
  describe_channels(*link_, channels_, *rate_meter_, now, description);
  return description;
}

}  // namespace stackbond
