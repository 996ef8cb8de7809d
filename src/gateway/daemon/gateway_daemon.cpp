#include "gateway/daemon/gateway_daemon.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include "gateway/daemon/core_address_watcher.h"
#include "gateway/daemon/shard_announcer.h"
#include "ledger/etcd/etcd_store.h"
#include "net/group_key_watcher.h"
#include "net/service_notifier.h"
#include "net/tcp_transport.h"

namespace stackbond {
namespace {

constexpr Duration batch_interval = 2ms;
// Each worker of each server has one trunk.
constexpr size_t max_connection_count = 16384;
constexpr size_t max_core_packets_per_iteration = 2048;
constexpr Duration drop_count_interval = 20ms;

// The ports filter by WriteOptions::deadline.
class MonotonicDeadline final : public DeadlineFilter {
 public:
  void set_deadline(TimePoint deadline) override { deadline_ = deadline; }
  [[nodiscard]] bool has_expired() const override { return read_monotonic_clock() >= deadline_; }

 private:
  TimePoint deadline_ = distant_past;
};

class GatewayDaemon {
 public:
  explicit GatewayDaemon(const GatewayConfig& config)
      : routes_(config.announce_device.empty() ? nullptr : std::make_unique<RouteAnnouncer>(config.announce_device)),
        loop_(batch_interval),
        ports_(config.core_port, 1),
        core_port_(ports_.get_port(0)),
        streams_(loop_,
                 {[this](StreamId id, ByteView data) { gateway_.handle_stream_data(id, data, read_monotonic_clock()); },
                  [this](StreamId id) { gateway_.handle_stream_closed(id); }}),
        store_(config.ledger),
        address_watcher_(ports_, store_),
        gateway_(config.options, store_, streams_, core_port_, random_, &filter_) {
    if (routes_) announcer_.emplace(*routes_, store_);
    streams_.start_listening(config.options.trunk_address, max_connection_count);
    loop_.add_descriptor(store_.get_event_descriptor(), [this] { store_.run_callbacks(); });
    loop_.add_reader(core_port_.get_descriptor(), [this] {
      return core_port_.read_packets(max_core_packets_per_iteration,
                                     [this](auto packets) { gateway_.handle_core_packets(packets); });
    });
  }

  void run(int termination_descriptor) {
    const ServiceNotifier service_notifier(loop_);
    loop_.add_descriptor(termination_descriptor, [&] { handle_termination_signal(termination_descriptor); });
    for (TimePoint deadline = poll_and_flush(); !gateway_.is_finished(); deadline = poll_and_flush()) {
      loop_.run_once(deadline);
    }
  }

 private:
  // A second signal ends the drain.
  void handle_termination_signal(int descriptor) {
    signalfd_siginfo signal_information{};
    if (read(descriptor, &signal_information, sizeof signal_information) <= 0) return;
    gateway_.start_shutdown(read_monotonic_clock(),
                            std::exchange(has_termination_signal_, true) ? 0s : Gateway::shutdown_timeout);
  }

  TimePoint poll_and_flush() {
    const TimePoint now = read_monotonic_clock();
    if (now >= next_drop_count_time_) {
      next_drop_count_time_ = now + drop_count_interval;
      core_port_.take_drops([this](const CoreDrops& drops) { gateway_.count_core_drops(drops); });
    }
    const TimePoint deadline = gateway_.poll(now);
    streams_.flush();
    return announcer_ ? std::min(deadline, announcer_->update(gateway_.list_routed_shards(), now)) : deadline;
  }

  // Null without announce_device.
  std::unique_ptr<RouteAnnouncer> routes_;
  std::optional<ShardAnnouncer> announcer_;
  bool has_termination_signal_ = false;
  TimePoint next_drop_count_time_ = distant_past;
  EventLoop loop_;
  SystemRandom random_;
  CorePortSet ports_;
  CoreInterface& core_port_;
  MonotonicDeadline filter_;
  TcpTransport streams_;
  EtcdStore store_;
  CoreAddressWatcher address_watcher_;
  Gateway gateway_;
};

}  // namespace

void run_gateway(const GatewayConfig& config, int termination_descriptor) {
  const GroupKeyWatcher key_watcher(config.group_key_path, config.options.group_key);
  GatewayDaemon daemon(config);
  const auto read_config = [](const ConfigFile& file) { return ReloadedConfig{read_gateway_config(file).monitoring}; };
  const MonitoringService monitoring(config.file.value(),
                                     {config.options.trunk_address, config.options.group_key, {}, read_config});
  spdlog::info("{} (id {}) accepts trunks on {}", config.options.name, to_underlying(config.options.gateway_id),
               config.options.trunk_address.to_string());
  daemon.run(termination_descriptor);
}

}  // namespace stackbond
