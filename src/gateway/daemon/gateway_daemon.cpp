#include "gateway/daemon/gateway_daemon.h"

#include <spdlog/spdlog.h>

#include "gateway/daemon/geneve_port.h"
#include "gateway/daemon/tun_port.h"
#include "ledger/etcd/etcd_store.h"
#include "net/group_key_watcher.h"
#include "net/service_notifier.h"
#include "net/tcp_transport.h"

namespace stackbond {
namespace {

constexpr Duration batch_interval = 1ms;
constexpr CoalescingOptions trunk_coalescing{.write_interval = 250us, .max_delay = 3500us};
// Each worker of each server has one trunk.
constexpr size_t max_connection_count = 16384;
constexpr size_t max_core_packets_per_iteration = 2048;

std::unique_ptr<CoreInterface> open_core_port(const CorePortConfig& config) {
  if (const auto* tun = std::get_if<TunPortConfig>(&config)) return std::make_unique<TunPort>(tun->device);
  const auto& geneve = std::get<GenevePortConfig>(config);
  return std::make_unique<GenevePort>(geneve.local_address, geneve.remote_address);
}

class GatewayDaemon {
 public:
  explicit GatewayDaemon(const GatewayConfig& config)
      : loop_(batch_interval),
        core_port_(open_core_port(config.core_port)),
        streams_(loop_,
                 {[this](StreamId id, ByteView data) { gateway_.handle_stream_data(id, data, read_monotonic_clock()); },
                  [this](StreamId id) { gateway_.handle_stream_closed(id); }},
                 trunk_coalescing),
        store_(config.ledger),
        gateway_(config.options, store_, streams_, *core_port_, random_) {
    streams_.start_listening(config.options.trunk_address, max_connection_count);
    loop_.add_descriptor(store_.get_event_descriptor(), [this] { store_.run_callbacks(); });
    loop_.add_reader(core_port_->get_descriptor(), [this] {
      return core_port_->read_packets(max_core_packets_per_iteration,
                                      [this](ByteView packet) { gateway_.handle_core_packet(packet); });
    });
  }

  void run(int termination_descriptor) {
    const ServiceNotifier service_notifier(loop_);
    bool is_running = true;
    loop_.add_descriptor(termination_descriptor, [&] { is_running = false; });
    while (is_running) {
      const TimePoint now = read_monotonic_clock();
      const TimePoint deadline = gateway_.poll(now);
      loop_.run_once(std::min(deadline, streams_.flush_coalesced(now)));
    }
  }

 private:
  EventLoop loop_;
  SystemRandom random_;
  std::unique_ptr<CoreInterface> core_port_;
  TcpTransport streams_;
  EtcdStore store_;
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
