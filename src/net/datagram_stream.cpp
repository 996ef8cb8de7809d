#include "net/datagram_stream.h"

#include <linux/tcp.h>

#include <cerrno>

#include "net/native_address.h"
#include "net/socket_calls.h"

namespace stackbond {
namespace {

// Bounds the work for one connection in one loop iteration.
constexpr size_t channel_read_size = size_t{16} << 10;
// Fits IPv6's minimum MTU. Path MTU discovery fails behind ECMP, which sends the ICMP message to another server.
constexpr int channel_segment_size = 1220;
constexpr int min_ipv4_segment_size = 536;

// Above one retransmission in this many bytes, CUBIC gets under 10 Mbit/s at a round trip of 40 ms.
constexpr uint64_t min_bytes_per_retransmission = uint64_t{1} << 20;
constexpr uint64_t loss_check_interval_size = min_bytes_per_retransmission / 8;

// On a kernel without `algorithm`, the current one stays.
void select_congestion_control(const FileDescriptor& descriptor, std::string_view algorithm) {
  setsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size());
}

// Returns zeros for a closed socket.
tcp_info read_tcp_info(const FileDescriptor& descriptor) {
  tcp_info information{};
  socklen_t size = sizeof information;
  getsockopt(descriptor.get(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return information;
}

// Accepted sockets inherit the options.
FileDescriptor open_channel_socket(const IpAddress& address) {
  FileDescriptor descriptor = open_socket(address, SOCK_STREAM);
  set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1, "TCP_NODELAY");
  set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_MAXSEG, channel_segment_size, "TCP_MAXSEG");
  set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, DatagramStream::max_queue_size,
                    "TCP_NOTSENT_LOWAT");
  select_congestion_control(descriptor, "cubic");
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  check_system_call(setsockopt(descriptor.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof reset_on_close),
                    "cannot set the socket option SO_LINGER");
  return descriptor;
}

}  // namespace

FileDescriptor connect_channel_socket(const IpAddress& source, unsigned interface_index, const SocketAddress& server,
                                      bool uses_min_segments) {
  FileDescriptor descriptor = open_channel_socket(server.address);
  if (uses_min_segments && server.address.is_ipv4())
    set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_MAXSEG, min_ipv4_segment_size, "TCP_MAXSEG");
  if (interface_index != 0) {
    set_socket_option(descriptor.get(), SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(interface_index),
                      "SO_BINDTOIFINDEX");
  }
  bind_socket(descriptor.get(), {source, 0});
  const NativeAddress native = to_native_address(server);
  if (connect(descriptor.get(), &native.generic, native.get_size()) < 0 && errno != EINPROGRESS)
    throw_system_error("cannot connect to " + server.to_string());
  return descriptor;
}

FileDescriptor open_channel_listener(const SocketAddress& address) {
  FileDescriptor descriptor = open_channel_socket(address.address);
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1, "SO_REUSEADDR");
  bind_socket(descriptor.get(), address);
  check_system_call(listen(descriptor.get(), SOMAXCONN), "cannot listen on " + address.to_string());
  return descriptor;
}

DatagramStream::DatagramStream(EventLoop& loop, FileDescriptor descriptor, Handlers handlers)
    : loop_(loop), descriptor_(std::move(descriptor)), handlers_(std::move(handlers)) {
  loop_.add_descriptor(
      descriptor_.get(), [this] { read_input(); }, [this] { write_output(); });
}

MutableByteView DatagramStream::append_datagram(size_t size) {
  const size_t record_size = stream_length_size + size;
  if (output_.size() + record_size > max_queue_size) flush();
  if (output_.size() + record_size > max_queue_size) {
    thread_local std::array<uint8_t, max_channel_datagram_size> dropped_datagram;
    return MutableByteView(dropped_datagram).first(size);
  }
  output_.resize(output_.size() + record_size);
  ByteWriter writer(MutableByteView(output_).last(record_size));
  writer.write(static_cast<uint16_t>(size));
  return writer.reserve(size);
}

void DatagramStream::flush() {
  if (is_open() && !is_blocked_ && !output_.empty()) write_output();
}

int DatagramStream::get_timeout_count() const { return read_tcp_info(descriptor_).tcpi_retransmits; }

std::optional<uint32_t> DatagramStream::get_progress_count() const {
  const tcp_info information = read_tcp_info(descriptor_);
  return information.tcpi_unacked > 0 ? std::optional(information.tcpi_delivered) : std::nullopt;
}

// A failed socket is also readable, so read_input() reports it.
void DatagramStream::write_output() {
  const ssize_t size = std::max<ssize_t>(send(descriptor_.get(), output_.data(), output_.size(), MSG_NOSIGNAL), 0);
  output_.erase(output_.begin(), output_.begin() + size);
  written_size_ += size;
  if (std::cmp_less(written_size_ % loss_check_interval_size, size)) check_loss_rate();
  is_blocked_ = !output_.empty();
  loop_.set_write_interest(descriptor_.get(), is_blocked_);
}

// The link keeps queues short, so a loss is random. CUBIC then starves the channel. BBR does not, but it halts the
// stream for 200 ms every 10 s, which a call notices (journal/tcp_fallback.md).
void DatagramStream::check_loss_rate() const {
  if (read_tcp_info(descriptor_).tcpi_total_retrans * min_bytes_per_retransmission > written_size_)
    select_congestion_control(descriptor_, "bbr");
}

void DatagramStream::read_input() {
  std::array<uint8_t, channel_read_size> input;
  const ssize_t size = recv(descriptor_.get(), input.data(), input.size(), 0);
  if (size < 0 && errno == EAGAIN) return;
  if (size == std::ssize(input)) loop_.report_backlog();
  if (size > 0 && parser_.parse_data(ByteView(input).first(size), handlers_.handle_datagram)) return;
  close_socket();
  handlers_.handle_closed();
}

void DatagramStream::close_socket() {
  if (is_open()) loop_.remove_descriptor(descriptor_.get());
  descriptor_ = {};
}

}  // namespace stackbond
