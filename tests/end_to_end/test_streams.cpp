#include "tests/end_to_end/test_streams.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include "lab/deployment/address_plan.h"
#include "net/native_address.h"
#include "net/network_namespace.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

using Message = std::array<uint64_t, 25>;

// Blocking calls return after 100 ms, so that their threads can stop.
FileDescriptor open_socket(const std::string& namespace_name, int type) {
  const NetworkNamespaceScope scope(namespace_name);
  FileDescriptor descriptor(check_system_call(socket(AF_INET, type | SOCK_CLOEXEC, 0), "socket"));
  const timeval timeout{.tv_usec = 100'000};
  const int buffer_size = 8 << 20;
  const int is_enabled = 1;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_size, sizeof buffer_size);
  if (type == SOCK_STREAM) setsockopt(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  return descriptor;
}

// Returns false after a stop request or at the end of the connection.
bool receive_message(const FileDescriptor& socket, Message& message, const std::stop_token& stop_token) {
  for (auto remainder = std::as_writable_bytes(std::span<uint64_t>(message)); !remainder.empty();) {
    const ssize_t size = recv(socket.get(), remainder.data(), remainder.size(), 0);
    if (stop_token.stop_requested() || size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) return false;
    if (size > 0) remainder = remainder.subspan(static_cast<size_t>(size));
  }
  return true;
}

}  // namespace

NumberedStream::NumberedStream(StreamKind kind, const std::string& site_namespace, const std::string& core_namespace) {
  const bool is_tcp = kind == StreamKind::echoed_tcp;
  site_socket_ = open_socket(site_namespace, is_tcp ? SOCK_STREAM : SOCK_DGRAM);
  core_socket_ = open_socket(core_namespace, is_tcp ? SOCK_STREAM : SOCK_DGRAM);
  NativeAddress address = to_native_address({IpAddress::parse(core_ipv4_address).value_or(IpAddress{}), 0});
  socklen_t size = address.get_size();
  check_system_call(bind(core_socket_.get(), &address.generic, size), "bind");
  check_system_call(getsockname(core_socket_.get(), &address.generic, &size), "getsockname");
  if (is_tcp) check_system_call(listen(core_socket_.get(), 1), "listen");
  check_system_call(connect(site_socket_.get(), &address.generic, size), "connect");
  if (is_tcp) {
    FileDescriptor connection;
    wait_until([&] {
      connection = FileDescriptor(accept4(core_socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      return connection.is_open();
    });
    core_socket_ = std::move(connection);
    echo_ = std::jthread([this](const std::stop_token& stop_token) { echo_messages(stop_token); });
  }
  receiver_ = std::jthread([this, is_tcp](const std::stop_token& stop_token) {
    receive_numbers(stop_token, is_tcp ? site_socket_ : core_socket_);
  });
  sender_ = std::jthread([this](const std::stop_token& stop_token) { send_numbers(stop_token); });
}

bool NumberedStream::wait_for_delivery() const {
  return wait_until([this, number = sent_count_ + 1] { return next_number_ > number; });
}

StreamResult NumberedStream::stop() {
  sender_ = {};
  wait_until([&] { return next_number_ == sent_count_; });
  receiver_ = {};
  result_.sent_count = sent_count_;
  return result_;
}

void NumberedStream::send_numbers(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const Message message{sent_count_++};
    send(site_socket_.get(), message.data(), sizeof message, MSG_NOSIGNAL);
    std::this_thread::sleep_for(5ms);
  }
}

void NumberedStream::echo_messages(const std::stop_token& stop_token) {
  for (Message message{}; receive_message(core_socket_, message, stop_token);) {
    send(core_socket_.get(), message.data(), sizeof message, MSG_NOSIGNAL);
  }
}

void NumberedStream::receive_numbers(const std::stop_token& stop_token, const FileDescriptor& socket) {
  TimePoint last_time = read_monotonic_clock();
  for (Message message{}; receive_message(socket, message, stop_token);) {
    const TimePoint now = read_monotonic_clock();
    result_.longest_stall = std::max(result_.longest_stall, now - std::exchange(last_time, now));
    ++result_.received_count;
    if (message[0] < next_number_) {
      ++result_.order_error_count;
    } else {
      next_number_ = message[0] + 1;
    }
  }
}

void expect_complete_delivery(NumberedStream& stream, Duration max_stall) {
  const StreamResult result = stream.stop();
  fmt::print("{} messages, longest stall {:.0f} ms\n", result.sent_count, to_milliseconds(result.longest_stall));
  EXPECT_GT(result.sent_count, 0);
  EXPECT_EQ(result.received_count, result.sent_count);
  EXPECT_EQ(result.order_error_count, 0);
  EXPECT_LT(to_milliseconds(result.longest_stall), to_milliseconds(max_stall));
}

}  // namespace stackbond::lab
