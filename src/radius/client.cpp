#include "radius/client.h"

#include <algorithm>
#include <system_error>

namespace stackbond::radius {
namespace {

bool has_status_type(const Packet& request, const char* type) { return request.find_value("Acct-Status-Type") == type; }

std::string get_session_id(const Packet& request) { return request.find_value("Acct-Session-Id").value_or(""); }

}  // namespace

Packet make_request(Code code, const GroupOptions& options) {
  return {code,
          {{options.nas_address.is_ipv4() ? "NAS-IP-Address" : "NAS-IPv6-Address", options.nas_address.to_string()},
           {"NAS-Identifier", options.nas_identifier}}};
}

Client::Client(Options options, Codec codec, Status& status)
    : options_(std::move(options)), codec_(std::move(codec)), status_(status) {
  for (const SocketAddress& address : options_.servers) {
    // The problem that an earlier client has reported ends like one of this client.
    servers_.push_back({.address = address,
                        .window = SendWindow(options_.retransmission_timeout),
                        .is_silent = status.to_record().problems().contains(address.to_string())});
  }
}

void Client::start_request(uint32_t key, Packet request) { unsent_requests_.push_back({key, std::move(request)}); }

Client::Results Client::collect_results(Duration timeout) {
  constexpr Duration timer_resolution = 10ms;
  const TimePoint deadline = read_monotonic_clock() + timeout;
  while (options_.may_send()) {
    for (Port& port : ports_) poll_port(port);
    ports_.remove_if([](const Port& port) { return port.attempts.empty(); });
    send_requests(read_monotonic_clock());
    if (!has_pending_requests() || read_monotonic_clock() >= deadline) return std::exchange(results_, {});
    std::vector<int> descriptors;
    for (const Port& port : ports_) descriptors.push_back(port.socket.get_descriptor());
    wait_until_any_readable(descriptors, timer_resolution);
  }
  cancel_requests();
  return std::exchange(results_, {});
}

size_t Client::get_free_capacity() const {
  size_t capacity = 0;
  for (const Server& server : servers_) capacity = std::max(capacity, server.window.get_size());
  const size_t waiting_count =
      std::ranges::count_if(unsent_requests_, [](const Request& request) { return request.tried_servers.empty(); });
  return capacity - std::min(capacity, waiting_count);
}

Client::Server* Client::select_server(const Request& request, TimePoint now) {
  Server* silent_server = nullptr;
  for (Server& server : servers_) {
    if (std::ranges::count(request.tried_servers, &server) > 0) continue;
    if (!server.is_silent || (!options_.may_copy_requests && server.probe_time <= now)) return &server;
    if (silent_server == nullptr) silent_server = &server;
  }
  return silent_server;
}

void Client::send_requests(TimePoint now) {
  for (Server& server : servers_) {
    server.window.expire_entries(now);
    if (options_.may_copy_requests && last_answered_request_ && server.is_silent && server.probe_time <= now)
      start_attempt(server, {.packet = *last_answered_request_}, true, now);
    repeat_stops(server, now);
  }
  for (Request& request : std::exchange(unsent_requests_, {})) {
    Server* const server = select_server(request, now);
    // After a failure, the caller's retry may reach a recovered server sooner than the queue of a silent one drains.
    if (server == nullptr || (!request.tried_servers.empty() && server->is_silent && !server->window.is_open(now))) {
      results_[request.key.value()] = std::nullopt;
    } else if (server->window.is_open(now)) {
      // A request that has no responsive server left gets the full timeout.
      const bool is_probe = server->is_silent && std::ranges::any_of(servers_, [&](const Server& other) {
                              return !other.is_silent && std::ranges::count(request.tried_servers, &other) == 0;
                            });
      start_attempt(*server, std::move(request), is_probe, now);
    } else {
      unsent_requests_.push_back(std::move(request));
    }
  }
}

void Client::repeat_stops(Server& server, TimePoint now) {
  auto& sessions = server.delayed_sessions;
  if (server.settled_time == no_deadline && server.probe_time <= now) {
    const auto stopped = std::ranges::find_if(sessions, [](const auto& entry) { return entry.second.has_value(); });
    if (stopped != sessions.end()) start_attempt(server, {.packet = *stopped->second}, true, now);
  }
  while (server.settled_time <= now && !sessions.empty() && server.window.is_open(now)) {
    if (std::optional<Packet> stop = std::move(sessions.extract(sessions.begin()).mapped()))
      start_attempt(server, {.packet = std::move(*stop)}, false, now);
  }
}

void Client::record_delayed_session(Server& server, const Request& request) {
  // A server that never returns must not use up the memory.
  constexpr size_t max_session_count = 100'000;
  const bool is_repeated_stop = !request.key && has_status_type(request.packet, "Stop");
  if (!is_repeated_stop && !has_status_type(request.packet, "Interim-Update")) return;
  server.settled_time = no_deadline;
  if (server.delayed_sessions.size() >= max_session_count) return;
  std::optional<Packet>& stop = server.delayed_sessions[get_session_id(request.packet)];
  if (is_repeated_stop) stop = request.packet;
}

void Client::start_attempt(Server& server, Request request, bool is_probe, TimePoint now) {
  constexpr int max_retransmission_count = 2;
  request.tried_servers.push_back(&server);
  server.probe_time = now + options_.retransmission_timeout + options_.probe_interval;
  Attempt attempt{.request = std::move(request),
                  .sequence_number = server.window.add_request(now),
                  .start_time = now,
                  .deadline = now + options_.retransmission_timeout,
                  .remaining_retransmission_count = is_probe ? 0 : max_retransmission_count};
  auto port = std::ranges::find_if(
      ports_, [&](const Port& other) { return other.server == &server && other.next_identifier <= UINT8_MAX; });
  try {
    if (port == ports_.end())
      port = ports_.insert(port, Port{&server, BlockingSocket::connect_to_peer(server.address)});
    const auto identifier = static_cast<uint8_t>(port->next_identifier++);
    attempt.datagram = codec_.encode_request(attempt.request.packet, identifier);
    if (options_.may_send()) port->socket.send_datagram(server.address, attempt.datagram);
    port->attempts[identifier] = attempt;
  } catch (const std::system_error& error) {
    attempt.failure_cause = error.code().message();
    fail_attempt(server, attempt);
    if (port != ports_.end()) fail_port(*port, attempt.failure_cause);
  }
}

void Client::poll_port(Port& port) {
  // The responses that have arrived by this time are read before any timeout is handled.
  const TimePoint now = read_monotonic_clock();
  try {
    for (int index = 0; index <= UINT8_MAX; ++index) {
      const auto datagram = port.socket.receive_datagram({});
      if (!datagram) break;
      handle_datagram(port, datagram->bytes);
    }
    for (auto entry = port.attempts.begin(); entry != port.attempts.end();) {
      Attempt& attempt = entry->second;
      if (attempt.deadline > now) {
        ++entry;
      } else if (attempt.remaining_retransmission_count-- > 0) {
        attempt.deadline = now + options_.retransmission_timeout;
        if (options_.may_send()) port.socket.send_datagram(port.server->address, attempt.datagram);
      } else {
        record_delayed_session(*port.server, attempt.request);
        fail_attempt(*port.server, attempt);
        entry = port.attempts.erase(entry);
      }
    }
  } catch (const std::system_error& error) {
    fail_port(port, error.code().message());
  }
}

void Client::handle_datagram(Port& port, const std::string& datagram) {
  const std::optional<uint8_t> identifier = peek_identifier(datagram);
  const auto entry = identifier ? port.attempts.find(*identifier) : port.attempts.end();
  // A retransmission may get a second response.
  if (entry == port.attempts.end()) return;
  Attempt& attempt = entry->second;
  try {
    Packet response = codec_.decode_response(datagram, attempt.datagram);
    if (attempt.request.key) results_[*attempt.request.key] = std::move(response);
  } catch (const std::invalid_argument& error) {
    status_.count_event(Event::invalid);
    attempt.failure_cause = error.what();
    return;
  }
  status_.count_event(Event::answered);
  Server& server = *port.server;
  server.last_response_time = read_monotonic_clock();
  server.window.add_response(attempt.sequence_number, server.last_response_time);
  // Its threads may finish the requests of its socket buffer in any order.
  server.settled_time = std::min(server.settled_time, server.last_response_time + options_.retransmission_timeout);
  if (attempt.request.key && has_status_type(attempt.request.packet, "Stop")) {
    for (Server& other : servers_) {
      const auto session = other.delayed_sessions.find(get_session_id(attempt.request.packet));
      if (session != other.delayed_sessions.end()) session->second = attempt.request.packet;
    }
  }
  clear_silence(server);
  // The later servers get no probe, so nothing would ever end their problems.
  if (!options_.may_copy_requests) {
    for (size_t index = &server - servers_.data(); index < servers_.size(); ++index) clear_silence(servers_[index]);
  }
  last_answered_request_ = std::move(attempt.request.packet);
  port.attempts.erase(entry);
}

void Client::fail_attempt(Server& server, Attempt& attempt) {
  status_.count_event(Event::unanswered);
  server.window.remove_request(attempt.sequence_number);
  if (attempt.request.key) unsent_requests_.push_back(std::move(attempt.request));
  // The repeat of a Stop also goes to a server that is not in use, which has no problem to report.
  if (server.last_response_time >= attempt.start_time || (!attempt.request.key && !options_.may_copy_requests)) return;
  server.is_silent = true;
  server.probe_time = read_monotonic_clock() + options_.probe_interval;
  const std::string name = server.address.to_string();
  status_.set_problem(name, fmt::format("RADIUS server {} gives no valid answer: {}", name, attempt.failure_cause));
}

void Client::fail_port(Port& port, const std::string& cause) {
  port.next_identifier = UINT8_MAX + 1;
  for (auto& [identifier, attempt] : std::exchange(port.attempts, {})) {
    attempt.failure_cause = cause;
    fail_attempt(*port.server, attempt);
  }
}

void Client::clear_silence(Server& server) {
  if (std::exchange(server.is_silent, false)) status_.set_problem(server.address.to_string(), "");
}

void Client::cancel_requests() {
  for (Port& port : std::exchange(ports_, {})) {
    for (auto& [identifier, attempt] : port.attempts) unsent_requests_.push_back(std::move(attempt.request));
  }
  for (const Request& request : std::exchange(unsent_requests_, {})) {
    if (request.key) results_[*request.key] = std::nullopt;
  }
}

bool Client::has_pending_requests() const {
  return !unsent_requests_.empty() || std::ranges::any_of(ports_, [](const Port& port) {
    return std::ranges::any_of(port.attempts, [](const auto& entry) { return entry.second.request.key.has_value(); });
  });
}

}  // namespace stackbond::radius
