#include "lab/live/access_network.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include "base/random.h"
#include "lab/deployment/address_plan.h"
#include "lab/live/nat.h"

namespace stackbond::lab {
namespace {

constexpr const char* public_device_name = "access0";
// Bounds the time for which one device delays the delivery of due packets.
constexpr size_t max_read_count = 32;

// The upper bits of a public address select the channel, and the lower 16 bits count its NAT generation.
uint32_t get_public_address(size_t channel_index, uint32_t generation) {
  return channel_address_base + static_cast<uint32_t>(channel_index << 16) + (generation + 1) % 0x10000;
}
static_assert(AccessNetwork::max_channels << 16 <= channel_address_count);

// Leaves the upper two bits alone, so an ephemeral port never becomes 0.
uint16_t get_port_mask(uint32_t generation) { return static_cast<uint16_t>(mix_bits(generation) & 0x3fff); }

}  // namespace

AccessNetwork::AccessNetwork(const NetworkNamespace& public_namespace, std::vector<AccessChannel> channels)
    : public_device_(public_namespace.open_tun_device(public_device_name)), channels_(std::move(channels)) {
  STACKBOND_CHECK(channels_.size() <= max_channels);
  // With this MTU only the emulator drops large packets, and it sends no ICMP error.
  public_namespace.run_ip_commands({fmt::format("link set {} mtu 9000 txqueuelen 20000 up", public_device_name),
                                    fmt::format("route add {} dev {}", channel_prefix, public_device_name)});
  loop_.add_descriptor(stop_notifier_.get_descriptor(), [] {});
  loop_.add_descriptor(public_device_.get_descriptor(), [this] { read_public_packets(); });
  for (size_t index = 0; index < channels_.size(); ++index) {
    loop_.add_descriptor(channels_[index].device.get_descriptor(), [this, index] { read_site_packets(index); });
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { forward_packets(stop_token); });
}

AccessNetwork::~AccessNetwork() {
  thread_.request_stop();
  stop_notifier_.notify();
}

void AccessNetwork::add_fault(size_t channel_index, const Fault& fault, TimePoint origin) {
  const std::scoped_lock lock(mutex_);
  channels_.at(channel_index).emulator.add_fault(fault, origin);
}

void AccessNetwork::forward_packets(const std::stop_token& stop_token) {
  // Both reduce the lateness of wake-ups. Without CAP_SYS_NICE the second has no effect.
  prctl(PR_SET_TIMERSLACK, 1000);
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), -10);
  while (!stop_token.stop_requested()) {
    loop_.run_once(packets_.empty() ? no_deadline : packets_.begin()->first);
    const TimePoint now = read_monotonic_clock();
    while (!packets_.empty() && packets_.begin()->first <= now) {
      deliver_packet(packets_.begin()->second, now);
      packets_.erase(packets_.begin());
    }
  }
}

void AccessNetwork::read_site_packets(size_t channel_index) try {
  AccessChannel& channel = channels_[channel_index];
  for (size_t count = 0; count < max_read_count; ++count) {
    const std::optional<ByteView> packet = channel.device.read_packet();
    if (!packet) return;
    const std::optional<uint32_t> source = read_ipv4_address(*packet, PacketEnd::source);
    // Every channel also serves 192.168.8.0/24, as modems of one make do.
    if (!source || (*source >> 8 != channel.private_address >> 8 && *source >> 8 != 0xc0a808)) continue;
    channel.private_address = *source;
    transmit_packet(channel_index, Direction::up, *packet, read_monotonic_clock());
  }
} catch (const std::system_error& error) {
  spdlog::warn("channel {} ends: {}", channel_index, error.what());
  loop_.remove_descriptor(channels_[channel_index].device.get_descriptor());
}

void AccessNetwork::read_public_packets() {
  for (size_t count = 0; count < max_read_count; ++count) {
    const std::optional<ByteView> packet = public_device_.read_packet();
    if (!packet) return;
    const uint32_t destination = read_ipv4_address(*packet, PacketEnd::destination).value_or(0);
    const size_t channel_index = (destination - channel_address_base) >> 16;
    if (channel_index >= channels_.size()) continue;
    const TimePoint now = read_monotonic_clock();
    const uint32_t generation = channels_[channel_index].emulator.get_nat_generation(now);
    if (destination == get_public_address(channel_index, generation)) {
      transmit_packet(channel_index, Direction::down, *packet, now);
    }
  }
}

void AccessNetwork::transmit_packet(size_t channel_index, Direction direction, ByteView packet, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  AccessChannel& channel = channels_[channel_index];
  const Transmission transmission = channel.emulator.transmit(direction, packet.size(), now);
  if (transmission.drop_cause) return;
  Bytes bytes(packet.begin(), packet.end());
  if (direction == Direction::down) {
    translate_packet(bytes, PacketEnd::destination, channel.private_address,
                     get_port_mask(channel.emulator.get_nat_generation(now)));
  }
  packets_.emplace(transmission.time, PacketInFlight{channel_index, direction, std::move(bytes)});
}

// The NAT is at the public end of the channel, so it translates an upstream packet on arrival.
void AccessNetwork::deliver_packet(PacketInFlight& packet, TimePoint now) {
  AccessChannel& channel = channels_[packet.channel_index];
  if (packet.direction == Direction::down) {
    channel.device.write_packet(packet.bytes);
    return;
  }
  const uint32_t generation = channel.emulator.get_nat_generation(now);
  translate_packet(packet.bytes, PacketEnd::source, get_public_address(packet.channel_index, generation),
                   get_port_mask(generation));
  public_device_.write_packet(packet.bytes);
}

}  // namespace stackbond::lab
