#include "gateway/daemon/tun_port.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <fstream>

namespace stackbond {
namespace {

// What the host sends to a TUN device counts as transmitted. A netlink query would wait for the kernel's RTNL lock,
// which another process can hold for longer than a lease.
std::optional<uint64_t> read_transmit_drop_count(const std::string& device_name) {
  // The name is followed by eight receive counters, and the transmitted bytes, packets and errors.
  constexpr size_t drop_field_index = 12;
  std::ifstream table("/proc/thread-self/net/dev");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
    uint64_t count = 0;
    if (fields.size() > drop_field_index && fields[0] == device_name &&
        absl::SimpleAtoi(fields[drop_field_index], &count))
      return count;
  }
  return std::nullopt;
}

}  // namespace

TunPort::TunPort(const std::string& device_name)
    : device_(device_name),
      device_name_(device_name),
      device_drop_count_(read_transmit_drop_count(device_name).value_or(0)) {
  // Holds 40 ms of 400,000 packets per second.
  constexpr uint32_t queue_length = 16384;
  device_.bring_up(queue_length);
  if (std::ifstream("/proc/sys/net/ipv4/conf/" + device_name + "/forwarding").get() == '0') {
    spdlog::warn("subscribers reach only this host until net.ipv4.ip_forward is 1: device={}", device_name);
  }
}

void TunPort::write_packets(std::span<CorePacket> packets, const WriteOptions& /*options*/) {
  for (CorePacket& packet : packets) {
    packet.result = device_.write_packet(packet.packet) ? WriteResult::written : WriteResult::failed;
  }
}

uint64_t TunPort::take_drop_count() {
  const uint64_t count = read_transmit_drop_count(device_name_).value_or(device_drop_count_);
  return count - std::exchange(device_drop_count_, count);
}

bool TunPort::read_packets(size_t max_count, const BatchHandler& handle_batch) {
  for (size_t count = 0; count < max_count; count += buffers_.size()) {
    received_packets_.clear();
    const bool is_full = device_.read_packets(buffers_.size(), [this](ByteView packet) {
      Bytes& buffer = buffers_[received_packets_.size()];
      buffer.assign(packet.begin(), packet.end());
      received_packets_.emplace_back(buffer);
    });
    handle_batch(received_packets_);
    if (!is_full) return false;
  }
  return true;
}

}  // namespace stackbond
