#include "agent/daemon/uplink_dns_client.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <fstream>
#include <sstream>

#include "crypto/keys.h"

namespace stackbond {

std::set<IpAddress> read_name_servers(const std::vector<std::filesystem::path>& paths) {
  // Each takes one socket per uplink.
  constexpr size_t max_name_server_count = 16;
  std::set<IpAddress> name_servers;
  for (const std::filesystem::path& path : paths) {
    if (std::error_code error; !std::filesystem::is_regular_file(path, error)) continue;
    std::ifstream file(path);
    for (std::string line; name_servers.size() < max_name_server_count && std::getline(file, line);) {
      std::string keyword;
      std::string value;
      std::istringstream(line) >> keyword >> value;
      // The interface of the socket replaces the zone of a link-local address.
      const auto address = IpAddress::parse(value.substr(0, value.find('%')));
      if (keyword == "nameserver" && address && !address->is_loopback()) name_servers.insert(*address);
    }
  }
  return name_servers;
}

void UplinkDnsClient::send_queries(std::string_view name, const UplinkConfig& uplink,
                                   const std::set<IpAddress>& name_servers) {
  constexpr uint16_t dns_port = 53;
  const UplinkState state = read_uplink_state(uplink);
  for (const IpAddress& address : name_servers) {
    if (std::ranges::count(state.addresses, address.is_ipv4(), &IpAddress::is_ipv4) == 0) continue;
    const SocketAddress server{address, dns_port};
    try {
      query_server(name,
                   connect_udp_socket(select_source_address(uplink, state, server), state.interface_index, server));
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot query the name server {}: {}", address.to_string(), error.what());
    }
  }
}

void UplinkDnsClient::query_server(std::string_view name, UdpSocket socket) {
  const int descriptor = socket.get_descriptor();
  std::vector<Bytes> queries;
  for (const DnsRecordType type : {DnsRecordType::a, DnsRecordType::aaaa}) {
    const auto query = make_dns_query(static_cast<uint16_t>(SystemRandom().generate_uint64()), name, type);
    if (!query) return;
    check_system_call(send(descriptor, query->data(), query->size(), 0), "send");
    queries.push_back(*query);
  }
  loop_.add_descriptor(descriptor, [this, descriptor, queries] { read_response(descriptor, queries); });
  sockets_.push_back(std::move(socket));
}

void UplinkDnsClient::read_response(int descriptor, const std::vector<Bytes>& queries) const {
  std::array<uint8_t, 4096> buffer{};
  const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
  if (size <= 0) return;
  for (const Bytes& query : queries) {
    const auto addresses = parse_dns_response(query, ByteView(buffer).first(static_cast<size_t>(size)));
    if (!addresses.empty()) handle_answer_(addresses);
  }
}

void UplinkDnsClient::cancel_queries() {
  for (const UdpSocket& socket : sockets_) loop_.remove_descriptor(socket.get_descriptor());
  sockets_.clear();
}

}  // namespace stackbond
