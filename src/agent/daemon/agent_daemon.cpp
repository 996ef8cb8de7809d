#include "agent/daemon/agent_daemon.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include "agent/daemon/agent_status.h"
#include "agent/daemon/delivery_pacer.h"
#include "agent/daemon/interface_counter_reader.h"
#include "agent/daemon/lan_delegation.h"
#include "agent/daemon/persistent_controller.h"
#include "agent/daemon/policy_routing.h"
#include "agent/daemon/server_resolver.h"
#include "agent/daemon/site_routing.h"
#include "agent/daemon/status_socket.h"
#include "agent/daemon/tcp_coalescer.h"
#include "agent/daemon/uncounted_packets_file.h"
#include "agent/daemon/uplink.h"
#include "base/timing.h"
#include "net/service_notifier.h"
#include "net/signals.h"
#include "wire/handshake.h"

namespace stackbond {
namespace {

constexpr size_t packet_pool_size = size_t{48} << 20;
constexpr size_t max_packets_per_iteration = 128;
constexpr Duration agent_batch_interval = 1ms;
// The kernel delays carrier notifications by up to a second, so an unavailable uplink is also polled.
constexpr Duration uplink_retry_interval = 250ms;
// Covers the replacement of an owner, and the delivery of its backlog.
constexpr Duration shutdown_timeout = 4s;
constexpr Duration channel_report_interval = 250ms;

class AgentDaemon final : private AgentListener, private SiteHost {
 public:
  explicit AgentDaemon(const AgentConfig& config)
      : controller_(config, read_monotonic_clock()),
        site_interface_(config.device, config_.routes),
        site_routing_(config_, site_interface_, read_monotonic_clock()),
        resolver_(config.server, config_.uplinks, loop_, [this] { refresh_uplinks(); }),
        pool_(packet_pool_size),
        agent_(config_.options, pool_, *this, random_),
        status_socket_(loop_, config.device, [this] { return format_status(); }) {
    for (ChannelIndex channel = 0; channel < config_.uplinks.size(); ++channel)
      agent_.set_channel_available(channel, false, read_monotonic_clock());
    controller_.get_controller().set_delegated_prefix(lan_delegation_.get_site_prefix());
    configure_uplinks();
    resolver_.set_working_address_source([this] { return list_working_server_addresses(); });
    loop_.add_reader(site_interface_.get_device().get_descriptor(),
                     [this] { return read_site_packets(max_packets_per_iteration); });
    loop_.add_descriptor(interface_monitor_.get_descriptor(), [this] {
      interface_monitor_.discard_notifications();
      site_routing_.restore_configuration();
      lan_delegation_.request_refresh();
      refresh_uplinks();
    });
    loop_.add_descriptor(reload_signal_.get(), [this] { reload_private_key(); });
    if (config.has_policy_routing) {
      policy_routing_.emplace(config_, site_interface_.get_device().get_interface_index());
      loop_.add_descriptor(policy_routing_->get_descriptor(), [this] { policy_routing_->refresh_tables(); });
    }
  }

  void run(int termination_descriptor) {
    const ServiceNotifier service_notifier(loop_);
    agent_.set_uncounted_packets(take_uncounted_packets(config_.state_path, config_.options.bundle_id));
    bool is_running = true;
    loop_.add_descriptor(termination_descriptor, [&] { is_running = false; });
    while (is_running) loop_.run_once(poll_and_flush());
    is_stopping_ = true;
    loop_.remove_descriptor(termination_descriptor);
    settle_upstream_packets();
    flush_delivered_packets();
    site_routing_.handle_stop();
    drain_device_queue();
    UncountedPackets packets = agent_.finish_counting();
    packets.drop_count += shutdown_drop_count_;
    save_uncounted_packets(config_.state_path, config_.options.bundle_id, packets);
  }

 private:
  void configure_uplinks() {
    const UplinkEnvironment environment{
        loop_,
        receiver_,
        random_,
        resolver_.get_address_lists(),
        std::bind_front(&AgentDaemon::handle_datagram, this),
        config_.options.bundle_id,
        std::bind_front(&Agent::set_channel_transport, &agent_),
        [this](ChannelIndex index) { return agent_.get_channel_status(index).state == ChannelState::stalled; }};
    while (uplinks_.size() < config_.uplinks.size())
      uplinks_.emplace_back(static_cast<ChannelIndex>(uplinks_.size()), UplinkConfig(), environment);
    for (size_t index = 0; index < uplinks_.size(); ++index) {
      uplinks_[index].set_config(index < config_.uplinks.size() ? config_.uplinks[index]
                                                                : UplinkConfig{.closure = ChannelFailure::disabled});
    }
  }

  bool handle_datagram(ChannelIndex channel, ByteView datagram, TimePoint now) {
    return !controller_.get_controller().try_count_speed_datagram(agent_, datagram, now) &&
           agent_.handle_datagram(channel, datagram, now);
  }

  // The prefix of an earlier session, or of a refused subscriber, may have become another subscriber's.
  TimePoint poll_lan_delegation(TimePoint now) {
    const DelegatedPrefix prefix = controller_.get_controller().get_delegated_prefix();
    return lan_delegation_.poll(prefix.first_subnet == site_routing_.get_lan_prefix() ? prefix : DelegatedPrefix(),
                                now);
  }

  void settle_upstream_packets() {
    const TimePoint end_time = read_monotonic_clock() + shutdown_timeout;
    for (TimePoint deadline = poll_and_flush(); !agent_.is_settled(); deadline = poll_and_flush()) {
      if (read_monotonic_clock() >= end_time) {
        return spdlog::warn(
            "upstream packets are lost, because no server acknowledged them within {} s of the stop signal",
            to_seconds(shutdown_timeout));
      }
      loop_.run_once(std::min(deadline, end_time));
    }
  }

  // Removing the routes ends the input. The read is bounded, because an administrator's own routes may remain.
  void drain_device_queue() {
    site_interface_.remove_addresses();
    read_site_packets(SiteInterface::device_queue_length);
  }

  std::string format_status() {
    report_channels(read_monotonic_clock());
    session_status_.addresses = site_interface_.get_addresses();
    session_status_.lan_route = site_routing_.get_lan_route();
    session_status_.outage_record = site_routing_.get_outage_record();
    return format_agent_status(controller_.get_controller(), agent_, session_status_, uplinks_);
  }

  void report_channels(TimePoint now) {
    channel_report_ = assess_channels(config_, agent_, uplinks_, now, session_status_);
    next_report_time_ = now + channel_report_interval;
  }

  void reload_private_key() {
    signalfd_siginfo signal_info{};
    if (read(reload_signal_.get(), &signal_info, sizeof signal_info) <= 0) return;
    try {
      const KeyPair keys = KeyPair::from_private_key(read_key_file(config_.private_key_path));
      agent_.change_keys(keys);
      controller_.set_public_key(keys.public_key);
      spdlog::info("read the private key again: public_key={}", encode_key(keys.public_key));
    } catch (const std::runtime_error& error) {
      spdlog::error("the previous private key stays in use: {}", error.what());
    }
  }

  bool read_site_packets(size_t max_count) {
    const TimePoint now = read_monotonic_clock();
    return site_interface_.get_device().read_packets(max_count, [&](ByteView packet) {
      if (packet.empty()) return;
      if (is_stopping_) {
        ++shutdown_drop_count_;
      } else {
        agent_.enqueue_packet(packet, now);
      }
    });
  }

  [[nodiscard]] std::vector<SocketAddress> list_working_server_addresses() const {
    std::vector<SocketAddress> addresses;
    for (const Uplink& uplink : uplinks_) {
      if (const auto address = uplink.get_working_server_address()) addresses.push_back(*address);
    }
    return addresses;
  }

  void refresh_uplinks() {
    const TimePoint now = read_monotonic_clock();
    next_refresh_time_ = no_deadline;
    for (size_t index = 0; index < uplinks_.size(); ++index) {
      const auto channel = static_cast<ChannelIndex>(index);
      Uplink& uplink = uplinks_[index];
      if (uplink.refresh_state()) {
        // A replaced socket is a new path, which must not inherit the backoff of the old one.
        agent_.set_channel_available(channel, false, now);
        agent_.set_channel_available(channel, uplink.is_available(), now);
      }
      const bool is_enabled = index < config_.uplinks.size() && config_.uplinks[index].is_enabled();
      if (is_enabled && !uplink.is_available()) next_refresh_time_ = now + uplink_retry_interval;
    }
  }

  // A term may continue after a stall, so no other event clears the stall's refusal. An owner repeats no_gateway while
  // its stall lasts.
  void clear_ended_refusal() {
    const OwnerContact contact = agent_.get_owner_contact();
    if (!session_status_.refusal || contact.last_receive_time < last_refusal_time_ + timing::stall_timeout) return;
    if (session_status_.refusal != RefusalReason::no_gateway && !(is_resumption_refusal_ && contact.is_working)) return;
    session_status_.refusal.reset();
    logged_refusal_.reset();
  }

  TimePoint poll_and_flush() {
    if (std::exchange(has_ended_session_, false)) site_routing_.set_addresses(std::nullopt, read_monotonic_clock());
    const TimePoint controller_deadline = controller_.poll(agent_, *this, read_monotonic_clock());
    if (read_monotonic_clock() >= next_refresh_time_) refresh_uplinks();
    const TimePoint now = read_monotonic_clock();
    // The keepalives wake the loop often enough for this.
    if (now >= next_report_time_) report_channels(now);
    clear_ended_refusal();
    TimePoint deadline = std::min({agent_.poll(now), resolver_.poll(now), next_refresh_time_, controller_deadline});
    deadline = std::min({deadline, pacer_.poll(now), site_routing_.poll(agent_.get_owner_contact(), now)});
    deadline = std::min({deadline, poll_lan_delegation(now),
                         controller_.get_controller().send_speed_datagrams(agent_, term_header_, *this, now)});
    if (policy_routing_) {
      policy_routing_->set_fallback_enabled(site_routing_.get_lan_route() == LanRoute::uplink);
      deadline = std::min(deadline, policy_routing_->poll(now));
    }
    coalescer_.flush();
    for (Uplink& uplink : uplinks_) deadline = std::min(deadline, uplink.flush(now));
    return deadline;
  }

  MutableByteView append_datagram(ChannelIndex channel, size_t size) override {
    return uplinks_[channel].append_datagram(size);
  }

  void deliver_packet(SequenceNumber /*sequence*/, ByteView packet) override {
    ++session_status_.delivered_packet_count;
    const TimePoint now = read_monotonic_clock();
    site_routing_.prepare_delivery(agent_.get_owner_contact(), now);
    pacer_.add_packet(packet, now);
  }

  // These packets count as delivered, so the kernel must get them while the device has its addresses.
  void flush_delivered_packets() {
    pacer_.flush_backlog();
    coalescer_.flush();
  }

  void skip_packets(SequenceRange range, LossReason reason) override {
    session_status_.lost_packet_count += range.size();
    spdlog::debug("skipped {} downstream packets: {}", range.size(), get_name(reason));
  }

  void request_new_port(ChannelIndex channel) override { uplinks_[channel].change_port(); }
  void restore_previous_port(ChannelIndex channel) override { uplinks_[channel].restore_previous_port(); }

  [[nodiscard]] ByteView get_channel_report() const override { return channel_report_; }

  void handle_settings(ByteView document) override { controller_.get_controller().handle_settings(document); }

  void apply_config(const AgentConfig& /*config*/) override {
    site_interface_.set_routes(config_.routes);
    site_routing_.restore_configuration();
    lan_delegation_.request_refresh();
    if (policy_routing_) policy_routing_->refresh_tables();
    resolver_.set_uplinks(config_.uplinks);
    configure_uplinks();
    refresh_uplinks();
    next_report_time_ = distant_past;
  }

  std::optional<InterfaceCounter> read_interface_counter(const std::string& interface) override {
    return counter_reader_.read_counter(interface);
  }

  WallSeconds read_wall_clock() override {
    return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  }

  void handle_session_started(const SubscriberAddresses& addresses) override {
    spdlog::info("a session has started");
    has_ended_session_ = false;
    logged_refusal_.reset();
    site_routing_.set_addresses(addresses, read_monotonic_clock());
  }

  void handle_session_ended() override {
    spdlog::warn("the session has ended");
    flush_delivered_packets();
    has_ended_session_ = true;
  }

  void handle_lease_expired() override {
    spdlog::warn("no server has answered for {} s; the site gives up its addresses",
                 to_seconds(address_lease_duration));
    flush_delivered_packets();
    site_routing_.set_addresses(std::nullopt, read_monotonic_clock());
  }

  void handle_lease_renewed(const SubscriberAddresses& addresses) override {
    site_routing_.set_addresses(addresses, read_monotonic_clock());
  }

  void handle_term_started(Term term, ServerId owner) override {
    session_status_.owner_id = owner;
    term_header_ = {.owner = owner,
                    .bundle_id = config_.options.bundle_id,
                    .epoch = term.epoch,
                    .claim_tag = static_cast<uint8_t>(term.claim_index)};
    session_status_.refusal.reset();
    logged_refusal_.reset();
    spdlog::info("server {} owns the bundle in epoch {}", to_underlying(owner), to_underlying(term.epoch));
  }

  void handle_join_accepted(ChannelIndex channel) override {
    session_status_.refusal.reset();
    session_status_.channel_refusals.at(channel).reset();
    spdlog::info("channel {} has joined", channel);
  }

  void handle_join_refused(ChannelIndex channel, RefusalReason reason, Duration retry_delay) override {
    session_status_.refusal = session_status_.channel_refusals.at(channel) = reason;
    is_resumption_refusal_ = false;
    last_refusal_time_ = read_monotonic_clock();
    site_routing_.handle_refusal(reason, last_refusal_time_);
    const bool is_repeated = std::exchange(logged_refusal_, reason) == reason;
    spdlog::log(is_repeated ? spdlog::level::debug : spdlog::level::warn,
                "channel {} was refused: {}; the next attempt is in {:.0f} ms", channel, get_name(reason),
                to_milliseconds(retry_delay));
  }

  void handle_keys_accepted() override {
    session_status_.refusal.reset();
    logged_refusal_.reset();
    spdlog::info("the group has accepted the new key");
  }

  void handle_resumption_refused(RefusalReason reason) override {
    session_status_.refusal = reason;
    is_resumption_refusal_ = true;
    last_refusal_time_ = read_monotonic_clock();
    site_routing_.handle_refusal(reason, last_refusal_time_);
    if (std::exchange(logged_refusal_, reason) != reason)
      spdlog::warn("the bundle has no service, and its request for another owner was refused: {}", get_name(reason));
  }

  PersistentController controller_;
  // It changes in controller_.poll().
  const AgentConfig& config_ = controller_.get_controller().get_config();
  EventLoop loop_{agent_batch_interval, unbatched_iteration_count};
  UdpReceiver receiver_;
  SystemRandom random_;
  SiteInterface site_interface_;
  SiteRouting site_routing_;
  LanDelegation lan_delegation_{config_, loop_, read_monotonic_clock()};
  TcpCoalescer coalescer_{std::bind_front(&TunDevice::write_packet, &site_interface_.get_device())};
  std::optional<PolicyRouting> policy_routing_;
  InterfaceMonitor interface_monitor_{InterfaceMonitor::Scope::with_routes};
  InterfaceCounterReader counter_reader_;
  ServerResolver resolver_;
  // The loop's handlers refer to the elements, so the uplink of a removed channel stays, and is disabled.
  std::deque<Uplink> uplinks_;
  TimePoint next_refresh_time_ = distant_past;
  Bytes channel_report_;
  TimePoint next_report_time_ = distant_past;
  std::optional<RefusalReason> logged_refusal_;
  TimePoint last_refusal_time_;
  // The latest refusal concerned the bundle, and not only one channel's join.
  bool is_resumption_refusal_ = false;
  // The next poll removes the addresses, unless another session has started. Their removal deletes the kernel's
  // translations of the LAN's connections.
  bool has_ended_session_ = false;
  bool is_stopping_ = false;
  // The packets read after the stop signal. The next agent reports them as queue drops.
  uint64_t shutdown_drop_count_ = 0;
  PacketPool pool_;
  DeliveryPacer pacer_{pool_, std::bind_front(&TcpCoalescer::add_packet, &coalescer_)};
  Agent agent_;
  SessionStatus session_status_;
  ChannelHeader term_header_;
  StatusSocket status_socket_;
  FileDescriptor reload_signal_ = open_reload_signal();
};

}  // namespace

void run_agent(const AgentConfig& config, int termination_descriptor) {
  AgentDaemon(config).run(termination_descriptor);
}

}  // namespace stackbond
