#include "lab/run/datagram_flood.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>

#include <fstream>
#include <future>

#include "base/internet_checksum.h"
#include "net/socket_calls.h"
#include "wire/handshake.h"

namespace stackbond::lab {
namespace {

constexpr size_t ip_header_size = 20;
constexpr size_t header_size = ip_header_size + 8;
constexpr size_t batch_size = 32;
constexpr size_t max_recorded_count = 50'000;
// A sending thread also runs the kernel's receive path of the server.
constexpr uint32_t max_rate_per_sender = 100'000;
// No site listens on it.
constexpr uint16_t spoofed_port = 9;

struct Datagram {
  DatagramPath path;
  Bytes payload;
};

// A socket for the IPv4 packets of a lab host's fabric interface.
struct PacketSocket {
  PacketSocket(const NetworkNamespace& network_namespace, bool receives) {
    network_namespace.run_inside([&] {
      descriptor = FileDescriptor(check_system_call(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
      address.sll_ifindex = static_cast<int>(if_nametoindex("eth0"));
    });
    address.sll_protocol = receives ? htons(ETH_P_IP) : 0;
    socklen_t size = sizeof address;
    check_system_call(bind(descriptor.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
    check_system_call(getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
    set_buffer_sizes(descriptor.get(), 8 << 20);
  }

  FileDescriptor descriptor;
  // Includes the interface's MAC address.
  sockaddr_ll address{.sll_family = AF_PACKET};
};

// Makes eight kinds of bad datagram in turn.
class Forger {
 public:
  explicit Forger(const Key& group_public_key) : group_public_key_(group_public_key) {}

  void set_seed(uint64_t seed) { random_ = SeededRandom(seed); }

  void record_packet(ByteView packet) {
    if (packet.size() < header_size || packet[0] != 0x45 || packet[9] != IPPROTO_UDP) return;
    const auto read_address = [&](size_t address_offset, size_t port_offset) {
      return SocketAddress{IpAddress::from_bytes(packet.subspan(address_offset, 4)),
                           boost::endian::load_big_u16(&packet[port_offset])};
    };
    const DatagramPath path{read_address(16, 22), read_address(12, 20)};
    const ByteView payload = packet.subspan(header_size);
    const auto parsed = parse_channel_header(payload);
    const auto* header = std::get_if<ChannelHeader>(&parsed);
    if (path.local.port != published_port || header == nullptr) return;
    std::vector<Datagram>& recorded = header->type == DatagramType::join_request ? joins_ : data_;
    if (recorded.size() == max_recorded_count) recorded.clear();
    recorded.push_back({path, Bytes(payload.begin(), payload.end())});
  }

  [[nodiscard]] size_t get_join_count() const { return joins_.size(); }
  [[nodiscard]] bool has_samples() const { return !joins_.empty() && !data_.empty(); }

  Datagram make_datagram(uint64_t index) {
    enum Kind { replayed_join, replayed_data, random_bytes, forged_data, stale_data, bad_mac, valid_mac, confirmation };
    const auto kind = static_cast<Kind>(index % 8);
    const std::vector<Datagram>& samples = kind == replayed_join ? joins_ : data_;
    Datagram datagram = samples[random_.generate_uint64() % samples.size()];
    // Half keep the source of the site that sent the original.
    if (index / 8 % 2 == 0) {
      const auto offset = static_cast<uint32_t>(random_.generate_uint64() % channel_address_count);
      datagram.path.remote = {IpAddress::from_ipv4(channel_address_base + offset), spoofed_port};
    }
    Bytes& payload = datagram.payload;
    ChannelHeader header = std::get<ChannelHeader>(parse_channel_header(payload));
    switch (kind) {
      case replayed_join:
      case replayed_data:
        break;
      case random_bytes:
        random_.fill_bytes(payload);
        break;
      case stale_data:
        header.epoch = static_cast<Epoch>(random_.generate_uint64());
        [[fallthrough]];
      case forged_data:
        header.datagram_number = static_cast<uint32_t>(random_.generate_uint64());
        payload = make_random_body(header, DatagramType::data, payload.size());
        break;
      case bad_mac:
        payload = make_random_body(header, DatagramType::join_request, join_request_size);
        break;
      case valid_mac:
        payload = make_random_body(header, DatagramType::join_request, join_request_size);
        payload = make_join_request(header.bundle_id, header.channel, get_noise_message(payload), group_public_key_);
        break;
      case confirmation:
        payload = make_random_body(header, DatagramType::confirmation, announcement_size);
    }
    return datagram;
  }

 private:
  Bytes make_random_body(ChannelHeader header, DatagramType type, size_t size) {
    Bytes body(size - channel_header_size);
    random_.fill_bytes(body);
    header.type = type;
    return stackbond::make_datagram(header, body);
  }

  SeededRandom random_{0};
  Key group_public_key_;
  std::vector<Datagram> joins_;
  std::vector<Datagram> data_;
};

// The UDP checksum is 0, which means none.
void write_packet(const Datagram& datagram, Bytes& packet) {
  packet.assign(header_size + datagram.payload.size(), 0);
  ByteWriter writer(packet);
  writer.write<uint16_t>(0x4500);
  writer.write(static_cast<uint16_t>(packet.size()));
  writer.write<uint64_t>(uint64_t{64} << 24 | IPPROTO_UDP << 16);
  writer.write(datagram.path.remote.address.to_ipv4());
  writer.write(datagram.path.local.address.to_ipv4());
  boost::endian::store_big_u16(&packet[10], complement_sum(sum_words(writer.get_written())));
  writer.write(datagram.path.remote.port);
  writer.write(datagram.path.local.port);
  writer.write(static_cast<uint32_t>((packet.size() - ip_header_size) << 16));
  writer.write_bytes(datagram.payload);
}

// Returns the server's link-layer address.
sockaddr_ll record_until(TimePoint end_time, const std::stop_token& stop_token, const NetworkNamespace& server,
                         Forger& forger) {
  const PacketSocket socket(server, /*receives=*/true);
  Bytes buffer(1 << 16);
  while (read_monotonic_clock() < end_time && !stop_token.stop_requested()) {
    const ssize_t size = recv(socket.descriptor.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size > 0) {
      forger.record_packet(ByteView(buffer).first(size));
    } else {
      std::this_thread::sleep_for(5ms);
    }
  }
  return socket.address;
}

// Returns the number of datagrams sent.
uint64_t send_flood(const Flood& flood, TimePoint start_time, const std::stop_token& stop_token, Forger forger,
                    const PacketSocket& socket, sockaddr_ll destination) {
  destination.sll_ifindex = socket.address.sll_ifindex;
  std::array<Bytes, batch_size> packets;
  std::array<iovec, batch_size> vectors{};
  std::array<mmsghdr, batch_size> messages{};
  uint64_t sent_count = 0;
  while (read_monotonic_clock() < start_time + flood.duration && !stop_token.stop_requested()) {
    for (size_t index = 0; index < batch_size; ++index) {
      write_packet(forger.make_datagram(sent_count + index), packets[index]);
      vectors[index] = {packets[index].data(), packets[index].size()};
      messages[index].msg_hdr = {&destination, sizeof destination, &vectors[index], 1};
    }
    sent_count += std::max(0, sendmmsg(socket.descriptor.get(), messages.data(), batch_size, 0));
    std::this_thread::sleep_until(start_time + Duration(sent_count * 1'000'000 / flood.datagrams_per_second));
  }
  return sent_count;
}

}  // namespace

DatagramFlood::DatagramFlood(const Scenario& scenario, const Deployment& deployment, TimePoint origin)
    : scenario_(scenario), deployment_(deployment), origin_(origin) {
  if (!scenario.flood) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    try {
      run_flood(stop_token);
    } catch (const std::runtime_error& error) {
      failure_ = error.what();
    }
  });
}

void DatagramFlood::run_flood(const std::stop_token& stop_token) {
  const Flood& flood = *scenario_.flood;
  const TimePoint start_time = origin_ + flood.start;
  Forger forger(deployment_.get_group_public_key());
  const sockaddr_ll destination =
      record_until(start_time, stop_token, deployment_.get_namespace(get_server_host(flood.server_index)), forger);
  if (!forger.has_samples()) throw std::runtime_error("no join or no data reached the server before flood.at_s");
  recorded_join_count_ = forger.get_join_count();
  const NetworkNamespace& sites = deployment_.get_namespace(sites_host);
  // Without it the server's thread would also run this machine's ICMP answers to its replies.
  FileDescriptor reply_socket;
  sites.run_inside([&] { reply_socket = open_socket(IpAddress::from_ipv4(0), SOCK_DGRAM); });
  bind_socket(reply_socket.get(), {IpAddress::from_ipv4(0), spoofed_port});

  const uint32_t sender_count = (flood.datagrams_per_second - 1) / max_rate_per_sender + 1;
  Flood share = flood;
  share.datagrams_per_second /= sender_count;
  std::vector<std::future<uint64_t>> sent_counts;
  for (uint32_t index = 0; index < sender_count; ++index) {
    forger.set_seed(scenario_.seed + index);
    sent_counts.push_back(std::async(std::launch::async, send_flood, share, start_time, stop_token, forger,
                                     PacketSocket(sites, /*receives=*/false), destination));
  }
  for (Duration time = 0s; time < flood.duration && !stop_token.stop_requested(); time += 1s) {
    std::this_thread::sleep_until(start_time + time);
    resident_bytes_.push_back(read_resident_bytes());
  }
  for (std::future<uint64_t>& count : sent_counts) sent_count_ += count.get();
}

size_t DatagramFlood::read_resident_bytes() const {
  const pid_t process_id = deployment_.get_process_id(get_server_host(scenario_.flood->server_index));
  size_t total_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

void DatagramFlood::add_to_report(Report& report) {
  if (!scenario_.flood) return;
  thread_.join();
  const double rate = static_cast<double>(sent_count_) / to_seconds(scenario_.flood->duration);
  report["flood"] = {{"datagrams_per_second", rate},
                     {"recorded_joins", recorded_join_count_},
                     {"server_memory_bytes_by_second", resident_bytes_}};
  if (rate >= 0.95 * scenario_.flood->datagrams_per_second) return;
  report["invalid_reasons"].push_back(
      failure_.empty() ? fmt::format("the flood reached only {:.0f} datagrams per second", rate) : failure_);
}

}  // namespace stackbond::lab
