#pragma once

#include <bitset>
#include <deque>
#include <functional>

#include "provisioning/radius_config.h"
#include "radius/codec.h"
#include "radius/send_window.h"
#include "radius/status.h"

namespace stackbond::radius {

// Identifies a UDP socket of a ServerPool. Never reused.
enum class PortId : uint64_t {};

// The sockets of a ServerPool. An implementation never calls the pool from one of these functions.
class PortTransport {
 public:
  virtual ~PortTransport() = default;
  // The first call for `port_id` opens the socket, which then exchanges datagrams only with `server`.
  virtual void send_datagram(PortId port_id, const SocketAddress& server, std::string_view datagram) = 0;
  virtual void close_port(PortId port_id) = 0;
};

// By index in the list of servers.
using ServerSet = std::bitset<max_server_count>;

struct RequestResult {
  // Nothing if no server has answered, or if the request cannot be encoded.
  std::optional<Packet> response;
  // Of the server that has answered.
  size_t server_index = 0;
  // These left a transmission unanswered, so they may still process a copy of the request, even after a response.
  ServerSet timed_out_servers;
  // These were silent when the request was sent, so it may have passed them over.
  ServerSet silent_servers;
  // A server on which it has failed has answered other requests meanwhile.
  bool was_ignored = false;
  // It has ended without a response, because it may go only to the first server.
  bool needs_backup = false;
};

// Sends each request to the first of a list of servers that answers it. Silent servers come last. Sans-I/O.
class ServerPool {
 public:
  static constexpr Duration retransmission_timeout = 2s;
  // The time from a silent server's latest failure to its next probe.
  static constexpr Duration probe_interval = 5s;

  struct Options {
    std::vector<SocketAddress> servers;
    std::string secret;
    // See GroupOptions.
    std::optional<bool> requires_message_authenticator;
    // If true, a probe is a copy of the latest answered request. Otherwise it is a new request, so it goes only to a
    // server that is preferred to the one in use.
    bool may_copy_requests = false;
  };
  // It is called from poll().
  using Callback = std::function<void(const RequestResult&)>;

  ServerPool(Options options, PortTransport& transport, RandomSource& random, Status& status);

  // Returns whether start_request() would send at once.
  [[nodiscard]] bool has_capacity(TimePoint now) const;
  // Returns whether every server is silent.
  [[nodiscard]] bool is_silent() const;
  void start_request(Packet packet, Callback callback, TimePoint now, bool may_use_backup = true);
  // Sends `packet` to one server, without retransmission. It fails at once unless that server answers others or is due
  // for a probe.
  void start_direct_request(size_t server_index, Packet packet, Callback callback, TimePoint now);

  void handle_datagram(PortId port_id, std::string_view datagram, TimePoint now);
  // Call it when the socket fails, or reports an ICMP error.
  void handle_port_error(PortId port_id, const std::string& cause, TimePoint now);
  // Handles timeouts and calls the callbacks. Call it after the datagrams that have arrived.
  void poll(TimePoint now);
  [[nodiscard]] TimePoint get_deadline(TimePoint now) const;

 private:
  struct Server {
    SocketAddress address;
    SendWindow window{retransmission_timeout};
    TimePoint last_response_time = distant_past;
    // It has answered nothing between the first transmission of a request and its failure, and nothing since.
    bool is_silent = false;
    TimePoint probe_time = distant_past;
    // The codes of the responses that it has sent with a Message-Authenticator.
    std::bitset<UINT8_MAX + 1> signed_codes;
    // The port that takes the next request.
    PortId port_id{};
  };

  struct Request {
    Packet packet;
    // A probe has none.
    Callback callback;
    // The servers that it has tried or must not try.
    ServerSet excluded_servers;
    bool is_direct = false;
    bool may_use_backup = true;
    RequestResult result;
  };

  struct Attempt {
    Request request;
    std::string datagram;
    uint64_t sequence_number = 0;
    TimePoint start_time;
    int remaining_retransmission_count = 0;
    // Why the latest response was discarded.
    std::string error;
  };

  // A source port uses each identifier once, so that no late response matches another request.
  struct Port {
    size_t server_index = 0;
    int next_identifier = 0;
    std::map<uint8_t, Attempt> attempts;
  };

  struct Timeout {
    TimePoint deadline;
    PortId port_id{};
    uint8_t identifier = 0;
  };

  [[nodiscard]] std::optional<size_t> select_server(ServerSet excluded_servers, TimePoint now) const;
  void route_request(Request request, TimePoint now);
  void start_attempt(size_t server_index, Request request, bool is_probe, TimePoint now);
  // Throws std::invalid_argument.
  Packet verify_response(Server& server, std::string_view datagram, const Attempt& attempt) const;
  void handle_timeout(const Timeout& timeout, TimePoint now);
  // Closes the port if that was its last attempt.
  Attempt remove_attempt(PortId port_id, uint8_t identifier);
  void fail_attempt(size_t server_index, Attempt attempt, const std::string& cause, TimePoint now);
  void clear_silence(Server& server);

  Options options_;
  Codec codec_;
  PortTransport& transport_;
  RandomSource& random_;
  Status& status_;
  std::vector<Server> servers_;
  std::map<PortId, Port> ports_;
  uint64_t last_port_id_ = 0;
  // In the order of their deadlines. An entry may outlast its attempt.
  std::deque<Timeout> timeouts_;
  // The requests that wait for a server's window.
  std::vector<Request> waiting_requests_;
  std::vector<Request> finished_requests_;
  std::optional<Packet> last_answered_request_;
};

}  // namespace stackbond::radius
