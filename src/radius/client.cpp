#include "radius/client.h"

#include <algorithm>
#include <deque>
#include <system_error>

#include "base/check.h"
#include "radius/blocking_socket.h"

namespace stackbond::radius {

// Sends the unanswered requests of a batch to one server.
class Client::Attempt {
 public:
  Attempt(Client& client, const SocketAddress& server, const std::vector<Packet>& requests,
          std::vector<std::optional<Packet>>& responses)
      : client_(client), server_(server), responses_(responses) {
    for (size_t index = 0; index < requests.size(); ++index) {
      const auto identifier = static_cast<uint8_t>(index);
      if (!responses[index]) unsent_.push_back({identifier, client.codec_.encode_request(requests[index], identifier)});
    }
  }

  // Returns why the server has answered no request, or an empty string if it has answered one.
  std::string exchange_datagrams() {
    try {
      const BlockingSocket socket = BlockingSocket::connect_to_peer(server_);
      while (client_.options_.may_send()) {
        send_due_requests(socket);
        if (in_flight_.empty()) break;
        if (const auto datagram = socket.receive_datagram(in_flight_.front().deadline - read_monotonic_clock()))
          handle_datagram(datagram->bytes);
      }
    } catch (const std::system_error& error) {
      failure_cause_ = error.code().message();
    }
    return last_response_time_ == distant_past ? failure_cause_ : "";
  }

 private:
  // More would overflow a server's socket buffer of the default size.
  static constexpr size_t max_in_flight_count = 64;
  static constexpr int max_transmission_count = 3;

  struct Request {
    uint8_t identifier = 0;
    std::string datagram;
    int transmission_count = 0;
    TimePoint deadline = distant_past;
  };

  void send_due_requests(const BlockingSocket& socket) {
    const TimePoint now = read_monotonic_clock();
    const Duration timeout = client_.options_.retransmission_timeout;
    const auto send_request = [&](Request request) {
      socket.send_datagram(server_, request.datagram);
      ++request.transmission_count;
      request.deadline = now + timeout;
      in_flight_.push_back(std::move(request));
    };
    for (; !in_flight_.empty() && in_flight_.front().deadline <= now; in_flight_.pop_front()) {
      if (in_flight_.front().transmission_count < max_transmission_count) {
        send_request(std::move(in_flight_.front()));
      } else if (now - last_response_time_ > max_transmission_count * timeout) {
        unsent_.clear();
      }
    }
    for (; !unsent_.empty() && in_flight_.size() < max_in_flight_count; unsent_.pop_front())
      send_request(std::move(unsent_.front()));
  }

  void handle_datagram(const std::string& datagram) {
    const auto request = std::ranges::find(in_flight_, peek_identifier(datagram), &Request::identifier);
    // A retransmission may get a second response.
    if (request == in_flight_.end()) return;
    try {
      responses_[request->identifier] = client_.codec_.decode_response(datagram, request->datagram);
      last_response_time_ = read_monotonic_clock();
      in_flight_.erase(request);
    } catch (const std::invalid_argument& error) {
      client_.status_.count_event(Event::invalid);
      failure_cause_ = error.what();
    }
  }

  Client& client_;
  SocketAddress server_;
  std::vector<std::optional<Packet>>& responses_;
  std::deque<Request> unsent_;
  // In the order of their deadlines.
  std::deque<Request> in_flight_;
  TimePoint last_response_time_ = distant_past;
  std::string failure_cause_ = "timeout; check that it runs, and has this host as a client with the same secret";
};

Packet make_request(Code code, const GroupOptions& options) {
  return {code,
          {{options.nas_address.is_ipv4() ? "NAS-IP-Address" : "NAS-IPv6-Address", options.nas_address.to_string()},
           {"NAS-Identifier", options.nas_identifier}}};
}

std::vector<std::optional<Packet>> Client::exchange_packets(const std::vector<Packet>& requests) {
  STACKBOND_CHECK(requests.size() <= max_batch_size);
  std::vector<std::optional<Packet>> responses(requests.size());
  const auto count_unanswered = [&] { return std::ranges::count(responses, std::optional<Packet>()); };
  for (const SocketAddress& server : options_.servers) {
    const auto request_count = count_unanswered();
    if (request_count == 0 || read_monotonic_clock() < holddown_end_times_[server]) continue;
    const std::string cause = Attempt(*this, server, requests, responses).exchange_datagrams();
    if (!options_.may_send()) break;
    status_.count_event(Event::answered, request_count - count_unanswered());
    status_.count_event(Event::unanswered, count_unanswered());
    if (!cause.empty()) holddown_end_times_[server] = read_monotonic_clock() + options_.holddown_time;
    const std::string name = server.to_string();
    status_.set_problem(name,
                        cause.empty() ? "" : fmt::format("RADIUS server {} gives no valid answer: {}", name, cause));
  }
  return responses;
}

}  // namespace stackbond::radius
