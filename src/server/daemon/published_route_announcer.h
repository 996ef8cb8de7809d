#pragma once

#include "net/route_announcer.h"
#include "net/update_thread.h"
#include "server/control_plane.h"

namespace stackbond {

// Announces the published addresses. A route change waits for the kernel's RTNL lock, which any change of any interface
// holds. The peers would evict a server whose control thread waited with it, so the changes have their own thread.
class PublishedRouteAnnouncer {
 public:
  // See the constructor of RouteAnnouncer.
  PublishedRouteAnnouncer(std::string device_name, const ServerOptions& options);

  // Returns the deadline of the next call. Without these calls the watchdog withdraws the routes. Throws the
  // std::system_error of an earlier update.
  TimePoint update(RouteState state, TimePoint now);

 private:
  struct Request {
    RouteState state;
    TimePoint time;
  };

  void apply_request(const Request& request);

  // Only `thread_` uses these two.
  RouteAnnouncer announcer_;
  std::vector<AnnouncedRoute> routes_;
  std::optional<RouteState> posted_state_;
  TimePoint next_heartbeat_time_ = distant_past;
  UpdateThread<Request> thread_;
};

}  // namespace stackbond
