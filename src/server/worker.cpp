#include "server/worker.h"

#include "base/prefetch.h"
#include "server/backlog_shedder.h"
#include "server/bundle_description.h"
#include "server/bundle_table.h"
#include "server/control_queue.h"
#include "server/forwarded_batch.h"
#include "server/ingress_table.h"
#include "server/request_limiter.h"
#include "wire/channel_transport.h"
#include "wire/handshake.h"

namespace stackbond {
namespace {

constexpr Duration status_interval = timing::heartbeat_interval;
static_assert(status_interval == TunnelLossMonitor::round_interval);
// Each check reads every bundle.
constexpr Duration silence_check_interval = max_site_silence / 3;
// A channel's data for a stale term reaches the control thread at most this often.
constexpr Duration stale_data_interval = 20ms;
constexpr size_t stale_data_filter_size = 4096;

}  // namespace

// Routes each datagram: to a bundle of this worker, through a tunnel, or to the control thread.
class Worker::Impl {
 public:
  Impl(const ServerOptions& options, uint16_t worker_index, WorkerEnvironment environment)
      : options_(options),
        worker_index_(worker_index),
        environment_(std::move(environment)),
        control_queue_(environment_.post_event, environment_.get_event_backlog),
        pool_(options.max_buffer_bytes / options.worker_count),
        transport_(options, worker_index, environment_.site_sender, environment_.tunnel_sender, environment_.random,
                   status_.counters),
        ingress_(environment_.channel_quota),
        bundles_(
            {options, pool_, transport_, environment_.random,
             std::bind_front(&ControlQueue::post_event, &control_queue_), std::bind_front(&Impl::notify_ingress, this)},
            environment_.trunks, status_.counters),
        request_limiter_(options),
        stale_data_filter_(stale_data_filter_size) {}

  void handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now, Duration queue_delay) {
    ++status_.counters[WorkerCounter::site_datagrams_received];
    datagram_delay_ = std::max(datagram_delay_, queue_delay);
    const auto header = parse_header(datagram);
    if (!header) return refuse_unknown_version(path, datagram, now);
    using Kind = BacklogShedder::Kind;
    const bool is_handshake = header->type != DatagramType::data && header->type != DatagramType::stall_report;
    const bool is_admitted = header->type == DatagramType::data && has_transport_room(path, *header) &&
                             ingress_.refresh_slot(*header, path.remote.address, now);
    const Kind kind = is_admitted ? Kind::established : is_handshake ? Kind::handshake : Kind::search;
    if (!shedder_.try_admit_datagram(kind, queue_delay)) return count_drop(DropReason::overload);
    if (header->type == DatagramType::stall_report) return handle_stall_report(path, *header, datagram, now);
    if (is_handshake) return handle_handshake_datagram(path, *header, datagram, now);
    TunnelRecord record{is_admitted ? TunnelRecordKind::forward : TunnelRecordKind::forward_unadmitted, path, datagram};
    record.add_queue_delay(queue_delay);
    if (transport_.is_active_peer(header->owner)) {
      if (!is_admitted && !transport_.draw_admission()) return count_drop(DropReason::overload);
      ++status_.counters[WorkerCounter::datagrams_forwarded];
      transport_.send_record(header->owner, header->bundle_id, record);
    } else {
      queue_forwarded_datagram({options_.server_id, *header, record}, now);
    }
  }

  void prefetch_ingress_state(ByteView datagram) const {
    const auto parsed = parse_channel_header(datagram);
    if (const auto* header = std::get_if<ChannelHeader>(&parsed)) ingress_.prefetch_slot(*header);
  }

  void handle_tunnel_datagram(ByteView datagram, TimePoint now, Duration queue_delay) {
    datagram_delay_ = std::max(datagram_delay_, queue_delay);
    const auto opened = transport_.open_tunnel_datagram(datagram, now);
    const auto* message = std::get_if<PeerEnvelope::Message>(&opened);
    if (message == nullptr) return count_drop(std::get<DropReason>(opened));
    for (ByteReader reader(message->payload); reader.get_remaining_size() > 0;) {
      if (message->payload.last(reader.get_remaining_size()).front() == tunnel_padding_byte) return;
      TunnelRecord record;
      decode_value(reader, record);
      if (!reader.is_valid()) return count_drop(DropReason::malformed);
      record.add_queue_delay(queue_delay);
      if (const auto header = parse_header(record.datagram))
        handle_tunnel_record(message->sender, *header, record, now);
    }
  }

  void handle_command(const UpdateRoutes& command, TimePoint now) {
    transport_.set_routes(*command.table);
    bundles_.set_trunk_routes(command.table->trunks.at(worker_index_));
    bundles_.schedule_ingress_check(now);
    bundles_.set_outage_policy(command.table->outage_policy, now);
    bundles_.set_profiles(command.table->profiles);
  }

  void handle_command(const NetworkCongestion& congestion, TimePoint /*now*/) {
    transport_.set_congestion(congestion);
    bundles_.set_congested_round_trip(congestion.round_trip);
  }

  void handle_command(const InstallBundle& command, TimePoint now) { bundles_.install_bundle(command, now); }

  void handle_command(const RemoveBundle& command, TimePoint now) {
    if (command.requires_idle) {
      const OwnedBundle* bundle = bundles_.find_bundle(command.bundle_id);
      if (bundle == nullptr || !bundle->is_idle(now)) return;
      control_queue_.post_event(BundleFenced{command.bundle_id, bundle->get_epoch(), /*is_idle=*/true});
    }
    bundles_.remove_bundle(command.bundle_id);
  }

  void handle_command(const MoveBundle& command, TimePoint now) {
    if (OwnedBundle* bundle = bundles_.find_bundle(command.bundle_id)) bundle->handle_command(command, now);
    bundles_.request_poll(command.bundle_id);
  }

  void handle_command(const SetRatePlan& command, TimePoint now) {
    if (OwnedBundle* bundle = bundles_.find_bundle(command.bundle_id)) bundle->set_rate_plan(command.plan, now);
    bundles_.request_poll(command.bundle_id);
  }

  void handle_command(const SetSiteAssignment& command, TimePoint now) {
    if (OwnedBundle* bundle = bundles_.find_bundle(command.bundle_id)) bundle->set_assignment(command.assignment, now);
    bundles_.request_poll(command.bundle_id);
  }

  void handle_command(const SendToSite& command, TimePoint now) {
    if (now >= command.expiry_time) return count_drop(DropReason::overload);
    transport_.send_from_ingress(command.path, command.datagram);
  }

  void handle_command(const QueryBundles& command, TimePoint now) {
    BundlesQueried event{command.stream_id};
    for (const BundleId bundle_id : command.bundle_ids) {
      if (command.speed_step) bundles_.start_speed_step(bundle_id, *command.speed_step, now);
      if (const OwnedBundle* bundle = bundles_.find_bundle(bundle_id))
        event.bundles.push_back(command.describes_only_sites ? bundle->describe_site(now) : bundle->describe(now));
    }
    control_queue_.post_event(std::move(event));
  }

  BundleTable& get_bundles() { return bundles_; }
  [[nodiscard]] bool is_holding_writes() const {
    return bundles_.get_batch_level() > 0 && transport_.has_held_writes();
  }

  void record_iteration(Duration busy_time, TimePoint now) {
    load_meter_.add_busy_time(busy_time);
    // An iteration without a datagram is no sign of an empty queue unless it is short.
    bundles_.update_fair_share(busy_time, std::max(std::exchange(datagram_delay_, {}), busy_time), now);
  }

  TimePoint poll(TimePoint now) {
    handle_forwarded_batch(now);
    const TimePoint bundle_deadline = bundles_.poll(now);
    if (now >= next_status_time_) post_status(now);
    const TimePoint flush_time = transport_.flush(now);
    const TimePoint deadline = std::min({bundle_deadline, flush_time, next_status_time_});
    load_meter_.record_poll(now, deadline);
    return deadline;
  }

 private:
  struct StaleDataEntry {
    uint64_t key = 0;
    TimePoint next_time = distant_past;
  };

  std::optional<ChannelHeader> parse_header(ByteView datagram) {
    const auto parsed = parse_channel_header(datagram);
    if (const auto* header = std::get_if<ChannelHeader>(&parsed)) return *header;
    count_drop(std::get<DropReason>(parsed));
    return std::nullopt;
  }

  void refuse_unknown_version(const DatagramPath& path, ByteView datagram, TimePoint now) {
    if (std::get<DropReason>(parse_channel_header(datagram)) != DropReason::unsupported_version) return;
    const auto refusal = make_version_refusal(datagram);
    if (refusal && request_limiter_.try_admit_version_refusal(now)) transport_.send_from_ingress(path, *refusal);
  }

  // The source of a TCP connection is not forged, so a flood of UDP pings must not use up its answers.
  void answer_ping(const DatagramPath& path, ByteView datagram, TimePoint now) {
    const std::optional<PingDatagram> pong = make_pong(datagram);
    if (!pong) return count_drop(DropReason::malformed);
    if (get_transport(path) == ChannelTransport::udp && !request_limiter_.try_admit_pong(now))
      return count_drop(DropReason::overload);
    transport_.send_from_ingress(path, *pong);
  }

  void send_cookie_challenge(const DatagramPath& path, const ChannelHeader& header, ByteView datagram, TimePoint now) {
    ++status_.counters[WorkerCounter::cookie_challenges];
    const Cookie cookie = request_limiter_.make_cookie(path.remote.address, now);
    transport_.send_from_ingress(path, make_cookie_challenge(header, datagram, cookie));
  }

  void handle_handshake_datagram(const DatagramPath& path, const ChannelHeader& header, ByteView datagram,
                                 TimePoint now) {
    if (header.type == DatagramType::ping) return answer_ping(path, datagram, now);
    const bool is_join = header.type == DatagramType::join_request && datagram.size() == join_request_size;
    const bool is_confirmation = header.type == DatagramType::confirmation && datagram.size() == announcement_size;
    if (!is_join && !is_confirmation) return count_drop(DropReason::malformed);
    if (!request_limiter_.screen_handshake_datagram(path.remote, header, datagram, now))
      return count_drop(DropReason::overload);
    if (is_join && !verify_join_request(datagram, options_.identity.public_key)) return count_drop(DropReason::forged);
    const auto verdict = request_limiter_.check_handshake_datagram(path.remote.address, header, datagram, now);
    if (verdict == RequestLimiter::Verdict::challenge) return send_cookie_challenge(path, header, datagram, now);
    if (verdict == RequestLimiter::Verdict::drop || !control_queue_.has_room_for_join())
      return count_drop(DropReason::overload);
    control_queue_.post_event(
        SiteRequestReceived{options_.server_id, path, Bytes(datagram.begin(), datagram.end()),
                            is_join && !(has_transport_room(path, header) && ingress_.can_admit_channel(header))});
  }

  void handle_stall_report(const DatagramPath& path, const ChannelHeader& header, ByteView datagram, TimePoint now) {
    if (datagram.size() != announcement_size) return count_drop(DropReason::malformed);
    // A stalled site changes its ports, so its repeats are recognized by the address alone.
    if (!control_queue_.has_room_for_stale_data() ||
        !request_limiter_.try_admit_stale_data({path.remote.address}, header, now)) {
      return count_drop(DropReason::overload);
    }
    control_queue_.post_event(SiteRequestReceived{options_.server_id, path, Bytes(datagram.begin(), datagram.end())});
  }

  void handle_tunnel_record(ServerId sender, const ChannelHeader& header, const TunnelRecord& record, TimePoint now) {
    switch (record.kind) {
      case TunnelRecordKind::forward:
      case TunnelRecordKind::forward_unadmitted:
      case TunnelRecordKind::forward_refused:
        return queue_forwarded_datagram({sender, header, record}, now);
      case TunnelRecordKind::admit:
        return transport_.send_record(
            sender, header.bundle_id,
            {admit_channel(header, record.path, now), record.path, record.datagram, record.queue_delay_ms});
      case TunnelRecordKind::relay:
        ++status_.counters[WorkerCounter::datagrams_relayed];
        return transport_.send_from_ingress(record.path, record.datagram);
      case TunnelRecordKind::release:
      case TunnelRecordKind::call:
        return notify_ingress(options_.server_id, record.kind, header, now);
    }
  }

  void queue_forwarded_datagram(const ForwardedBatch::Entry& entry, TimePoint now) {
    if (entry.record.datagram.size() > max_channel_datagram_size) return count_drop(DropReason::malformed);
    bundles_.prefetch_lookup(entry.header.bundle_id);
    forwarded_.add_entry(entry);
    if (forwarded_.is_full()) handle_forwarded_batch(now);
  }

  void handle_forwarded_batch(TimePoint now) {
    const std::vector<ForwardedBatch::Entry>& entries = forwarded_.get_entries();
    // No datagram removes a bundle.
    boost::container::static_vector<OwnedBundle*, ForwardedBatch::max_entry_count> bundles;
    for (const ForwardedBatch::Entry& entry : entries) bundles.push_back(bundles_.find_bundle(entry.header.bundle_id));
    run_prefetch_pipeline<OwnedBundle::prefetch_level_count>(
        entries.size(), /*distance=*/2,
        [&](size_t index, int level) {
          const auto& [ingress_id, header, record] = entries[index];
          if (bundles[index] != nullptr)
            bundles[index]->prefetch_for_datagram(header.channel, record.datagram.size(), level);
        },
        [&](size_t index) { handle_forwarded_datagram(bundles[index], entries[index], now); });
    forwarded_.clear();
  }

  void handle_forwarded_datagram(OwnedBundle* bundle, ForwardedBatch::Entry entry, TimePoint now) {
    auto& [ingress_id, header, record] = entry;
    if (bundle == nullptr || !bundle->has_term(header)) return handle_stale_data(ingress_id, header, record, now);
    if (bundle->refuses_datagrams(now)) return count_drop(DropReason::overload);
    if (record.kind != TunnelRecordKind::forward) {
      if (const auto drop_reason = bundle->verify_datagram(header, record.datagram)) return count_drop(*drop_reason);
    }
    if (record.kind == TunnelRecordKind::forward_unadmitted) {
      if (ingress_id != options_.server_id) {
        return transport_.send_record(ingress_id, header.bundle_id,
                                      {TunnelRecordKind::admit, record.path, record.datagram, record.queue_delay_ms});
      }
      record.kind = admit_channel(header, record.path, now);
    }
    if (record.kind == TunnelRecordKind::forward_refused)
      return refuse_channel(*bundle, ingress_id, header, record.path);
    if (const auto drop_reason = bundle->handle_datagram(ingress_id, header, record, now)) {
      return count_drop(*drop_reason);
    }
    bundles_.record_datagram(header.bundle_id);
  }

  [[nodiscard]] bool has_transport_room(const DatagramPath& path, const ChannelHeader& header) const {
    return get_transport(path) != ChannelTransport::tcp ||
           environment_.has_room_for_tcp_channel(header.bundle_id, header.channel);
  }

  TunnelRecordKind admit_channel(const ChannelHeader& header, const DatagramPath& path, TimePoint now) {
    if (has_transport_room(path, header) && ingress_.try_admit_channel(header, path.remote.address, now))
      return TunnelRecordKind::forward;
    ++status_.counters[WorkerCounter::channels_refused];
    return TunnelRecordKind::forward_refused;
  }

  void refuse_channel(const OwnedBundle& bundle, ServerId ingress_id, const ChannelHeader& header,
                      const DatagramPath& path) {
    const Bytes refusal = seal_channel_refusal(header, bundle.get_session_secret());
    const ChannelPath channel = transport_.select_path(ingress_id, path, /*requests_relay=*/true);
    std::ranges::copy(refusal, transport_.append_site_datagram(header.bundle_id, channel, refusal.size()).begin());
  }

  void notify_ingress(ServerId ingress_id, TunnelRecordKind kind, const ChannelHeader& header, TimePoint now) {
    if (ingress_id == options_.server_id) {
      if (kind == TunnelRecordKind::release) return ingress_.release_slot(header, now);
      return environment_.prioritize_bundle(header.bundle_id, now + trunk::call_notice_lifetime);
    }
    std::array<uint8_t, channel_header_size> datagram{};
    ByteWriter writer(datagram);
    write_channel_header(header, writer);
    transport_.send_record(ingress_id, header.bundle_id, {kind, {}, datagram});
  }

  // The control thread finds the current owner, which answers with an announcement.
  void handle_stale_data(ServerId ingress_id, const ChannelHeader& header, const TunnelRecord& record, TimePoint now) {
    count_drop(DropReason::stale_term);
    if (record.datagram.size() < announcement_size) return;
    const uint64_t key = mix_bits(uint64_t{to_underlying(header.bundle_id)} << 32 | uint64_t{header.channel} << 16 |
                                  record.path.remote.port);
    StaleDataEntry& entry = stale_data_filter_[key % stale_data_filter_size];
    if ((entry.key == key && now < entry.next_time) || !control_queue_.has_room_for_stale_data()) return;
    if (!request_limiter_.try_admit_stale_data(record.path.remote, header, now)) return;
    entry = {key, now + stale_data_interval};
    const ByteView start = record.datagram.first(announcement_size);
    control_queue_.post_event(SiteRequestReceived{ingress_id, record.path, Bytes(start.begin(), start.end())});
  }

  void post_status(TimePoint now) {
    // All workers report at the same times, so that the control thread wakes once.
    next_status_time_ = now + status_interval - now.time_since_epoch() % status_interval;
    ingress_.expire_slots(now);
    status_.load = load_meter_.get_load();
    if (bundles_.is_limiting()) status_.load.is_overloaded = true;
    status_.reachable_shards = bundles_.get_reachable_shards();
    status_.unattached_shards = bundles_.get_unattached_shards();
    status_.late_shards = bundles_.get_late_shards();
    status_.unleased_shards = bundles_.get_unleased_shards();
    if (now >= next_silence_check_time_) {
      next_silence_check_time_ = now + silence_check_interval;
      status_.silent_bundle_ids =
          std::make_shared<std::vector<BundleId>>(bundles_.list_silent_bundles(now, max_site_silence));
    }
    status_.buffer_bytes = pool_.get_used_bytes();
    status_.peak_buffer_bytes = pool_.get_peak_bytes();
    status_.channel_count = ingress_.size();
    status_.arrival_loss.sites = ingress_.count_lossy_bundles(now);
    if (worker_index_ == 0) measure_tunnel_loss(now);
    control_queue_.post_event(status_);
  }

  void measure_tunnel_loss(TimePoint now) {
    const uint32_t drop_count = environment_.read_tunnel_drop_count();
    const bool has_dropped = std::exchange(tunnel_drop_count_, drop_count) != drop_count;
    transport_.get_loss_monitor().finish_round(has_dropped || status_.load.is_overloaded || transport_.is_congested(),
                                               now);
    status_.has_tunnel_loss = transport_.get_loss_monitor().has_loss();
    status_.arrival_loss.has_loss_from_only_peer = transport_.get_loss_monitor().has_loss_from_only_peer();
  }

  void count_drop(DropReason reason) { ++status_.drops[reason]; }

  const ServerOptions& options_;
  uint16_t worker_index_;
  WorkerEnvironment environment_;
  ControlQueue control_queue_;
  WorkerStatus status_;
  ThreadLoadMeter load_meter_;
  // The longest queue delay since record_iteration().
  Duration datagram_delay_{};
  TimePoint next_silence_check_time_ = distant_past;
  PacketPool pool_;
  SiteTransport transport_;
  IngressTable ingress_;
  BundleTable bundles_;
  BacklogShedder shedder_;
  RequestLimiter request_limiter_;
  ForwardedBatch forwarded_;
  std::vector<StaleDataEntry> stale_data_filter_;
  TimePoint next_status_time_ = distant_past;
  uint32_t tunnel_drop_count_ = 0;
};

Worker::Worker(const ServerOptions& options, uint16_t worker_index, WorkerEnvironment environment)
    : impl_(std::make_unique<Impl>(options, worker_index, std::move(environment))) {}

Worker::~Worker() = default;

void Worker::handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now, Duration queue_delay) {
  impl_->handle_site_datagram(path, datagram, now, queue_delay);
}

void Worker::prefetch_ingress_state(ByteView datagram) const { impl_->prefetch_ingress_state(datagram); }

void Worker::handle_tunnel_datagram(ByteView datagram, TimePoint now, Duration queue_delay) {
  impl_->handle_tunnel_datagram(datagram, now, queue_delay);
}

void Worker::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  impl_->get_bundles().handle_stream_data(stream_id, data, now);
}

void Worker::handle_stream_closed(StreamId stream_id, TimePoint now) {
  impl_->get_bundles().handle_stream_closed(stream_id, now);
}

void Worker::handle_command(WorkerCommand command, TimePoint now) {
  std::visit([&](const auto& value) { impl_->handle_command(value, now); }, command);
}

void Worker::record_iteration(Duration busy_time, TimePoint now) { impl_->record_iteration(busy_time, now); }

bool Worker::has_backlog() const { return impl_->get_bundles().has_due_bundles(); }

bool Worker::is_holding_writes() const { return impl_->is_holding_writes(); }

TimePoint Worker::poll(TimePoint now) { return impl_->poll(now); }

}  // namespace stackbond
