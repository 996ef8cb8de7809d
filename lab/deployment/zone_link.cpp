#include "lab/deployment/zone_link.h"

#include <fmt/ranges.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/resource.h>

#include "lab/deployment/zone_frames.h"
#include "net/event_loop.h"
#include "net/socket_calls.h"

namespace stackbond::lab {
namespace {

constexpr size_t link_batch_size = 64;
// An OffloadHeader, an Ethernet header and the largest IP packet.
constexpr size_t max_link_frame_size = 66 << 10;
// Several hundred milliseconds of traffic, so that a thread that is late loses nothing.
constexpr int link_buffer_size = 256 << 20;
// It adds up to twice this to the delay of a busy link.
constexpr Duration link_batch_interval = 250us;
constexpr Duration link_stop_check_interval = 50ms;

}  // namespace

ZoneLink::ZoneLink(const NetworkNamespace& network_namespace, size_t zone_index, const ZoneSettings& settings)
    : mac_address_{2, 0xfe, 0, 0, 0, static_cast<uint8_t>(zone_index)},
      loss_probability_(settings.loss_percent / 100),
      random_(zone_index),
      buffer_(link_batch_size * max_link_frame_size),
      delay_(settings.round_trip / 2) {
  const std::string name = fmt::format("zone{}", zone_index);
  network_namespace.run_ip_commands({fmt::format(
      "link add link fabric name {} address {:02x} up type macvlan mode bridge", name, fmt::join(mac_address_, ":"))});
  network_namespace.set_sysctl(fmt::format("ipv4/conf/{}/forwarding", name), "0");
  network_namespace.run_inside([&] {
    socket_ = FileDescriptor(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                               "cannot open a packet socket"));
    set_socket_option(socket_.get(), SOL_PACKET, PACKET_VNET_HDR, 1, "PACKET_VNET_HDR");
    set_buffer_sizes(socket_.get(), link_buffer_size);
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_protocol = htons(ETHERTYPE_IP),
                              .sll_ifindex = static_cast<int>(if_nametoindex(name.c_str()))};
    check_system_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                      "cannot bind a packet socket to " + name);
  });
  thread_ = std::jthread([this](const std::stop_token& stop_token) { relay_frames(stop_token); });
}

void ZoneLink::relay_frames(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "lab-zone-link");
  // A link needs no host's CPU. Without CAP_SYS_NICE this has no effect.
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), -15);
  EventLoop loop(link_batch_interval);
  loop.add_reader(socket_.get(), [this] { return receive_frames(); });
  while (!stop_token.stop_requested()) {
    loop.run_once(frames_.empty() ? read_monotonic_clock() + link_stop_check_interval : frames_.front().departure_time);
    send_due_frames();
  }
}

bool ZoneLink::receive_frames() {
  std::array<iovec, link_batch_size> vectors;
  std::array<mmsghdr, link_batch_size> messages;
  for (size_t index = 0; index < link_batch_size; ++index) {
    vectors[index] = {&buffer_[index * max_link_frame_size], max_link_frame_size};
    messages[index] = {.msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1}};
  }
  const size_t count = std::max(0, recvmmsg(socket_.get(), messages.data(), link_batch_size, 0, nullptr));
  const TimePoint departure_time = read_monotonic_clock() + delay_.load();
  const std::function<bool()> is_lost = [this] { return random_.draw_uniform() < loss_probability_; };
  for (size_t index = 0; index < count; ++index) {
    const ByteView frame(&buffer_[index * max_link_frame_size], messages[index].msg_len);
    byte_count_ += count_frame_bytes(frame);
    for (Bytes& part : forward_zone_frame(frame, is_lost)) frames_.push_back({departure_time, std::move(part)});
  }
  if (count < link_batch_size) return false;
  // The call resets the kernel's counts.
  tpacket_stats statistics{};
  socklen_t size = sizeof statistics;
  getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  overflow_count_ += statistics.tp_drops;
  return true;
}

void ZoneLink::send_due_frames() {
  const TimePoint now = read_monotonic_clock();
  for (; !frames_.empty() && frames_.front().departure_time <= now; frames_.pop_front()) {
    const Bytes& bytes = frames_.front().bytes;
    if (send(socket_.get(), bytes.data(), bytes.size(), 0) < 0) ++overflow_count_;
  }
}

}  // namespace stackbond::lab
