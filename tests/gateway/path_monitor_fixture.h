#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>

#include "gateway/path/path_monitor.h"
#include "tests/support/buffered_io.h"
#include "wire/ip_packet.h"

namespace stackbond {

// A PathMonitor that holds one shard, and a core whose routers return each probe after `delay` unless `drops_probe`.
class PathFixture {
 public:
  static constexpr ShardId shard_id{1};
  static constexpr Duration step_duration = 1ms;

  struct Core final : CorePort {
    void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override {
      for (const CorePacket& packet : packets)
        written.emplace_back(options.path_index % router_count, Bytes(packet.packet.begin(), packet.packet.end()));
    }
    [[nodiscard]] uint32_t get_router_count() const override { return router_count; }
    [[nodiscard]] std::optional<IpAddress> find_link_address(uint32_t /*router_index*/, bool is_ipv4) const override {
      return has_link_address ? std::optional(BufferedCorePort::get_link_address(is_ipv4)) : std::nullopt;
    }
    [[nodiscard]] bool lacks_default_route(uint32_t router_index) const override { return router_index == stale_index; }
    [[nodiscard]] bool has_lost_default_route() const override { return is_default_route_lost; }
    [[nodiscard]] bool has_lost_uplink(uint32_t /*router_index*/) const override { return is_uplink_lost; }

    bool is_uplink_lost = false;
    uint32_t router_count = 1;
    bool has_link_address = true;
    std::optional<uint32_t> stale_index;
    bool is_default_route_lost = false;
    std::vector<std::pair<uint32_t, Bytes>> written;
  };

  using ProbeFilter = std::function<bool(uint32_t router_index, const PathProbe& probe)>;

  explicit PathFixture(uint32_t router_count = 2, bool has_link_address = true) {
    core.router_count = router_count;
    core.has_link_address = has_link_address;
    path.emplace(core, random_);
    run_for(1s);
    take_gaps();
  }

  static PoolBlock make_block(const char* ipv4_prefix, const char* ipv6_prefix) {
    return {shard_id, IpPrefix::parse(ipv4_prefix).value(), IpPrefix::parse(ipv6_prefix)};
  }
  static bool is_link_probe(const PathProbe& probe) {
    return probe.destination == BufferedCorePort::get_link_address(probe.destination.is_ipv4());
  }

  // `write_packets` runs before each poll, and `read_verdicts` after it.
  void run_for(Duration duration, const std::function<void()>& write_packets = nullptr,
               const std::function<void()>& read_verdicts = nullptr) {
    for (const TimePoint end_time = now + duration; now < end_time; now += step_duration) {
      for (auto entry = in_flight_.begin(); entry != in_flight_.end() && entry->first <= now;
           entry = in_flight_.erase(entry)) {
        entry->second();
      }
      if (write_packets) write_packets();
      path->set_shard(shard_id, blocks, probing);
      path->poll(now);
      if (read_verdicts) read_verdicts();
      for (const auto& [router_index, packet] : std::exchange(core.written, {})) route_probe(router_index, packet);
    }
  }

  std::vector<ProbeGap> take_gaps() { return path->get_shard_probes(shard_id).take_gaps(); }
  [[nodiscard]] uint32_t get_upstream_router() const { return path->get_path_index() % core.router_count; }
  [[nodiscard]] management::PathStatus get_status(uint32_t router_index, bool is_ipv4 = true) const {
    management::GatewayStatus status;
    path->fill_status(status);
    return status.paths(static_cast<int>(get_path_number(router_index, is_ipv4)));
  }
  [[nodiscard]] management::ShardStatus get_shard_status() const {
    management::ShardStatus status;
    path->fill_status(shard_id, status);
    return status;
  }

  Core core;
  std::optional<PathMonitor> path;
  std::vector<PoolBlock> blocks{make_block("100.64.0.0/24", "2001:db8::/56")};
  ShardProbing probing{.blocks = BlockProbing::held};
  ProbeFilter drops_probe;
  // These reach another gateway, which forwards them.
  ProbeFilter forwards_probe;
  Duration delay = 1ms;
  TimePoint now{1s};

 private:
  void route_probe(uint32_t router_index, const Bytes& packet) {
    const PathProbe probe = parse_path_probe(packet).value();
    if (drops_probe && drops_probe(router_index, probe)) return;
    if (forwards_probe && forwards_probe(router_index, probe)) {
      in_flight_.emplace(now + delay + 40ms, [this, probe] {
        path->handle_forwarded_probe({static_cast<ShardId>(probe.shard_id), probe.token, probe.number});
      });
    } else {
      in_flight_.emplace(now + delay, [this, packet] { path->handle_packet(packet); });
    }
  }

  SeededRandom random_{3};
  std::multimap<TimePoint, std::function<void()>> in_flight_;
};

}  // namespace stackbond
