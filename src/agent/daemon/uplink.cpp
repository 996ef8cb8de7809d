#include "agent/daemon/uplink.h"

#include <spdlog/spdlog.h>

#include "agent/agent.h"

namespace stackbond {
namespace {

constexpr size_t max_datagrams_per_iteration = 256;
constexpr int socket_buffer_size = 2 << 20;
constexpr Duration silence_warning_delay = 2s;

}  // namespace

Uplink::Uplink(ChannelIndex channel, UplinkConfig config, UplinkEnvironment environment)
    : channel_(channel),
      config_(std::move(config)),
      environment_(std::move(environment)),
      server_index_(environment_.random.generate_uint64()) {}

bool Uplink::refresh_state() {
  UplinkState new_state = read_uplink_state(config_);
  const bool was_available = is_available();
  const bool is_valid = was_available && is_port_valid(new_state);
  state_ = std::move(new_state);
  if (is_valid) return false;
  retire_current_port();
  current_port_ = try_open_port();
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
  spdlog::warn("channel {} gets no answer from {}: the path drops UDP, or server or group_public_key is wrong",
               channel_, current_port_->server_address.to_string());
}

void Uplink::change_port() {
  if (!is_available()) return;
  log_silence();
  std::shared_ptr<Port> port = try_open_port();
  if (!port) return;
  retire_current_port();
  current_port_ = std::move(port);
  spdlog::debug("channel {} dials {} from a new port", channel_, current_port_->server_address.to_string());
}

void Uplink::record_failure(UplinkFailure failure) {
  if (failure.message != failure_.message) spdlog::warn("channel {} cannot dial: {}", channel_, failure.message);
  failure_ = std::move(failure);
}

std::optional<SocketAddress> Uplink::choose_server_address() {
  std::vector<SocketAddress> candidates;
  for (const SocketAddress& server : environment_.server_addresses) {
    if (std::ranges::count(state_.addresses, server.address.is_ipv4(), &IpAddress::is_ipv4) > 0) {
      candidates.push_back(server);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[server_index_++ % candidates.size()];
}

std::shared_ptr<Uplink::Port> Uplink::try_open_port() {
  const std::optional<SocketAddress> server = choose_server_address();
  if (!server) {
    record_failure(state_.addresses.empty()
                       ? state_.failure
                       : UplinkFailure{ChannelFailure::no_server_address,
                                       "no server address of the uplink's address family is known"});
    return nullptr;
  }
  try {
    const IpAddress wildcard = server->address.is_ipv4() ? IpAddress::from_ipv4(0) : IpAddress{};
    UdpSocket socket({.local_address = {config_.source_address.value_or(wildcard), 0},
                      .interface_index = state_.interface_index,
                      .buffer_size = socket_buffer_size});
    auto port = std::make_shared<Port>(std::move(socket), *server);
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
                                            if (environment_.handle_datagram(channel_, datagram.payload, now))
                                              select_answered_port(port);
                                          });
}

void Uplink::select_answered_port(const std::shared_ptr<Port>& port) {
  silence_start_time_ = no_deadline;
  is_silence_logged_ = false;
  if (is_current_port_answered_ || !is_available()) return;
  if (std::erase(retired_ports_, port) > 0) {
    retire_current_port();
    current_port_ = port;
  }
  is_current_port_answered_ = port == current_port_;
}

void Uplink::retire_current_port() {
  is_current_port_answered_ = false;
  if (!is_available()) return;
  const TimePoint now = read_monotonic_clock();
  current_port_->endpoint.flush(now);
  current_port_->close_time = now + retired_port_lifetime;
  retired_ports_.push_back(std::exchange(current_port_, nullptr));
  if (retired_ports_.size() > max_retired_port_count) close_oldest_port();
}

void Uplink::close_oldest_port() {
  environment_.loop.remove_descriptor(retired_ports_.front()->endpoint.get_socket().get_descriptor());
  retired_ports_.pop_front();
}

MutableByteView Uplink::append_datagram(size_t size) {
  if (is_available()) {
    return current_port_->endpoint.get_sender().append_datagram({.remote = current_port_->server_address}, size);
  }
  discarded_datagram_.resize(size);
  return discarded_datagram_;
}

TimePoint Uplink::flush(TimePoint now) {
  if (is_available()) current_port_->endpoint.flush(now);
  while (!retired_ports_.empty() && retired_ports_.front()->close_time <= now) close_oldest_port();
  return retired_ports_.empty() ? no_deadline : retired_ports_.front()->close_time;
}

}  // namespace stackbond
