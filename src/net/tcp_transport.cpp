#include "net/tcp_transport.h"

#include <linux/tcp.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <system_error>

#include "net/native_address.h"
#include "net/socket_calls.h"
#include "net/tcp_timer_options.h"

namespace stackbond {
namespace {

// These bound the work for one descriptor in one loop iteration.
constexpr size_t read_size = size_t{64} << 10;
constexpr int max_accept_count = 16;
constexpr size_t max_staged_size = size_t{256} << 10;
// TCP channels can take half of RLIMIT_NOFILE, and a process has two kinds of these listeners.
constexpr size_t descriptor_share_divisor = 8;
constexpr size_t min_descriptor_share = 2 * size_t{max_accept_count};
// With the kernel's 200 ms, a fabric that loses a few percent stalls a trunk most of the time. An acknowledgement must
// be delayed for less than the timeout, and each value must span two ticks of a kernel with 250 Hz.
constexpr int delayed_ack_max_microseconds = 8000;
constexpr int rto_min_microseconds = 12000;
// The kernel delays an acknowledgement until the next read if the unread data would shrink the window. A paced thread
// reads every 2 ms, which a sender with a small congestion window cannot afford. The window therefore stays far below
// the buffer, whose size the kernel doubles.
// A path that loses packets needs a window of two round trips.
constexpr int max_window_size = 8 << 20;
constexpr int receive_buffer_size = 2 * max_window_size;

// A kernel without the algorithm keeps the present one.
void set_congestion_control(int descriptor, std::string_view name) {
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

// Keepalives only reclaim the descriptors of vanished peers. The protocols detect failures much sooner.
void set_stream_options(int descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1, "TCP_NODELAY");
  set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1, "SO_KEEPALIVE");
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 30, "TCP_KEEPIDLE");
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 5, "TCP_KEEPINTVL");
  // The first timeouts of a stream with few segments in flight do not back off.
  set_socket_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1, "TCP_THIN_LINEAR_TIMEOUTS");
  // A kernel before 6.15 refuses these two without a TcpTimerBackport.
  setsockopt(descriptor, IPPROTO_TCP, tcp_delayed_ack_max_option, &delayed_ack_max_microseconds, sizeof(int));
  setsockopt(descriptor, IPPROTO_TCP, tcp_rto_min_option, &rto_min_microseconds, sizeof(int));
  // Without CAP_NET_ADMIN the kernel keeps sizing the buffer.
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &receive_buffer_size, sizeof(int));
  set_congestion_control(descriptor, "cubic");
}

FileDescriptor start_connection(const SocketAddress& remote) {
  FileDescriptor descriptor = open_socket(remote.address, SOCK_STREAM);
  set_stream_options(descriptor.get());
  const NativeAddress native = to_native_address(remote);
  if (connect(descriptor.get(), &native.generic, native.get_size()) < 0 && errno != EINPROGRESS) {
    throw_system_error("connect failed");
  }
  return descriptor;
}

tcp_info read_tcp_information(const FileDescriptor& descriptor) {
  tcp_info information{};
  socklen_t size = sizeof information;
  getsockopt(descriptor.get(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return information;
}

void update_congestion_control(const FileDescriptor& descriptor, CongestionControlSelector& selector) {
  const TimePoint now = read_monotonic_clock();
  if (!selector.is_sample_due(now)) return;
  const tcp_info information = read_tcp_information(descriptor);
  const auto action = selector.select_action(
      {Duration(information.tcpi_rtt), Duration(information.tcpi_min_rtt), information.tcpi_total_retrans}, now);
  if (action == CongestionControlSelector::Action::none) return;
  // Only a change of the algorithm restarts it.
  set_congestion_control(descriptor.get(), "cubic");
  if (action == CongestionControlSelector::Action::start_cubic) return;
  set_congestion_control(descriptor.get(), "bbr");
  // The kernel's own limit is 4 MiB.
  setsockopt(descriptor.get(), SOL_SOCKET, SO_SNDBUFFORCE, &max_window_size, sizeof(int));
}

// Returns how many bytes the kernel has accepted. A failed socket is also readable, so read_stream() reports it after
// the data that it still holds.
size_t send_bytes(const FileDescriptor& descriptor, ByteView data) {
  return std::max<ssize_t>(send(descriptor.get(), data.data(), data.size(), MSG_NOSIGNAL), 0);
}

}  // namespace

TcpTransport::TcpTransport(EventLoop& loop, StreamHandlers handlers, int max_read_count)
    : loop_(loop), handlers_(std::move(handlers)), max_read_count_(max_read_count), input_(read_size) {}

SocketAddress TcpTransport::start_listening(const SocketAddress& address, size_t max_stream_count,
                                            size_t listener_count) {
  listener_ = open_socket(address.address, SOCK_STREAM);
  max_stream_count_ = max_stream_count;
  descriptor_share_ =
      std::max(get_descriptor_limit() / descriptor_share_divisor / listener_count, min_descriptor_share);
  set_socket_option(listener_.get(), SOL_SOCKET, SO_REUSEADDR, 1, "SO_REUSEADDR");
  // The wildcard [::] also covers IPv4.
  if (address.address == IpAddress{}) set_socket_option(listener_.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0, "IPV6_V6ONLY");
  // Accepted sockets inherit these.
  set_stream_options(listener_.get());
  const SocketAddress bound_address = bind_socket(listener_.get(), address);
  check_system_call(listen(listener_.get(), SOMAXCONN), "cannot listen on " + address.to_string());
  loop_.add_descriptor(listener_.get(), [this] { accept_connections(); });
  return bound_address;
}

StreamId TcpTransport::connect_stream(const SocketAddress& remote) {
  const StreamId stream_id{++last_stream_id_};
  try {
    add_stream(stream_id, start_connection(remote));
  } catch (const std::system_error& error) {
    spdlog::debug("cannot connect to {}: {}", remote.to_string(), error.what());
    // A stream without a socket, so that close_stream() can still cancel the report.
    streams_[stream_id] = std::make_unique<Stream>();
    loop_.defer_call([this, stream_id] { report_failure(stream_id); });
  }
  return stream_id;
}

MutableByteView TcpTransport::append_stream_data(StreamId stream_id, size_t size) {
  if (stream_id != staged_stream_id_ || staged_output_.size() + size > max_staged_size) flush();
  staged_stream_id_ = stream_id;
  Stream* stream = find_stream(stream_id);
  OutputBuffer& output = stream != nullptr && !stream->output.empty() ? stream->output : staged_output_;
  const size_t offset = output.size();
  output.resize(offset + size, boost::container::default_init);
  return {output.data() + offset, size};
}

uint64_t TcpTransport::get_retransmission_count(StreamId stream_id) const {
  const Stream* stream = find_stream(stream_id);
  return stream != nullptr ? read_tcp_information(stream->descriptor).tcpi_total_retrans : 0;
}

StreamPathState TcpTransport::read_path_state(StreamId stream_id) const {
  const Stream* stream = find_stream(stream_id);
  if (stream == nullptr) return {};
  const tcp_info information = read_tcp_information(stream->descriptor);
  return {Duration(information.tcpi_rtt),
          information.tcpi_notsent_bytes + stream->output.size() - stream->written_size};
}

size_t TcpTransport::get_backlog_size(StreamId stream_id) const {
  const Stream* stream = find_stream(stream_id);
  if (stream == nullptr) return 0;
  return stream_id == staged_stream_id_ && stream->output.empty() ? staged_output_.size()
                                                                  : stream->output.size() - stream->written_size;
}

void TcpTransport::close_stream(StreamId stream_id) {
  flush();
  write_stream(stream_id);
  remove_stream(stream_id);
}

void TcpTransport::flush() {
  Stream* stream = staged_output_.empty() ? nullptr : find_stream(staged_stream_id_);
  if (stream != nullptr && stream->descriptor.is_open()) {
    const ByteView data(staged_output_.data(), staged_output_.size());
    const ByteView rest = data.subspan(send_bytes(stream->descriptor, data));
    if (!rest.empty()) {
      stream->output.assign(rest.data(), rest.data() + rest.size());
      loop_.set_write_interest(stream->descriptor.get(), /*is_interested=*/true);
    }
    update_congestion_control(stream->descriptor, stream->congestion_control);
  }
  staged_output_.clear();
}

TcpTransport::Stream* TcpTransport::find_stream(StreamId stream_id) const {
  const auto found = streams_.find(stream_id);
  return found == streams_.end() ? nullptr : found->second.get();
}

void TcpTransport::add_stream(StreamId stream_id, FileDescriptor descriptor) {
  loop_.add_descriptor(
      descriptor.get(), [this, stream_id] { read_stream(stream_id); }, [this, stream_id] { write_stream(stream_id); });
  auto& stream = streams_[stream_id] = std::make_unique<Stream>();
  stream->descriptor = std::move(descriptor);
}

bool TcpTransport::remove_stream(StreamId stream_id) {
  const Stream* stream = find_stream(stream_id);
  if (stream == nullptr) return false;
  if (stream->descriptor.is_open()) loop_.remove_descriptor(stream->descriptor.get());
  streams_.erase(stream_id);
  return true;
}

void TcpTransport::accept_connections() {
  for (int count = 0; count < max_accept_count; ++count) {
    FileDescriptor descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!descriptor.is_open()) return;
    if (streams_.size() >= max_stream_count_) continue;
    const StreamId stream_id{++last_stream_id_};
    add_stream(stream_id, std::move(descriptor));
    handlers_.handle_data(stream_id, {});
  }
}

// Several small reads keep the data in the L2 cache until it is handled.
void TcpTransport::read_stream(StreamId stream_id) {
  for (int count = 0; count < max_read_count_; ++count) {
    const Stream* const stream = find_stream(stream_id);
    if (stream == nullptr) return;
    const ssize_t size = recv(stream->descriptor.get(), input_.data(), input_.size(), 0);
    if (size > 0) {
      // The kernel resets the clamp when it revises its estimate of the overhead per segment.
      if (count == 0)
        setsockopt(stream->descriptor.get(), IPPROTO_TCP, TCP_WINDOW_CLAMP, &max_window_size, sizeof(int));
      handlers_.handle_data(stream_id, ByteView(input_).first(size));
    } else if (size == 0 || errno != EAGAIN) {
      report_failure(stream_id);
    }
    if (size < std::ssize(input_)) return;
  }
  loop_.report_backlog();
}

void TcpTransport::write_stream(StreamId stream_id) {
  Stream* stream = find_stream(stream_id);
  if (stream == nullptr || stream->output.empty()) return;
  OutputBuffer& output = stream->output;
  stream->written_size +=
      send_bytes(stream->descriptor, ByteView(output.data(), output.size()).subspan(stream->written_size));
  // Compacting only when half of the buffer is written keeps the cost per byte constant.
  if (2 * stream->written_size >= output.size()) {
    output.erase(output.begin(), output.begin() + static_cast<ptrdiff_t>(std::exchange(stream->written_size, 0)));
  }
  loop_.set_write_interest(stream->descriptor.get(), !output.empty());
  update_congestion_control(stream->descriptor, stream->congestion_control);
}

void TcpTransport::report_failure(StreamId stream_id) {
  if (remove_stream(stream_id)) handlers_.handle_closed(stream_id);
}

}  // namespace stackbond
