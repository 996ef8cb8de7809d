#include "lab/simulator/rotation.h"

#include <numeric>

namespace stackbond::lab {
namespace {

constexpr Duration announcement_interval = 20ms;

}  // namespace

Rotation::Rotation(VirtualGroup& group, Publication publication, uint64_t seed, std::function<void()> handle_change)
    : group_(group),
      publication_(publication),
      handle_change_(std::move(handle_change)),
      servers_(group.servers.size()),
      indexes_in_rotation_(group.servers.size()),
      sources_(group.infrastructure.events,
               [seed](LaneIndex lane) { return Sources{RandomStream(seed + mix_bits(lane))}; }) {
  std::iota(indexes_in_rotation_.begin(), indexes_in_rotation_.end(), 0);
}

void Rotation::follow_announcements() {
  if (publication_ == Publication::dns) return;
  EventQueue& events = group_.infrastructure.events;
  events.schedule_after(announcement_interval, [this] { follow_announcements(); });
  for (size_t index = 0; index < servers_.size(); ++index) {
    VirtualServer& server = group_.servers[index];
    const bool is_announcing = server.is_running() && !server.get_thread(0).is_paused();
    const RouteState route = is_announcing ? server.get_route_state() : RouteState::withdrawn;
    if (std::exchange(servers_[index].announced_route, route) == route) continue;
    events.schedule_after(rotation_delay, [this, index, route] {
      servers_[index].route = route;
      update_next_hops();
    });
  }
}

std::optional<size_t> Rotation::find_server(const DatagramPath& path) {
  if (publication_ == Publication::dns) {
    return path.remote.address.to_ipv4() - get_published_address().address.to_ipv4();
  }
  auto& [random, assignments] = sources_.get_current();
  const auto entry = assignments.find(path.local);
  if (entry != assignments.end()) {
    const auto [index, departure_count] = entry->second;
    if (servers_[index].departure_count == departure_count) return index;
  }
  if (indexes_in_rotation_.empty()) return std::nullopt;
  const uint32_t index = indexes_in_rotation_[random.draw_index(indexes_in_rotation_.size())];
  assignments[path.local] = {index, servers_[index].departure_count};
  return index;
}

bool Rotation::is_reachable(size_t server_index) const {
  const FabricModel& fabric = group_.infrastructure.fabric;
  const FabricHost host = get_server_host(server_index);
  return group_.servers[server_index].is_running() && fabric.is_running(host) && fabric.is_connected(host, sites_host);
}

void Rotation::update_availability() {
  for (size_t index = 0; index < servers_.size(); ++index) {
    Server& server = servers_[index];
    const bool is_available = is_reachable(index) && !group_.servers[index].is_draining();
    if (std::exchange(server.is_available, is_available) == is_available) continue;
    group_.infrastructure.events.schedule_after(
        rotation_delay, [this, index, change_count = ++server.change_count] { apply_change(index, change_count); });
  }
}

void Rotation::apply_change(size_t server_index, uint64_t change_count) {
  Server& server = servers_[server_index];
  if (publication_ == Publication::dns) return;
  if (server.change_count != change_count || server.is_in_rotation == server.is_available) return;
  server.is_in_rotation = server.is_available;
  update_next_hops();
  handle_change_();
}

void Rotation::update_next_hops() {
  RouteState best_route = RouteState::backup;
  for (const Server& server : servers_) {
    if (server.is_in_rotation) best_route = std::max(best_route, server.route);
  }
  for (uint32_t index = 0; index < servers_.size(); ++index) {
    Server& server = servers_[index];
    if (!server.is_in_rotation || server.route != best_route) {
      server.departure_count += std::erase(indexes_in_rotation_, index);
    } else if (std::ranges::count(indexes_in_rotation_, index) == 0) {
      indexes_in_rotation_.push_back(index);
    }
  }
}

}  // namespace stackbond::lab
