#include "gateway/gateway.h"

#include <set>

#include "gateway/counters/address_archive.h"
#include "gateway/gateway_query.h"
#include "ledger/fenced_records.h"
#include "ledger/slow_host_guard.h"
#include "wire/management_response.h"

namespace stackbond {
namespace {

// They take about a millisecond.
constexpr size_t max_notices_per_poll = 256;
// For how long a thread that has stopped serving waits for its accounts to be saved. The process ends within 1 s.
constexpr Duration final_shutdown_duration = timing::stall_timeout - timing::silence_timeout;
// A restarted gateway has its shards again within this time. A drain waits for that, or a quick rolling restart would
// leave the shards of three gateways to the others. They have room for those of a thread that is less busy than this.
constexpr Duration max_return_duration = timing::resume_limit + 2 * timing::stall_timeout;
constexpr double min_waiting_busy_share = 1.0 / 3;
// A running thread reads a full core port within this time, even if that never becomes empty.
constexpr Duration max_backlog_age = timing::stall_timeout / 2;
// Per poll. Polling a shard costs as much as a few packets, because those have evicted its state from the caches.
constexpr uint64_t min_busy_packet_count = 32;

}  // namespace

class Gateway::Impl {
 public:
  Impl(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port, RandomSource& random,
       std::function<void(GatewayQuery)> pass_query)
      : options_(std::move(options)),
        pass_query_(std::move(pass_query)),
        acceptor_(
            options_.group_key, streams, random,
            [this](StreamId stream_id, SecureStream& stream, ByteView message) {
              return handle_message(stream_id, stream, message);
            },
            [this](StreamId stream_id) { forget_stream(stream_id); }),
        context_{options_, store, streams, acceptor_, random, core_port} {
    context_.forwarder.set_claim_hook(
        [this](const trunk::Claim& claim) { return shards_.at(claim.shard_id).prepare_claim(claim); });
    context_.forwarder.set_path_reader([this](StreamId id) {
      return options_.read_path_state ? options_.read_path_state(id)
                                      : StreamPathState{{}, context_.streams.get_backlog_size(id)};
    });
    context_.witnesses.set_count_handler([this](const witness::Counts& counts) {
      if (shards_.contains(counts.shard_id)) shards_.at(counts.shard_id).get_counters().merge_counts(counts);
    });
    if (options_.thread_index == 0) register_gateway(0);
  }

  void handle_core_packets(std::span<const ByteView> packets, std::span<const ByteView> next_ranges) {
    if (!packets.empty()) context_.last_core_packet_time = no_deadline;
    context_.forwarder.handle_core_packets(packets, next_ranges);
  }

  // A stopping gateway's accounts must stop changing. These packets are within its outage.
  void count_core_drops(const CoreDrops& drops) {
    if (!context_.is_stopping) context_.forwarder.count_core_drops(drops);
  }

  void set_core_lag(Duration lag) { context_.core_lag = lag; }

  void record_iteration(Duration busy_time, size_t core_backlog_size, TimePoint now) {
    load_meter_.add_busy_time(busy_time);
    context_.forwarder.update_fair_share(busy_time, core_backlog_size, now);
  }

  [[nodiscard]] bool has_backlog() const { return context_.forwarder.has_backlog(); }

  // An overloaded thread drops most of an old backlog, which takes far less time.
  [[nodiscard]] size_t get_read_budget() const {
    const bool has_old_backlog = context_.forwarder.is_limiting() && context_.core_lag > timing::heartbeat_interval;
    return context_.forwarder.get_read_budget() * (has_old_backlog ? 4 : 1);
  }

  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
    set_time(now);
    const auto outgoing = context_.outgoing_streams.find(stream_id);
    if (outgoing != context_.outgoing_streams.end()) return outgoing->second->handle_data(data);
    acceptor_.handle_stream_data(stream_id, data, now);
  }

  void handle_stream_closed(StreamId stream_id) {
    const auto outgoing = context_.outgoing_streams.find(stream_id);
    if (outgoing != context_.outgoing_streams.end()) return outgoing->second->close();
    acceptor_.handle_stream_closed(stream_id);
  }

  void handle_query(GatewayQuery query) {
    options_.thread_index == 0 ? send_response(query) : extend_query(std::move(query));
  }

  TimePoint poll(TimePoint now) {
    set_time(now);
    update_core_watermark();
    context_.capture.stamp_packets(now);
    context_.last_core_packet_time = std::min(context_.last_core_packet_time, now);
    const auto has_workers = [this](ServerId id) { return context_.directory.has_workers(id); };
    context_.health.update(context_.store.has_quorum(),
                           std::ranges::any_of(context_.witnesses.get_responsive_ids(), has_workers));
    if (!context_.is_draining) context_.drain_start_time = now;
    update_drain();
    if (shutdown_deadline_ != no_deadline) context_.is_stopping ? await_count_keeper() : poll_shutdown();
    for (const StreamId stream_id : context_.health.take_trunks_to_test()) {
      acceptor_.find_stream(stream_id)->send_message(
          trunk::encode_signal({trunk::SignalKind::padding, {}, trunk::Token{1}}));
    }
    context_.update_own_health();
    const bool may_omit_polls = take_packet_count() >= min_busy_packet_count && !context_.is_draining &&
                                directory_version_ == context_.directory.get_version();
    create_shards();
    context_.notice_budget = max_notices_per_poll;
    for (const ForeignProbe& probe : context_.path.take_foreign_probes()) {
      if (shards_.contains(probe.shard_id)) shards_.at(probe.shard_id).forward_probe(probe);
    }
    TimePoint deadline = std::min(acceptor_.poll(now), now + timing::heartbeat_interval);
    for (auto& [shard_id, shard] : shards_) {
      if (may_omit_polls && now < shard.get_next_poll_time()) {
        deadline = std::min(deadline, shard.get_next_poll_time());
        continue;
      }
      deadline = std::min(deadline, shard.poll());
      address_archive_.save_changes(shard_id);
      const Shard::Announcement announcement = shard.get_announcement();
      if (std::exchange(announcements_[shard_id], announcement) != announcement) has_route_change_ = true;
      if (shard.take_prefix_change()) has_route_change_ = true;
    }
    deadline = std::min({deadline, context_.witnesses.poll(), context_.forwarder.poll(now)});
    load_meter_.record_poll(now, deadline);
    context_.load = load_meter_.get_load();
    if (context_.forwarder.is_limiting()) context_.load.is_overloaded = true;
    return deadline;
  }

  void start_shutdown(TimePoint now, Duration timeout) {
    shutdown_timeout_ = timeout;
    shutdown_deadline_ = now + timeout;
  }

  [[nodiscard]] bool is_finished() const {
    if (context_.now >= shutdown_deadline_) return true;
    const bool has_read_core_port = context_.core_lag == 0s || context_.core_watermark >= stop_time_;
    return context_.is_stopping && (context_.now >= context_.final_wait_start_time + final_shutdown_duration ||
                                    (has_read_core_port && is_every_shard(&Shard::is_saved)));
  }

  std::optional<GatewayRoutes> take_route_change() {
    if (!std::exchange(has_route_change_, false)) return std::nullopt;
    GatewayRoutes routes;
    for (const auto& [shard_id, shard] : shards_) shard.append_routes(routes);
    return routes;
  }

  void end_terms(TimePoint now) {
    for (const auto& [shard_id, shard] : shards_) {
      if (shard.is_serving()) context_.forwarder.suspend_shard(shard_id, now, /*timeout=*/0s);
    }
  }

  FinalAccounts export_accounts() {
    FinalAccounts accounts;
    for (const auto& [shard_id, shard] : shards_) {
      if (!shard.has_current_fence() && shard.get_served_tenure() == Incarnation{}) continue;
      context_.forwarder.close_shard(shard_id);
      add_final_accounts(shard.get_fence(), shard.get_served_tenure(), accounts);
    }
    return accounts;
  }

  [[nodiscard]] std::string_view get_role_name(ShardId shard_id) const {
    return shards_.contains(shard_id) ? shards_.at(shard_id).get_role_name() : "idle";
  }

 private:
  void set_time(TimePoint now) {
    context_.now = now;
    context_.health.set_time(now);
  }

  // Returns the packets of both directions since the previous call.
  uint64_t take_packet_count() {
    const uint64_t count =
        context_.counters[GatewayCounter::downstream_packets] + context_.counters[GatewayCounter::upstream_packets];
    return count - std::exchange(packet_count_, count);
  }

  // The caller reads the core port between any two polls.
  void update_core_watermark() {
    if (context_.now == poll_time_) return;
    const TimePoint previous_time = std::exchange(poll_time_, context_.now);
    context_.core_watermark =
        context_.core_lag == 0s ? previous_time : std::max(context_.core_watermark, previous_time - max_backlog_age);
  }

  void update_drain() {
    slow_host_guard_.update(
        context_.load, [this] { return list_available_ids(); }, context_.now);
    const bool is_requested = context_.directory.is_drained() || shutdown_deadline_ != no_deadline;
    context_.is_slow = slow_host_guard_.is_drained() && !is_requested;
    context_.is_draining = is_requested || context_.is_slow;
    context_.awaits_returns = is_requested && context_.now < context_.drain_start_time + max_return_duration &&
                              context_.load.busy_share >= min_waiting_busy_share && is_any_shard(&Shard::is_displaced);
  }

  // A gateway that is stopped or drained is still registered, but has no role.
  [[nodiscard]] std::set<uint32_t> list_available_ids() const {
    std::set<uint32_t> ids = slow_host_guard_.list_running_slow_ids(context_.now);
    for (const auto& [shard_id, shard] : shards_)
      ids.insert({shard.get_record().holder_id(), shard.get_record().standby_id()});
    for (const auto& [shard_id, shard] : shards_) {
      if (shard.get_record().needs_successor()) ids.erase(shard.get_record().holder_id());
    }
    ids.erase(0);
    ids.insert(to_underlying(options_.gateway_id));
    return ids;
  }

  void create_shards() {
    const ShardDirectory& directory = context_.directory;
    if (!directory.is_loaded() || std::exchange(directory_version_, directory.get_version()) == directory.get_version())
      return;
    has_route_change_ = true;
    address_archive_.check_ledger();
    for (const auto& [shard_id, placement] : directory.get_shards()) {
      if (get_thread_index(shard_id, options_.thread_count) != options_.thread_index) continue;
      shards_.try_emplace(shard_id, context_, shard_id, placement);
    }
  }

  // A failed router can send probes here for ever, so only subscribers' packets extend the timeout.
  void poll_shutdown() {
    const bool is_near_deadline = context_.now >= shutdown_deadline_ - final_shutdown_duration;
    const bool is_forwarding = is_any_shard(is_near_deadline ? &Shard::is_forwarding_packets : &Shard::is_forwarding);
    if (!is_forwarding && is_every_shard(&Shard::is_drained)) return stop_serving();
    if (is_any_shard(&Shard::is_blocked_by_ledger)) return delay_shutdown("the ledger has a quorum");
    if (!is_near_deadline) return;
    if (is_forwarding) return delay_shutdown("the core stops sending packets here");
    is_any_shard(&Shard::is_handing_over) ? delay_shutdown("the handovers have ended") : stop_serving();
  }

  void delay_shutdown(std::string_view condition) {
    shutdown_deadline_ = context_.now + shutdown_timeout_;
    if (!std::exchange(has_logged_shutdown_delay_, true))
      spdlog::warn("delaying the shutdown until {}; a second signal ends the process", condition);
  }

  void stop_serving() {
    context_.is_stopping = true;
    context_.final_wait_start_time = stop_time_ = context_.now;
    for (const auto& [shard_id, shard] : shards_) context_.forwarder.close_shard(shard_id);
  }

  // While this host is cut off from the servers, its next process could not serve either, so the wait stalls no site.
  void await_count_keeper() {
    if (!context_.witnesses.has_responsive_keeper() && !context_.directory.get_member_witness_ids().empty())
      context_.final_wait_start_time = context_.now;
  }

  [[nodiscard]] bool is_every_shard(bool (Shard::*predicate)() const) const {
    return std::ranges::all_of(shards_, [&](const auto& entry) { return (entry.second.*predicate)(); });
  }

  [[nodiscard]] bool is_any_shard(bool (Shard::*predicate)() const) const {
    return std::ranges::any_of(shards_, [&](const auto& entry) { return (entry.second.*predicate)(); });
  }

  void register_gateway(Revision revision) {
    ledger::GatewayRecord record;
    record.set_name(options_.name);
    record.set_trunk_address(options_.trunk_address.to_string());
    record.set_host(options_.host);
    record.set_zone(options_.zone);
    record.set_thread_count(options_.thread_count);
    record.set_max_subscribers(options_.max_bundle_count);
    for (const IpPrefix& prefix : options_.group_prefixes) record.add_group_prefixes(prefix.to_string());
    const std::string key = make_gateway_key(options_.gateway_id);
    const std::string value = record.SerializeAsString();
    context_.store.commit_transaction({{{key, revision}}, {{key, value}}},
                                      [this, value](const TransactionResult& result) {
                                        if (!result.is_applied && result.current[0].value != value)
                                          register_gateway(result.current[0].revision);
                                      });
  }

  bool handle_message(StreamId stream_id, SecureStream& stream, ByteView message) {
    switch (stream.get_purpose()) {
      case StreamPurpose::management:
        return start_query(stream_id, message);
      case StreamPurpose::standby:
        return handle_gateway_message(stream_id, stream, message);
      case StreamPurpose::trunk:
        return handle_trunk_message(stream_id, stream, message);
      case StreamPurpose::witness:
        break;
    }
    return false;
  }

  bool handle_trunk_message(StreamId stream_id, SecureStream& stream, ByteView message) {
    context_.health.record_trunk_message(stream_id, message.empty());
    if (const auto signal = trunk::parse_signal(message); signal && signal->kind == trunk::SignalKind::auxiliary) {
      context_.health.set_auxiliary(stream_id, signal->token != trunk::Token{});
      return true;
    }
    return context_.forwarder.handle_trunk_message(stream_id, stream, message, context_.now);
  }

  bool handle_gateway_message(StreamId stream_id, SecureStream& stream, ByteView message) {
    if (const auto entry = standby_streams_.find(stream_id); entry != standby_streams_.end()) {
      return entry->second->handle_gateway_message(stream_id, stream, message);
    }
    bool is_accepted = false;
    standby::StandbyRecords::parse_message(message, [&]<typename Record>(const Record& record) {
      if constexpr (requires { record.shard_id; }) {
        const auto entry = shards_.find(record.shard_id);
        if (entry == shards_.end() || standby_streams_.contains(stream_id)) return;
        if constexpr (std::is_same_v<Record, standby::PositionReport>) {
          is_accepted = entry->second.handle_position_report(stream, record);
        } else if constexpr (std::is_same_v<Record, standby::PositionRequest>) {
          entry->second.handle_position_request(record);
        } else if constexpr (std::is_same_v<Record, standby::ForwardingStart>) {
          is_accepted = entry->second.handle_forwarding_start(stream_id, stream, record);
          if (is_accepted) standby_streams_.emplace(stream_id, &entry->second);
        } else {
          is_accepted = standby_streams_.emplace(stream_id, &entry->second).second;
          entry->second.handle_offer(stream_id, stream, record);
        }
      }
    });
    return is_accepted;
  }

  void forget_stream(StreamId stream_id) {
    context_.forwarder.remove_trunk(stream_id);
    context_.health.remove_trunk(stream_id);
    if (const auto entry = standby_streams_.extract(stream_id)) entry.mapped()->handle_stream_closed(stream_id);
    if (capture_streams_.erase(stream_id) > 0) extend_query({stream_id});
  }

  bool start_query(StreamId stream_id, ByteView message) {
    std::optional<GatewayQuery> query = parse_gateway_query(stream_id, message);
    if (!query || options_.thread_index != 0) return false;
    if (query->request->has_capture()) capture_streams_.insert(stream_id);
    fenced_records_.handle_request(*query->request, query->response);
    extend_query(std::move(*query));
    return true;
  }

  void extend_query(GatewayQuery query) {
    extend_query_response(context_, shards_, query);
    options_.thread_count > 1 ? pass_query_(std::move(query)) : send_response(query);
  }

  void send_response(const GatewayQuery& query) {
    SecureStream* const stream = query.request ? acceptor_.find_stream(query.stream_id) : nullptr;
    if (stream != nullptr) send_management_response(query.response, *stream);
  }

  GatewayOptions options_;
  std::function<void(GatewayQuery)> pass_query_;
  StreamAcceptor acceptor_;
  ShardContext context_;
  AddressArchive address_archive_{context_};
  ThreadLoadMeter load_meter_;
  SlowHostGuard slow_host_guard_{context_.store, SlowHostGuard::Role::gateway, to_underlying(options_.gateway_id),
                                 options_.thread_index};
  // The shards of this thread. None is ever removed.
  std::map<ShardId, Shard> shards_;
  uint64_t directory_version_ = 0;
  uint64_t packet_count_ = 0;
  TimePoint poll_time_ = distant_past;
  // The accepted connections of standbys and forwarders, and of clients that capture packets.
  absl::flat_hash_map<StreamId, Shard*> standby_streams_;
  std::set<StreamId> capture_streams_;
  // Only the first thread has any.
  FencedRecords fenced_records_;
  std::map<ShardId, Shard::Announcement> announcements_;
  bool has_route_change_ = false;
  Duration shutdown_timeout_{};
  TimePoint shutdown_deadline_ = no_deadline;
  TimePoint stop_time_ = no_deadline;
  bool has_logged_shutdown_delay_ = false;
};

Gateway::Gateway(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port,
                 RandomSource& random, std::function<void(GatewayQuery)> pass_query)
    : impl_(std::make_unique<Impl>(std::move(options), store, streams, core_port, random, std::move(pass_query))) {}

Gateway::~Gateway() = default;

void Gateway::handle_core_packets(std::span<const ByteView> packets, std::span<const ByteView> next_ranges) {
  impl_->handle_core_packets(packets, next_ranges);
}

void Gateway::count_core_drops(const CoreDrops& drops) { impl_->count_core_drops(drops); }

void Gateway::set_core_lag(Duration lag) { impl_->set_core_lag(lag); }

void Gateway::record_iteration(Duration busy_time, size_t core_backlog_size, TimePoint now) {
  impl_->record_iteration(busy_time, core_backlog_size, now);
}

bool Gateway::has_backlog() const { return impl_->has_backlog(); }

size_t Gateway::get_read_budget() const { return impl_->get_read_budget(); }

void Gateway::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  impl_->handle_stream_data(stream_id, data, now);
}

void Gateway::handle_stream_closed(StreamId stream_id) { impl_->handle_stream_closed(stream_id); }

void Gateway::handle_query(GatewayQuery query) { impl_->handle_query(std::move(query)); }

TimePoint Gateway::poll(TimePoint now) { return impl_->poll(now); }

void Gateway::start_shutdown(TimePoint now, Duration timeout) { impl_->start_shutdown(now, timeout); }

bool Gateway::is_finished() const { return impl_->is_finished(); }

std::optional<GatewayRoutes> Gateway::take_route_change() { return impl_->take_route_change(); }

void Gateway::end_terms(TimePoint now) { impl_->end_terms(now); }

FinalAccounts Gateway::export_accounts() { return impl_->export_accounts(); }

std::string_view Gateway::get_role_name(ShardId shard_id) const { return impl_->get_role_name(shard_id); }

}  // namespace stackbond
