#include "agent/daemon/server_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "agent/daemon/uplink_state.h"

namespace stackbond {
namespace {

// After a failed lookup, and at first after the start or a channel's failure, whose cause may be a new record.
constexpr Duration min_lookup_interval = 1s;
constexpr Duration max_lookup_interval = 30s;
constexpr const char* system_source = "system";

}  // namespace

std::set<IpAddress> read_name_servers(const std::vector<std::filesystem::path>& paths) {
  // Each takes one socket per uplink.
  constexpr size_t max_name_server_count = 16;
  std::set<IpAddress> name_servers;
  for (const std::filesystem::path& path : paths) {
    if (std::error_code error; !std::filesystem::is_regular_file(path, error)) continue;
    std::ifstream file(path);
    for (std::string line; name_servers.size() < max_name_server_count && std::getline(file, line);) {
      std::string keyword;
      std::string value;
      std::istringstream(line) >> keyword >> value;
      // The interface of the socket replaces the zone of a link-local address.
      const auto address = IpAddress::parse(value.substr(0, value.find('%')));
      if (keyword == "nameserver" && address && !address->is_loopback()) name_servers.insert(*address);
    }
  }
  return name_servers;
}

void ServerResolver::Schedule::restart(Duration first_interval, TimePoint now) {
  interval = first_interval;
  due_time = std::min(due_time, now + interval);
}

void ServerResolver::Schedule::advance(TimePoint now) {
  due_time = now + interval;
  interval = std::min(2 * interval, max_lookup_interval);
}

ServerResolver::ServerResolver(HostAndPort server, std::vector<UplinkConfig> uplinks, EventLoop& loop,
                               EventLoop::Handler handle_change, std::vector<std::filesystem::path> resolver_paths)
    : server_(std::move(server)),
      uplinks_(std::move(uplinks)),
      resolver_paths_(std::move(resolver_paths)),
      loop_(loop),
      handle_change_(std::move(handle_change)) {
  if (const auto address = IpAddress::parse(server_.host)) {
    book_.set_addresses(system_source, address->is_ipv4(), {{*address, server_.port}});
    return;
  }
  system_schedule_ = {distant_past, min_lookup_interval};
  check_time_ = distant_past;
}

TimePoint ServerResolver::poll(TimePoint now) {
  if (now >= check_time_) check_working_addresses(now);
  if (!system_lookup_ && now >= system_schedule_.due_time) start_system_lookup(now);
  TimePoint deadline = no_deadline;
  if (system_lookup_) {
    deadline = system_lookup_->poll(now);
    if (apply_answer(system_source, *system_lookup_)) uplink_schedule_.restart(DnsLookup::answer_timeout, now);
    if (system_lookup_->is_complete()) finish_system_lookup(now);
  }
  if (now >= uplink_schedule_.due_time) start_uplink_lookups(now);
  for (auto& [source, lookup] : uplink_lookups_) {
    deadline = std::min(deadline, lookup.poll(now));
    apply_answer(source, lookup);
  }
  return std::min(
      {deadline, check_time_, system_lookup_ ? no_deadline : system_schedule_.due_time, uplink_schedule_.due_time});
}

void ServerResolver::check_working_addresses(TimePoint now) {
  check_time_ = now + min_lookup_interval;
  const std::vector<SocketAddress> working_addresses = list_working_addresses_();
  book_.confirm_answer(working_addresses);
  if (std::exchange(working_channel_count_, working_addresses.size()) <= working_addresses.size()) return;
  system_schedule_.restart(min_lookup_interval, now);
  uplink_schedule_.restart(DnsLookup::answer_timeout, now);
}

void ServerResolver::start_system_lookup(TimePoint now) {
  if (uplink_schedule_.due_time == no_deadline) uplink_schedule_.restart(DnsLookup::answer_timeout, now);
  system_lookup_.emplace(loop_, server_.host, DnsLookup::Database::hosts_file);
  if (!system_lookup_->get_error().empty()) system_lookup_.emplace(loop_, server_.host, DnsLookup::Database::dns);
}

void ServerResolver::finish_system_lookup(TimePoint now) {
  const std::string error = system_lookup_->get_error();
  system_lookup_.reset();
  if (std::exchange(last_error_, error) != error && !error.empty())
    spdlog::warn("cannot resolve {}: {}", server_.host, error);
  system_schedule_.advance(now);
  if (error.empty()) return;
  system_schedule_.due_time = now + min_lookup_interval;
  // c-ares skips the link-local name servers of resolv.conf, and the uplinks' lookups do not.
  if (get_address_lists().empty() && uplink_lookups_.empty()) uplink_schedule_.due_time = now;
}

void ServerResolver::start_uplink_lookups(TimePoint now) {
  uplink_lookups_.clear();
  if (!system_lookup_ && last_error_.empty() && book_.try_trust_source(system_source, list_working_addresses_())) {
    uplink_schedule_.due_time = no_deadline;
    return;
  }
  if (get_address_lists().empty()) uplink_schedule_.interval = DnsLookup::answer_timeout;
  uplink_schedule_.advance(now);
  const std::set<IpAddress> name_servers = read_name_servers(resolver_paths_);
  for (size_t index = 0; index < uplinks_.size(); ++index) {
    const UplinkConfig& uplink = uplinks_[index];
    if (!uplink.is_enabled()) continue;
    const UplinkState state = read_uplink_state(uplink);
    for (const IpAddress& address : name_servers) {
      if (std::ranges::count(state.addresses, address.is_ipv4(), &IpAddress::is_ipv4) == 0) continue;
      constexpr uint16_t dns_port = 53;
      const DnsLookup::Route route{address, uplink.interface,
                                   select_source_address(uplink, state, {address, dns_port})};
      uplink_lookups_.try_emplace(fmt::format("{} through channel {}", address.to_string(), index), loop_, server_.host,
                                  DnsLookup::Database::dns, route);
    }
  }
}

bool ServerResolver::apply_answer(const std::string& source, DnsLookup& lookup) {
  if (!lookup.take_change()) return false;
  const std::vector<SocketAddress> working_addresses = list_working_addresses_();
  book_.confirm_answer(working_addresses);
  bool has_changed = false;
  for (const bool is_ipv4 : {true, false}) {
    const auto answer = lookup.get_addresses(is_ipv4);
    if (!answer) continue;
    std::vector<SocketAddress> addresses;
    for (const IpAddress& address : *answer) addresses.push_back({address, server_.port});
    has_changed = book_.set_addresses(source, is_ipv4, std::move(addresses)) || has_changed;
  }
  if (!has_changed) return false;
  book_.confirm_answer(working_addresses);
  loop_.defer_call(handle_change_);
  return true;
}

}  // namespace stackbond
