#include "net/udp_receiver.h"

#include <netinet/udp.h>

namespace stackbond {
namespace {

constexpr size_t buffer_size = 65536;
// With a power of two, the start of every buffer would map to the same cache sets.
constexpr size_t buffer_stride = buffer_size + 1600;

template <typename T>
T read_control_value(const cmsghdr* control) {
  T value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

}  // namespace

void split_segments(const ReceivedDatagram& batch, size_t segment_size, std::vector<ReceivedDatagram>& datagrams) {
  ByteView remaining = batch.payload;
  for (; segment_size > 0 && remaining.size() > segment_size; remaining = remaining.subspan(segment_size))
    datagrams.push_back({batch.path, remaining.first(segment_size), batch.arrival_time});
  datagrams.push_back({batch.path, remaining, batch.arrival_time});
}

UdpReceiver::UdpReceiver(size_t max_message_count)
    : buffers_(new uint8_t[max_message_count * buffer_stride]),
      slots_(max_message_count),
      messages_(max_message_count) {
  for (size_t index = 0; index < max_message_count; ++index) {
    slots_[index].buffer = {&buffers_[index * buffer_stride], buffer_size};
    reset_message(index);
  }
}

void UdpReceiver::reset_message(size_t index) {
  Slot& slot = slots_[index];
  messages_[index].msg_hdr = {.msg_name = &slot.source,
                              .msg_namelen = sizeof slot.source,
                              .msg_iov = &slot.buffer,
                              .msg_iovlen = 1,
                              .msg_control = slot.control.data(),
                              .msg_controllen = slot.control.size()};
}

std::span<const ReceivedDatagram> UdpReceiver::receive_batch(const UdpSocket& socket) {
  datagrams_.clear();
  clock_offset_.reset();
  message_count_ = std::max(0, recvmmsg(socket.get_descriptor(), messages_.data(), messages_.size(), 0, nullptr));
  for (size_t index = 0; index < message_count_; ++index) {
    split_message(index, socket.get_local_address());
    reset_message(index);
  }
  return datagrams_;
}

TimePoint UdpReceiver::convert_timestamp(const timespec& timestamp) {
  using std::chrono::duration_cast;
  if (!clock_offset_) {
    clock_offset_ = read_monotonic_clock().time_since_epoch() -
                    duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  }
  return TimePoint(timestamp.tv_sec * 1s + duration_cast<Duration>(std::chrono::nanoseconds(timestamp.tv_nsec)) +
                   *clock_offset_);
}

void UdpReceiver::split_message(size_t index, const SocketAddress& local_address) {
  msghdr& header = messages_[index].msg_hdr;
  const ByteView payload(&buffers_[index * buffer_stride], messages_[index].msg_len);
  DatagramPath path{local_address, from_native_address(&slots_[index].source.generic)};
  size_t segment_size = 0;
  TimePoint arrival_time = no_deadline;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == IPPROTO_UDP && control->cmsg_type == UDP_GRO) {
      segment_size = read_control_value<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      arrival_time = convert_timestamp(read_control_value<timespec>(control));
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      path.local.address = IpAddress::from_ipv4(ntohl(read_control_value<in_pktinfo>(control).ipi_addr.s_addr));
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      path.local.address = IpAddress::from_bytes(read_control_value<in6_pktinfo>(control).ipi6_addr.s6_addr);
    }
  }
  split_segments({path, payload, arrival_time}, segment_size, datagrams_);
}

}  // namespace stackbond
