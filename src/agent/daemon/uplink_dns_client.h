#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <vector>

#include "agent/daemon/dns_message.h"
#include "agent/daemon/uplink_state.h"
#include "net/event_loop.h"
#include "net/udp_socket.h"

namespace stackbond {

// The last two list the upstream servers of the local resolvers of systemd and OpenWrt.
inline const std::vector<std::filesystem::path> system_resolver_paths{
    "/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/tmp/resolv.conf.d/resolv.conf.auto"};

// Returns the name servers of the resolv.conf files `paths`, without those on the loopback interface.
std::set<IpAddress> read_name_servers(const std::vector<std::filesystem::path>& paths);

// Sends DNS queries from sockets that are bound to an uplink. The system's resolver follows the main routing table,
// which keeps using an uplink whose line has failed behind its modem.
class UplinkDnsClient {
 public:
  using AnswerHandler = std::function<void(const std::vector<IpAddress>&)>;

  // `handle_answer` is called from `loop` for each response that has addresses.
  UplinkDnsClient(EventLoop& loop, AnswerHandler handle_answer)
      : loop_(loop), handle_answer_(std::move(handle_answer)) {}
  UplinkDnsClient(const UplinkDnsClient&) = delete;
  UplinkDnsClient& operator=(const UplinkDnsClient&) = delete;
  ~UplinkDnsClient() { cancel_queries(); }

  // Asks each of `name_servers` to which `uplink` has a route for the A and AAAA records of `name`.
  void send_queries(std::string_view name, const UplinkConfig& uplink, const std::set<IpAddress>& name_servers);
  void cancel_queries();

 private:
  void query_server(std::string_view name, UdpSocket socket);
  void read_response(int descriptor, const std::vector<Bytes>& queries) const;

  EventLoop& loop_;
  AnswerHandler handle_answer_;
  std::vector<UdpSocket> sockets_;
};

}  // namespace stackbond
