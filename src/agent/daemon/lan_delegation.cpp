#include "agent/daemon/lan_delegation.h"

#include <net/if.h>
#include <netinet/in.h>

#include "agent/daemon/controller_files.h"
#include "crypto/primitives.h"
#include "net/socket_calls.h"

namespace stackbond {
namespace {

constexpr uint16_t dhcp_server_port = 547;
// Above the default, so that an administrator's route for the same prefix takes precedence.
constexpr uint32_t delegation_route_metric = 4700;

// A DUID-UUID (RFC 6355) that stays the same for the subscriber.
Bytes make_server_duid(const AgentOptions& options) {
  const auto digest = compute_sha256({options.group_public_key, encode_to_bytes(options.bundle_id)});
  Bytes duid{0, 4};
  std::copy_n(digest.begin(), 16, std::back_inserter(duid));
  return duid;
}

}  // namespace

LanDelegation::LanDelegation(const AgentConfig& config, EventLoop& loop, TimePoint now)
    : config_(config),
      loop_(loop),
      record_file_(open_record_file<DelegationRecord>(config.state_path.string() + ".delegation",
                                                      parse_delegation_record, format_delegation_record)),
      delegator_(make_server_duid(config.options), record_file_.get_record(), now),
      interface_index_(if_nametoindex(config.lan_interface.c_str())),
      installed_routes_(list_routes()) {}

TimePoint LanDelegation::poll(DelegatedPrefix site_prefix, TimePoint now) {
  if (now < deadline_ && site_prefix == get_site_prefix()) return deadline_;
  if (site_prefix != get_site_prefix() && site_prefix.length != 0)
    spdlog::info("the site has the prefix {}",
                 make_ipv6_prefix(site_prefix.first_subnet, site_prefix.length).to_string());
  const uint8_t lease_length = config_.lan_interface.empty() ? 0 : config_.lan_delegation_length;
  delegator_.set_prefix(site_prefix, lease_length);
  const unsigned index =
      site_prefix.length != 0 && lease_length != 0 ? if_nametoindex(config_.lan_interface.c_str()) : 0;
  if (std::exchange(interface_index_, index) != index) close_socket();
  if (index != 0 && !socket_) failure_log_.run_step([this] { open_socket(); });
  const TimePoint expiry_time = delegator_.expire_leases(now);
  update_routes();
  return deadline_ = std::min(expiry_time, record_file_.poll(delegator_.get_record(), now));
}

// Without the discard route, packets for the unused subnets would return to the bundle.
std::vector<KernelRoute> LanDelegation::list_routes() const {
  const auto& [site_prefix, leases] = delegator_.get_record();
  if (site_prefix.length == 0) return {};
  const IpPrefix whole = make_ipv6_prefix(site_prefix.first_subnet, site_prefix.length);
  std::vector<KernelRoute> routes{{.table_id = Netlink::main_table_id,
                                   .destination = whole.address,
                                   .prefix_length = whole.length,
                                   .metric = delegation_route_metric,
                                   .is_unreachable = true}};
  for (const PrefixLease& lease : leases) {
    if (interface_index_ == 0) break;
    routes.push_back({Netlink::main_table_id, lease.prefix.address, lease.prefix.length, interface_index_,
                      lease.router_address, delegation_route_metric});
  }
  return routes;
}

void LanDelegation::update_routes() {
  const std::vector<KernelRoute> former_routes = std::exchange(installed_routes_, list_routes());
  for (const KernelRoute& route : former_routes) {
    if (std::ranges::count(installed_routes_, route) == 0)
      failure_log_.run_step([&] { RoutingTables().remove_entry(route); });
  }
  for (const KernelRoute& route : installed_routes_) failure_log_.run_step([&] { RoutingTables().add_entry(route); });
}

// With SO_REUSEADDR, a server that assigns the LAN's addresses gets the same messages.
void LanDelegation::open_socket() {
  const IpAddress all_servers = IpAddress::parse("ff02::1:2").value();
  FileDescriptor descriptor = stackbond::open_socket(all_servers, SOCK_DGRAM);
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1, "SO_REUSEADDR");
  ipv6_mreq membership{.ipv6mr_interface = interface_index_};
  std::ranges::copy(all_servers.bytes, membership.ipv6mr_multiaddr.s6_addr);
  const sockaddr_in6 address{.sin6_family = AF_INET6,
                             .sin6_port = htons(dhcp_server_port),
                             .sin6_addr = membership.ipv6mr_multiaddr,
                             .sin6_scope_id = interface_index_};
  check_system_call(bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "cannot bind UDP port 547 for prefix delegation, which needs CAP_NET_BIND_SERVICE");
  check_system_call(setsockopt(descriptor.get(), IPPROTO_IPV6, IPV6_JOIN_GROUP, &membership, sizeof membership),
                    "cannot join the multicast group of DHCPv6 servers");
  loop_.add_descriptor(socket_.emplace(std::move(descriptor)).get(), [this] { answer_message(); });
}

void LanDelegation::close_socket() {
  if (socket_) loop_.remove_descriptor(socket_->get());
  socket_.reset();
}

void LanDelegation::answer_message() {
  std::array<uint8_t, max_packet_size> buffer{};
  sockaddr_in6 source{};
  socklen_t source_size = sizeof source;
  auto* const source_address = reinterpret_cast<sockaddr*>(&source);
  const ssize_t size = recvfrom(socket_->get(), buffer.data(), buffer.size(), 0, source_address, &source_size);
  if (size < 0) return;
  const std::optional<Bytes> answer = delegator_.handle_message(
      ByteView(buffer).first(size), IpAddress::from_bytes(source.sin6_addr.s6_addr), read_monotonic_clock());
  if (!answer) return;
  if (delegator_.get_record() != record_file_.get_record()) {
    update_routes();
    request_refresh();
  }
  // The client repeats its message if this fails.
  sendto(socket_->get(), answer->data(), answer->size(), 0, source_address, source_size);
}

}  // namespace stackbond
