#include "server/daemon/published_route_announcer.h"

#include "base/host_prefix.h"

namespace stackbond {
namespace {

std::vector<AnnouncedRoute> list_published_routes(const ServerOptions& options) {
  std::vector<AnnouncedRoute> routes;
  for (const SocketAddress& published : options.published_addresses) {
    const AnnouncedRoute route{make_host_prefix(published.address)};
    if (std::ranges::count(routes, route) == 0) routes.push_back(route);
  }
  return routes;
}

}  // namespace

PublishedRouteAnnouncer::PublishedRouteAnnouncer(std::string device_name, const ServerOptions& options)
    : announcer_(std::move(device_name)),
      routes_(list_published_routes(options)),
      thread_([this](const Request& request) { apply_request(request); }) {}

TimePoint PublishedRouteAnnouncer::update(RouteState state, TimePoint now) {
  const bool is_heartbeat_due = now >= next_heartbeat_time_;
  if (is_heartbeat_due) next_heartbeat_time_ = now + RouteAnnouncer::heartbeat_interval;
  if (std::exchange(posted_state_, state) != state || is_heartbeat_due) thread_.post_value({state, now});
  return next_heartbeat_time_;
}

void PublishedRouteAnnouncer::apply_request(const Request& request) {
  const std::vector<AnnouncedRoute> no_routes;
  announcer_.update(request.state == RouteState::preferred ? routes_ : no_routes, request.time,
                    request.state == RouteState::backup ? routes_ : no_routes);
}

}  // namespace stackbond
