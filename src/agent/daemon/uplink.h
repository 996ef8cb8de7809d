#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "agent/daemon/uplink_state.h"
#include "net/event_loop.h"
#include "net/udp_endpoint.h"

namespace stackbond {

// What the uplinks of an agent share. Each referenced object must outlive them.
struct UplinkEnvironment {
  EventLoop& loop;
  UdpReceiver& receiver;
  RandomSource& random;
  // The current addresses of the published name.
  const std::vector<SocketAddress>& server_addresses;
  // Called for each datagram from a dialed address. Returns the result of Agent::handle_datagram().
  std::function<bool(ChannelIndex, ByteView, TimePoint)> handle_datagram;
};

// The sockets of one channel: the current one, and recent ones on which answers may still arrive.
class Uplink {
 public:
  // The uplink is unavailable until the first refresh_state().
  Uplink(ChannelIndex channel, UplinkConfig config, UplinkEnvironment environment);

  // Compares the socket with the state of the interface. Returns true if it opened, replaced or closed the socket.
  bool refresh_state();
  [[nodiscard]] bool is_available() const { return current_port_ != nullptr; }
  // Returns why the uplink is unavailable.
  [[nodiscard]] const UplinkFailure& get_failure() const { return failure_; }
  // Continues from a new source port, to a newly chosen server address.
  void change_port();

  // An unavailable uplink discards the datagram.
  MutableByteView append_datagram(size_t size);
  // Sends the appended datagrams and closes expired sockets. Returns the next deadline.
  TimePoint flush(TimePoint now);

 private:
  struct Port {
    Port(UdpSocket socket, const SocketAddress& server) : endpoint(std::move(socket)), server_address(server) {}

    UdpEndpoint endpoint;
    SocketAddress server_address;
    TimePoint close_time = no_deadline;
  };

  [[nodiscard]] bool is_port_valid(const UplinkState& new_state) const;
  std::optional<SocketAddress> choose_server_address();
  void record_failure(UplinkFailure failure);
  std::shared_ptr<Port> try_open_port();
  bool read_port(const std::shared_ptr<Port>& port);
  void select_answered_port(const std::shared_ptr<Port>& port);
  void retire_current_port();
  void log_silence();
  void close_oldest_port();

  ChannelIndex channel_;
  UplinkConfig config_;
  UplinkEnvironment environment_;
  // Starts at a random value. Taking the addresses in turn bounds the time to find a working one.
  uint64_t server_index_;
  UplinkState state_;
  UplinkFailure failure_;
  std::shared_ptr<Port> current_port_;
  bool is_current_port_answered_ = false;
  // The first change of port since the latest answer.
  TimePoint silence_start_time_ = no_deadline;
  bool is_silence_logged_ = false;
  std::deque<std::shared_ptr<Port>> retired_ports_;
  Bytes discarded_datagram_;
};

}  // namespace stackbond
