#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/simulator/virtual_group.h"

namespace stackbond::lab {

// The router in front of the published address. It assigns each new source to a random server in rotation, and
// reassigns it only when that server leaves the rotation.
class Rotation {
 public:
  // Every server starts in rotation. `handle_change` is called after one has entered or left it.
  Rotation(VirtualGroup& group, Publication publication, uint64_t seed, std::function<void()> handle_change);

  // `path` is the site's view. Returns the index of a server, or nothing if the rotation is empty.
  std::optional<size_t> find_server(const DatagramPath& path);
  // False while a fault or the operator keeps the server out of the rotation. It may also withdraw its route itself.
  [[nodiscard]] bool is_in_rotation(size_t server_index) const { return servers_[server_index].is_in_rotation; }
  // Call it once, when every server is ready. From then on, a server that withdraws its route leaves the rotation.
  void follow_announcements();
  // Call it after any change to the servers or the fabric.
  void update_availability();

 private:
  struct Server {
    bool is_available = true;
    bool is_in_rotation = true;
    // Identifies the latest change of is_available.
    uint64_t change_count = 0;
    uint32_t departure_count = 0;
    // What the server announces, and what the router has learned of that.
    RouteState announced_route = RouteState::preferred;
    RouteState route = RouteState::preferred;
  };

  struct Assignment {
    uint32_t server_index = 0;
    uint32_t departure_count = 0;
  };

  struct Sources {
    RandomStream random;
    absl::flat_hash_map<SocketAddress, Assignment> assignments;
  };

  [[nodiscard]] bool is_reachable(size_t server_index) const;
  void update_next_hops();
  void apply_change(size_t server_index, uint64_t change_count);

  VirtualGroup& group_;
  Publication publication_;
  std::function<void()> handle_change_;
  std::vector<Server> servers_;
  std::vector<uint32_t> indexes_in_rotation_;
  PerLane<Sources> sources_;
};

}  // namespace stackbond::lab
