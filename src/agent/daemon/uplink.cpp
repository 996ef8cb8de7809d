#include "agent/daemon/uplink.h"

#include <spdlog/spdlog.h>

#include "agent/address_order.h"
#include "agent/agent.h"

namespace stackbond {
namespace {

constexpr size_t max_datagrams_per_iteration = 256;
constexpr int socket_buffer_size = 2 << 20;
// Longer than a fallback to TCP takes.
constexpr Duration silence_warning_delay = 5s;

UplinkState describe_closure(ChannelFailure closure) {
  return {.failure = {closure, closure == ChannelFailure::disabled ? "it is disabled" : "its data cap is used up"}};
}

}  // namespace

Uplink::Uplink(ChannelIndex channel, UplinkConfig config, UplinkEnvironment environment)
    : channel_(channel),
      config_(std::move(config)),
      environment_(std::move(environment)),
      udp_cursor_{environment_.random.generate_uint64()},
      ping_(make_ping(environment_.bundle_id, environment_.random.generate_uint64())),
      tcp_dialer_(environment_.loop, ping_,
                  {std::bind_front(&Uplink::connect_tcp_socket, this),
                   std::bind_front(environment_.handle_datagram, channel)}) {}

bool Uplink::refresh_state() {
  UplinkState new_state = config_.is_enabled() ? read_uplink_state(config_) : describe_closure(config_.closure);
  const bool was_available = is_available();
  const bool is_valid = was_available && is_port_valid(new_state);
  state_ = std::move(new_state);
  if (is_valid) return false;
  retire_current_port();
  selector_ = {};
  flow_limit_detector_ = {};
  current_port_ = try_open_next_port();
  if (is_available()) spdlog::info("channel {} dials {}", channel_, current_port_->server_address.to_string());
  return was_available || is_available();
}

// The kernel chooses the source among the addresses of the dialed family, so losing any of them may change the path.
bool Uplink::is_port_valid(const UplinkState& new_state) const {
  const auto is_lost = [&](const IpAddress& address) {
    return address.is_ipv4() == current_port_->server_address.address.is_ipv4() &&
           std::ranges::count(new_state.addresses, address) == 0;
  };
  return new_state.interface_index == state_.interface_index && std::ranges::none_of(state_.addresses, is_lost);
}

// The agent asks for a new port whenever a channel stays without an answer.
void Uplink::log_silence() {
  const TimePoint now = read_monotonic_clock();
  silence_start_time_ = std::min(silence_start_time_, now);
  if (now - silence_start_time_ < silence_warning_delay || std::exchange(is_silence_logged_, true)) return;
  spdlog::warn("channel {} gets no answer from {}: the path drops UDP and TCP, or server or group_public_key is wrong",
               channel_, current_port_->server_address.to_string());
}

void Uplink::change_port() {
  previous_port_.reset();
  if (!is_available()) return;
  if (transport_ == ChannelTransport::tcp) return tcp_dialer_.request_new_connection(read_monotonic_clock());
  selector_.handle_silence(read_monotonic_clock());
  if (is_current_port_answered_) flow_limit_detector_.handle_port_loss(read_monotonic_clock());
  log_silence();
  std::shared_ptr<Port> port = try_open_next_port();
  if (!port) return;
  previous_port_ = current_port_;
  retire_current_port();
  current_port_ = std::move(port);
  spdlog::debug("channel {} dials {} from a new port", channel_, current_port_->server_address.to_string());
}

void Uplink::restore_previous_port() { select_retired_port(std::exchange(previous_port_, {}).lock()); }

void Uplink::record_failure(UplinkFailure failure) {
  if (failure.message != failure_.message) spdlog::warn("channel {} cannot dial: {}", channel_, failure.message);
  failure_ = std::move(failure);
}

std::optional<SocketAddress> Uplink::choose_server_address(AddressCursor& cursor) const {
  const AddressLists& lists = environment_.server_addresses;
  for (size_t count = 0; count < lists.size(); ++count) {
    if (cursor.list_index >= lists.size()) cursor.restart_round();
    if (const auto server = choose_from_list(lists[cursor.list_index++], cursor.address_index)) return server;
  }
  return std::nullopt;
}

// The address families alternate, so that one that is broken costs every second attempt and never many in a row.
std::optional<SocketAddress> Uplink::choose_from_list(const std::vector<SocketAddress>& servers, uint64_t index) const {
  std::vector<SocketAddress> ipv4_servers;
  std::vector<SocketAddress> ipv6_servers;
  for (const SocketAddress& server : servers) {
    if (std::ranges::count(state_.addresses, server.address.is_ipv4(), &IpAddress::is_ipv4) > 0)
      (server.address.is_ipv4() ? ipv4_servers : ipv6_servers).push_back(server);
  }
  if (ipv4_servers.empty() && ipv6_servers.empty()) return std::nullopt;
  if (ipv4_servers.empty()) return ipv6_servers[select_address_index(index, ipv6_servers.size())];
  if (!ipv6_servers.empty()) {
    const SocketAddress& ipv6_server = ipv6_servers[select_address_index(index / 2, ipv6_servers.size())];
    if (find_ipv6_source(state_, ipv6_server))
      return index % 2 == 0 ? ipv6_server : ipv4_servers[select_address_index(index / 2, ipv4_servers.size())];
  }
  return ipv4_servers[select_address_index(index, ipv4_servers.size())];
}

std::optional<SocketAddress> Uplink::get_working_server_address() const {
  if (transport_ == ChannelTransport::tcp)
    return tcp_dialer_.has_working_connection() ? std::optional(tcp_server_address_) : std::nullopt;
  return is_current_port_answered_ ? std::optional(current_port_->server_address) : std::nullopt;
}

IpAddress Uplink::get_source_address(const SocketAddress& server) const {
  return select_source_address(config_, state_, server);
}

FileDescriptor Uplink::connect_tcp_socket(bool uses_min_segments) {
  const SocketAddress server = choose_server_address(tcp_cursor_).value_or(current_port_->server_address);
  tcp_server_address_ = server;
  return connect_channel_socket(get_source_address(server), state_.interface_index, server, uses_min_segments);
}

std::shared_ptr<Uplink::Port> Uplink::try_open_next_port() {
  const std::optional<SocketAddress> server = choose_server_address(udp_cursor_);
  if (!server) {
    record_failure(state_.addresses.empty()
                       ? state_.failure
                       : UplinkFailure{ChannelFailure::no_server_address,
                                       "no server address of the uplink's address family is known"});
    return nullptr;
  }
  return try_open_port(*server);
}

std::shared_ptr<Uplink::Port> Uplink::try_open_port(const SocketAddress& server) {
  try {
    UdpSocket socket({.local_address = {get_source_address(server), 0},
                      .interface_index = state_.interface_index,
                      .buffer_size = socket_buffer_size});
    auto port = std::make_shared<Port>(std::move(socket), server);
    // The handler shares the port, because handle_datagram() may lead to change_port(), which closes the oldest one.
    environment_.loop.add_reader(port->endpoint.get_socket().get_descriptor(),
                                 [this, port] { return read_port(port); });
    failure_ = {};
    return port;
  } catch (const std::runtime_error& error) {
    record_failure({ChannelFailure::socket_error, error.what()});
    return nullptr;
  }
}

bool Uplink::read_port(const std::shared_ptr<Port>& port) {
  return port->endpoint.receive_datagrams(environment_.receiver, max_datagrams_per_iteration,
                                          [&](const auto& datagram, TimePoint now) {
                                            if (datagram.path.remote != port->server_address) return;
                                            handle_udp_datagram(port, datagram.payload, now);
                                          });
}

void Uplink::handle_udp_datagram(const std::shared_ptr<Port>& port, ByteView datagram, TimePoint now) {
  if (std::ranges::equal(datagram, pong_)) {
    if (port == flow_test_port_) return flow_limit_detector_.handle_pong(now);
    if (flow_limit_detector_.has_flow_limit()) return;
    selector_.handle_udp_answer(now);
    // The channel returns to UDP on the port of the latest pong.
    if (transport_ != ChannelTransport::tcp) return;
    is_current_port_answered_ = false;
    select_answered_port(port);
  } else if (environment_.handle_datagram(channel_, datagram, now)) {
    if (!flow_limit_detector_.has_flow_limit()) selector_.handle_udp_answer(now);
    select_answered_port(port);
  }
}

void Uplink::select_answered_port(const std::shared_ptr<Port>& port) {
  silence_start_time_ = no_deadline;
  is_silence_logged_ = false;
  udp_cursor_.restart_round();
  if (is_current_port_answered_ || !is_available()) return;
  select_retired_port(port);
  is_current_port_answered_ = port == current_port_;
}

void Uplink::select_retired_port(const std::shared_ptr<Port>& port) {
  if (std::erase(retired_ports_, port) == 0) return;
  retire_current_port();
  current_port_ = port;
}

void Uplink::retire_current_port() {
  is_current_port_answered_ = false;
  if (is_available()) retire_port(std::exchange(current_port_, nullptr));
}

void Uplink::retire_port(std::shared_ptr<Port> port) {
  const TimePoint now = read_monotonic_clock();
  port->endpoint.flush(now);
  port->endpoint.get_sender().release_queue();
  port->close_time = now + retired_port_lifetime;
  retired_ports_.push_back(std::move(port));
  if (retired_ports_.size() > max_retired_port_count) close_oldest_port();
}

void Uplink::close_oldest_port() {
  environment_.loop.remove_descriptor(retired_ports_.front()->endpoint.get_socket().get_descriptor());
  retired_ports_.pop_front();
}

MutableByteView Uplink::append_datagram(size_t size) {
  if (transport_ == ChannelTransport::tcp && tcp_dialer_.get_stream() != nullptr)
    return tcp_dialer_.get_stream()->append_datagram(size);
  if (is_available()) {
    return current_port_->endpoint.get_sender().append_datagram({.remote = current_port_->server_address}, size);
  }
  discarded_datagram_.resize(size);
  return discarded_datagram_;
}

void Uplink::send_due_pings() {
  if (selector_.is_confirming_return()) return send_ping(current_port_->server_address);
  const SocketAddress server = choose_server_address(ping_cursor_).value_or(current_port_->server_address);
  send_ping(server);
  selector_.handle_ping_sent(server.address.is_ipv4());
  // The server of any other record may have stopped, but that of the connection runs.
  if (transport_ == ChannelTransport::tcp && server != tcp_server_address_ &&
      server.address.is_ipv4() == tcp_server_address_.address.is_ipv4()) {
    send_ping(tcp_server_address_);
  }
}

// Each ping has a port of its own, and thereby another server of an anycast address.
void Uplink::send_ping(const SocketAddress& server) {
  std::shared_ptr<Port> port = try_open_port(server);
  if (!port) return;
  port->endpoint.get_sender().send_datagram({.remote = server}, ping_);
  retire_port(std::move(port));
}

void Uplink::poll_flow_test(TimePoint now) {
  if (flow_limit_detector_.poll(now)) {
    if (!flow_test_port_)
      flow_test_port_ =
          try_open_port(transport_ == ChannelTransport::tcp ? tcp_server_address_ : current_port_->server_address);
    if (flow_test_port_) {
      flow_test_port_->endpoint.get_sender().send_datagram({.remote = flow_test_port_->server_address}, ping_);
      flow_test_port_->endpoint.flush(now);
    }
  }
  if (flow_test_port_ && !flow_limit_detector_.is_testing()) retire_port(std::exchange(flow_test_port_, nullptr));
  if (flow_limit_detector_.has_flow_limit()) selector_.handle_silence(now);
}

TimePoint Uplink::poll_transport(TimePoint now) {
  poll_flow_test(now);
  if (selector_.poll(tcp_dialer_.is_answered(now), now)) send_due_pings();
  const bool needs_connection = selector_.needs_tcp_connection();
  if (!needs_connection) tcp_dialer_.stop_dialing();
  tcp_dialer_.set_stalled(transport_ == ChannelTransport::tcp && environment_.is_stalled(channel_), now);
  if (needs_connection) tcp_dialer_.poll(now);
  if (tcp_dialer_.has_working_connection()) tcp_cursor_.restart_round();
  if (DatagramStream* stream = tcp_dialer_.get_stream()) stream->flush();
  const bool has_new_connection = tcp_dialer_.take_connect_event();
  const bool has_new_transport = std::exchange(transport_, selector_.get_transport()) != selector_.get_transport();
  const bool is_tcp = transport_ == ChannelTransport::tcp;
  if (has_new_transport)
    spdlog::info("channel {} {}", channel_,
                 is_tcp ? "gets no answer over UDP, and falls back to TCP" : "returns to UDP");
  if (has_new_transport || (is_tcp && has_new_connection)) {
    environment_.set_transport(channel_, transport_, now);
    return now;
  }
  return std::min({selector_.get_deadline(), flow_limit_detector_.get_deadline(),
                   needs_connection ? tcp_dialer_.get_deadline(now) : no_deadline});
}

TimePoint Uplink::flush(TimePoint now) {
  if (is_available()) current_port_->endpoint.flush(now);
  const TimePoint deadline = poll_transport(now);
  while (!retired_ports_.empty() && retired_ports_.front()->close_time <= now) close_oldest_port();
  return retired_ports_.empty() ? deadline : std::min(deadline, retired_ports_.front()->close_time);
}

}  // namespace stackbond
