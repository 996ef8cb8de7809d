#include "radius/server_pool.h"

#include <algorithm>

namespace stackbond::radius {

ServerPool::ServerPool(Options options, PortTransport& transport, RandomSource& random, Status& status)
    : options_(std::move(options)), codec_(options_.secret), transport_(transport), random_(random), status_(status) {
  for (const SocketAddress& address : options_.servers) servers_.push_back({address});
}

bool ServerPool::has_capacity(TimePoint now) const {
  const std::optional<size_t> index = select_server({}, now);
  return index && servers_[*index].window.is_open(now);
}

bool ServerPool::is_silent() const { return std::ranges::all_of(servers_, &Server::is_silent); }

void ServerPool::start_request(Packet packet, Callback callback, TimePoint now, bool may_use_backup) {
  route_request({.packet = std::move(packet), .callback = std::move(callback), .may_use_backup = may_use_backup}, now);
}

void ServerPool::start_direct_request(size_t server_index, Packet packet, Callback callback, TimePoint now) {
  Request request{std::move(packet), std::move(callback), ServerSet().set(), /*is_direct=*/true};
  const Server& server = servers_.at(server_index);
  const bool is_responsive = !server.is_silent && now < server.last_response_time + probe_interval;
  if ((is_responsive || server.probe_time <= now) && server.window.is_open(now)) {
    start_attempt(server_index, std::move(request), /*is_probe=*/true, now);
  } else {
    finished_requests_.push_back(std::move(request));
  }
}

std::optional<size_t> ServerPool::select_server(ServerSet excluded_servers, TimePoint now) const {
  std::optional<size_t> silent_index;
  for (size_t index = 0; index < servers_.size(); ++index) {
    const Server& server = servers_[index];
    if (excluded_servers[index]) continue;
    if (!server.is_silent || (!options_.may_copy_requests && server.probe_time <= now)) return index;
    if (!silent_index) silent_index = index;
  }
  return silent_index;
}

void ServerPool::route_request(Request request, TimePoint now) {
  const std::optional<size_t> index = select_server(request.excluded_servers, now);
  request.result.needs_backup = index > size_t{0} && !request.may_use_backup;
  if (!index || request.result.needs_backup) return finished_requests_.push_back(std::move(request));
  const Server& server = servers_[*index];
  if (!server.window.is_open(now)) {
    // The caller's retry may reach a recovered server sooner than the queue of a silent one drains.
    return (server.is_silent ? finished_requests_ : waiting_requests_).push_back(std::move(request));
  }
  // A request that has no responsive server left gets its retransmissions.
  bool is_probe = false;
  for (size_t other = 0; other < servers_.size(); ++other)
    is_probe |= server.is_silent && !servers_[other].is_silent && !request.excluded_servers[other];
  start_attempt(*index, std::move(request), is_probe, now);
}

void ServerPool::start_attempt(size_t server_index, Request request, bool is_probe, TimePoint now) {
  constexpr int max_retransmission_count = 2;
  Server& server = servers_[server_index];
  const bool needs_port = !ports_.contains(server.port_id) || ports_.at(server.port_id).next_identifier > UINT8_MAX;
  const auto identifier = static_cast<uint8_t>(needs_port ? 0 : ports_.at(server.port_id).next_identifier);
  std::string datagram;
  try {
    datagram = codec_.encode_request(request.packet, identifier, random_);
  } catch (const std::exception& error) {
    status_.count_event(Event::invalid);
    spdlog::warn("cannot encode a RADIUS request: subscriber={} cause={}",
                 request.packet.find_value("User-Name").value_or(""), error.what());
    return finished_requests_.push_back(std::move(request));
  }
  if (needs_port) server.port_id = PortId{++last_port_id_};
  Port& port = ports_[server.port_id];
  port.server_index = server_index;
  ++port.next_identifier;
  transport_.send_datagram(server.port_id, server.address, datagram);
  request.excluded_servers.set(server_index);
  for (size_t index = 0; index < servers_.size(); ++index) {
    if (servers_[index].is_silent) request.result.silent_servers.set(index);
  }
  server.probe_time = now + retransmission_timeout + probe_interval;
  port.attempts[identifier] = {std::move(request), std::move(datagram), server.window.add_request(now), now,
                               is_probe ? 0 : max_retransmission_count};
  timeouts_.push_back({now + retransmission_timeout, server.port_id, identifier});
}

Packet ServerPool::verify_response(Server& server, std::string_view datagram, const Attempt& attempt) const {
  Packet response = codec_.decode_response(datagram, attempt.datagram);
  auto has_signed_code = server.signed_codes[static_cast<size_t>(response.code)];
  if (response.has_message_authenticator) {
    has_signed_code = true;
  } else if (response.code != Code::accounting_response &&
             options_.requires_message_authenticator.value_or(has_signed_code)) {
    throw std::invalid_argument("the packet has no Message-Authenticator; see require_message_authenticator");
  }
  return response;
}

void ServerPool::handle_datagram(PortId port_id, std::string_view datagram, TimePoint now) {
  const std::optional<uint8_t> identifier = peek_identifier(datagram);
  const auto port = ports_.find(port_id);
  // A retransmission may get a second response.
  if (!identifier || port == ports_.end() || !port->second.attempts.contains(*identifier)) return;
  const size_t server_index = port->second.server_index;
  Server& server = servers_[server_index];
  Attempt& pending_attempt = port->second.attempts.at(*identifier);
  try {
    pending_attempt.request.result.response = verify_response(server, datagram, pending_attempt);
  } catch (const std::invalid_argument& error) {
    status_.count_event(Event::invalid);
    pending_attempt.error = error.what();
    return;
  }
  status_.count_event(Event::answered);
  Attempt attempt = remove_attempt(port_id, *identifier);
  server.last_response_time = now;
  server.window.add_response(attempt.sequence_number, now);
  clear_silence(server);
  if (options_.may_copy_requests) {
    last_answered_request_ = attempt.request.packet;
  } else {
    // The later servers get no probe, so nothing would ever end their problems.
    for (size_t index = server_index; index < servers_.size(); ++index) clear_silence(servers_[index]);
  }
  attempt.request.result.server_index = server_index;
  finished_requests_.push_back(std::move(attempt.request));
}

void ServerPool::handle_port_error(PortId port_id, const std::string& cause, TimePoint now) {
  while (ports_.contains(port_id)) {
    const Port& port = ports_.at(port_id);
    const size_t server_index = port.server_index;
    fail_attempt(server_index, remove_attempt(port_id, port.attempts.begin()->first), cause, now);
  }
}

void ServerPool::handle_timeout(const Timeout& timeout, TimePoint now) {
  const auto port = ports_.find(timeout.port_id);
  if (port == ports_.end() || !port->second.attempts.contains(timeout.identifier)) return;
  const size_t server_index = port->second.server_index;
  Attempt& attempt = port->second.attempts.at(timeout.identifier);
  attempt.request.result.timed_out_servers.set(server_index);
  if (attempt.remaining_retransmission_count-- > 0) {
    transport_.send_datagram(timeout.port_id, servers_[server_index].address, attempt.datagram);
    return timeouts_.push_back({now + retransmission_timeout, timeout.port_id, timeout.identifier});
  }
  attempt.request.result.was_ignored |= servers_[server_index].last_response_time >= attempt.start_time;
  const std::string cause = attempt.error.empty()
                                ? "timeout; check that it runs, and has this host as a client with the same secret"
                                : attempt.error;
  fail_attempt(server_index, remove_attempt(timeout.port_id, timeout.identifier), cause, now);
}

ServerPool::Attempt ServerPool::remove_attempt(PortId port_id, uint8_t identifier) {
  auto& attempts = ports_.at(port_id).attempts;
  Attempt attempt = std::move(attempts.extract(identifier).mapped());
  if (attempts.empty()) {
    ports_.erase(port_id);
    transport_.close_port(port_id);
  }
  return attempt;
}

void ServerPool::fail_attempt(size_t server_index, Attempt attempt, const std::string& cause, TimePoint now) {
  Server& server = servers_[server_index];
  status_.count_event(Event::unanswered);
  server.window.remove_request(attempt.sequence_number);
  // A direct request also goes to a server that is not in use, which has no problem to report.
  if (server.last_response_time < attempt.start_time && !attempt.request.is_direct) {
    server.is_silent = true;
    server.probe_time = now + probe_interval;
    const std::string name = server.address.to_string();
    status_.set_problem(name, fmt::format("RADIUS server {} gives no valid answer: {}", name, cause));
  }
  waiting_requests_.push_back(std::move(attempt.request));
}

void ServerPool::clear_silence(Server& server) {
  if (std::exchange(server.is_silent, false)) status_.set_problem(server.address.to_string(), "");
}

void ServerPool::poll(TimePoint now) {
  for (; !timeouts_.empty() && timeouts_.front().deadline <= now; timeouts_.pop_front())
    handle_timeout(timeouts_.front(), now);
  for (size_t index = 0; index < servers_.size(); ++index) {
    Server& server = servers_[index];
    server.window.expire_entries(now);
    if (last_answered_request_ && server.is_silent && server.probe_time <= now)
      start_attempt(index, {*last_answered_request_, {}, ServerSet().set()}, /*is_probe=*/true, now);
  }
  for (Request& request : std::exchange(waiting_requests_, {})) route_request(std::move(request), now);
  for (const Request& request : std::exchange(finished_requests_, {})) {
    if (request.callback) request.callback(request.result);
  }
}

TimePoint ServerPool::get_deadline(TimePoint now) const {
  if (!finished_requests_.empty()) return now;
  TimePoint deadline = timeouts_.empty() ? no_deadline : timeouts_.front().deadline;
  if (!waiting_requests_.empty()) deadline = std::min(deadline, now + SendWindow::burst_interval);
  for (const Server& server : servers_) {
    if (last_answered_request_ && server.is_silent) deadline = std::min(deadline, server.probe_time);
  }
  return deadline;
}

}  // namespace stackbond::radius
