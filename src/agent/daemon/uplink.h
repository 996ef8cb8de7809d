#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "agent/daemon/flow_limit_detector.h"
#include "agent/daemon/server_address_book.h"
#include "agent/daemon/tcp_dialer.h"
#include "agent/daemon/transport_selector.h"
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
  const AddressLists& server_addresses;
  // Called for each datagram from a dialed address. Returns the result of Agent::handle_datagram().
  std::function<bool(ChannelIndex, ByteView, TimePoint)> handle_datagram;
  BundleId bundle_id{};
  // Called from flush() when the channel changes its transport or its TCP connection.
  std::function<void(ChannelIndex, ChannelTransport, TimePoint)> set_transport = [](auto...) {};
  // Returns whether the channel's receipts are overdue.
  std::function<bool(ChannelIndex)> is_stalled = [](ChannelIndex) { return false; };
};

// The sockets of one channel: its current UDP port, recent ones on which answers may still arrive, and a TCP connection
// while UDP seems to be blocked.
class Uplink {
 public:
  // The uplink is unavailable until the first refresh_state().
  Uplink(ChannelIndex channel, UplinkConfig config, UplinkEnvironment environment);
  Uplink(const Uplink&) = delete;
  Uplink& operator=(const Uplink&) = delete;

  // The next refresh_state() applies it.
  void set_config(UplinkConfig config) { config_ = std::move(config); }
  // Compares the socket with the state of the interface. Returns true if it opened, replaced or closed the socket.
  bool refresh_state();
  [[nodiscard]] bool is_available() const { return current_port_ != nullptr; }
  // Returns why the uplink is unavailable.
  [[nodiscard]] const UplinkFailure& get_failure() const { return failure_; }
  [[nodiscard]] ChannelTransport get_transport() const { return transport_; }
  // Returns the server address that the channel uses, if a server has answered from it.
  [[nodiscard]] std::optional<SocketAddress> get_working_server_address() const;
  // Continues from a new source port, to a newly chosen server address.
  void change_port();
  // Undoes the latest change_port(). The new port still receives.
  void restore_previous_port();

  // An unavailable uplink discards the datagram.
  MutableByteView append_datagram(size_t size);
  // Sends the appended datagrams, selects the transport and closes expired sockets. Returns the next deadline.
  TimePoint flush(TimePoint now);

 private:
  struct Port {
    Port(UdpSocket socket, const SocketAddress& server) : endpoint(std::move(socket)), server_address(server) {}

    UdpEndpoint endpoint;
    SocketAddress server_address;
    TimePoint close_time = no_deadline;
  };

  // Takes the lists in turn, and the addresses of each list in turn, which bounds the time to find a working one.
  struct AddressCursor {
    // Lets the next attempt take the newest list.
    void restart_round() { address_index += std::exchange(list_index, 0) > 0 ? 1 : 0; }

    uint64_t address_index = 0;
    size_t list_index = 0;
  };

  [[nodiscard]] bool is_port_valid(const UplinkState& new_state) const;
  std::optional<SocketAddress> choose_server_address(AddressCursor& cursor) const;
  [[nodiscard]] std::optional<SocketAddress> choose_from_list(const std::vector<SocketAddress>& servers,
                                                              uint64_t index) const;
  [[nodiscard]] IpAddress get_source_address(const SocketAddress& server) const;
  void record_failure(UplinkFailure failure);
  std::shared_ptr<Port> try_open_next_port();
  std::shared_ptr<Port> try_open_port(const SocketAddress& server);
  FileDescriptor connect_tcp_socket(bool uses_min_segments);
  TimePoint poll_transport(TimePoint now);
  void poll_flow_test(TimePoint now);
  void send_due_pings();
  void send_ping(const SocketAddress& server);
  bool read_port(const std::shared_ptr<Port>& port);
  void handle_udp_datagram(const std::shared_ptr<Port>& port, ByteView datagram, TimePoint now);
  void select_answered_port(const std::shared_ptr<Port>& port);
  void select_retired_port(const std::shared_ptr<Port>& port);
  void retire_current_port();
  void retire_port(std::shared_ptr<Port> port);
  void log_silence();
  void close_oldest_port();

  ChannelIndex channel_;
  UplinkConfig config_;
  UplinkEnvironment environment_;
  // These start at a random address.
  AddressCursor udp_cursor_;
  AddressCursor ping_cursor_ = udp_cursor_;
  AddressCursor tcp_cursor_ = udp_cursor_;
  PingDatagram ping_;
  PingDatagram pong_ = make_pong(ping_).value();
  // It is told of no answer over UDP while `flow_limit_detector_` reports a limit.
  TransportSelector selector_;
  FlowLimitDetector flow_limit_detector_;
  std::shared_ptr<Port> flow_test_port_;
  TcpDialer tcp_dialer_;
  // Of the latest connection of `tcp_dialer_`.
  SocketAddress tcp_server_address_;
  // Follows the selector in flush().
  ChannelTransport transport_ = ChannelTransport::udp;
  UplinkState state_;
  UplinkFailure failure_;
  std::shared_ptr<Port> current_port_;
  // The one that the latest change_port() replaced, if any.
  std::weak_ptr<Port> previous_port_;
  bool is_current_port_answered_ = false;
  // The first change of port since the latest answer.
  TimePoint silence_start_time_ = no_deadline;
  bool is_silence_logged_ = false;
  std::deque<std::shared_ptr<Port>> retired_ports_;
  Bytes discarded_datagram_;
};

}  // namespace stackbond
