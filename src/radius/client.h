#pragma once

#include <deque>
#include <functional>
#include <list>

#include "provisioning/radius_config.h"
#include "radius/blocking_socket.h"
#include "radius/packet.h"
#include "radius/send_window.h"
#include "radius/status.h"

namespace stackbond::radius {

inline constexpr size_t max_batch_size = 250;

// Returns a request with the attributes that identify the group.
Packet make_request(Code code, const GroupOptions& options);

// Completes each request independently of the others.
class AsyncExchange {
 public:
  // By the key of the request: the verified response, or nothing if no server has answered.
  using Results = std::map<uint32_t, std::optional<Packet>>;

  virtual ~AsyncExchange() = default;

  // No other pending request may have `key`.
  virtual void start_request(uint32_t key, Packet request) = 0;
  // Sends and receives until no request is pending, or for `timeout`. Returns the requests that have ended.
  virtual Results collect_results(Duration timeout) = 0;
  // Returns how many further requests would be sent without a long wait.
  [[nodiscard]] virtual size_t get_free_capacity() const = 0;
};

// Sends each request to the first of a list of servers that answers it. Silent servers come last. A server that was
// paused may apply an Interim-Update after the session's Stop, so it gets that Stop again.
class Client final : public AsyncExchange {
 public:
  struct Options {
    std::vector<SocketAddress> servers;
    // It is called before each transmission. If it returns false, all pending requests end.
    std::function<bool()> may_send = [] { return true; };
    Duration retransmission_timeout = 2s;
    // The time from a silent server's latest failure to its next probe.
    Duration probe_interval = 5s;
    // If true, a probe is a copy of the latest answered request. Otherwise it is a pending request, so it goes only to
    // a server that is preferred to the one in use.
    bool may_copy_requests = false;
  };

  Client(Options options, Codec codec, Status& status);

  void start_request(uint32_t key, Packet request) override;
  Results collect_results(Duration timeout) override;
  [[nodiscard]] size_t get_free_capacity() const override;

 private:
  struct Server {
    SocketAddress address;
    SendWindow window;
    TimePoint last_response_time = distant_past;
    // It has answered nothing between the first transmission of a request and its failure, and nothing since.
    bool is_silent = false;
    TimePoint probe_time = distant_past;
    // By Acct-Session-Id, the sessions with an unanswered Interim-Update, each with its Stop once that is acknowledged.
    std::map<std::string, std::optional<Packet>> delayed_sessions;
    // From this time on, it has handled those updates. It is no_deadline from a failure until the next response.
    TimePoint settled_time = no_deadline;
  };

  struct Request {
    // A copy has none.
    std::optional<uint32_t> key;
    Packet packet;
    std::vector<const Server*> tried_servers;
  };

  struct Attempt {
    Request request;
    std::string datagram;
    uint64_t sequence_number = 0;
    TimePoint start_time;
    TimePoint deadline;
    int remaining_retransmission_count = 0;
    std::string failure_cause = "timeout; check that it runs, and has this host as a client with the same secret";
  };

  // A source port uses each identifier once.
  struct Port {
    Server* server = nullptr;
    BlockingSocket socket;
    int next_identifier = 0;
    std::map<uint8_t, Attempt> attempts;
  };

  // Returns null if `request` has tried every server.
  Server* select_server(const Request& request, TimePoint now);
  void send_requests(TimePoint now);
  void repeat_stops(Server& server, TimePoint now);
  // Call it for an attempt that has had no response in time.
  static void record_delayed_session(Server& server, const Request& request);
  void start_attempt(Server& server, Request request, bool is_probe, TimePoint now);
  // Handles the datagrams and timeouts of `port`.
  void poll_port(Port& port);
  void handle_datagram(Port& port, const std::string& datagram);
  void fail_attempt(Server& server, Attempt& attempt);
  void fail_port(Port& port, const std::string& cause);
  void clear_silence(Server& server);
  void cancel_requests();
  [[nodiscard]] bool has_pending_requests() const;

  Options options_;
  Codec codec_;
  Status& status_;
  std::vector<Server> servers_;
  std::deque<Request> unsent_requests_;
  std::list<Port> ports_;
  std::optional<Packet> last_answered_request_;
  Results results_;
};

}  // namespace stackbond::radius
