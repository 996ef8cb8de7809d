#include "agent/daemon/dns_lookup.h"

#include <ares.h>

#include <algorithm>

#include "net/native_address.h"

namespace stackbond {

DnsLookup::DnsLookup(EventLoop& loop, const std::string& name, Database database, const std::optional<Route>& route)
    : loop_(loop) {
  const int status = open_channel(database, route);
  for (const bool is_ipv4 : {true, false}) {
    // A lookup of both families at once succeeds if either query does, and hides the failure of the other.
    const ares_addrinfo_hints hints{.ai_flags = ARES_AI_NOSORT, .ai_family = is_ipv4 ? AF_INET : AF_INET6};
    Query* const query = &queries_[is_ipv4 ? 1 : 0];
    if (status == ARES_SUCCESS) {
      ares_getaddrinfo(channel_, name.c_str(), nullptr, &hints, handle_result, query);
    } else {
      handle_result(query, status, 0, nullptr);
    }
    // For a name that the hosts file lacks, c-ares 1.18 reports that no server could be contacted.
    if (database == Database::hosts_file && query->status == ARES_ECONNREFUSED) query->status = ARES_ENOTFOUND;
  }
}

DnsLookup::~DnsLookup() {
  if (channel_ != nullptr) ares_destroy(channel_);
}

int DnsLookup::open_channel(Database database, const std::optional<Route>& route) {
  static const int library_status = ares_library_init(ARES_LIB_INIT_ALL);
  if (library_status != ARES_SUCCESS) return library_status;
  std::string lookups = database == Database::hosts_file ? "f" : "b";
  ares_options options{.flags = ARES_FLAG_EDNS,
                       .timeout = static_cast<int>(answer_timeout / 1ms),
                       .tries = 2,
                       .lookups = lookups.data(),
                       .sock_state_cb = handle_socket_state,
                       .sock_state_cb_data = this};
  constexpr int mask = ARES_OPT_FLAGS | ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_LOOKUPS | ARES_OPT_SOCK_STATE_CB;
  const int status = ares_init_options(&channel_, &options, mask);
  if (status != ARES_SUCCESS || !route) return status;
  ares_set_local_dev(channel_, route->interface.c_str());
  ares_addr_node server{.family = get_address_family(route->name_server)};
  std::ranges::copy(route->name_server.get_bytes(), reinterpret_cast<uint8_t*>(&server.addr));
  if (route->name_server.is_ipv4()) {
    ares_set_local_ip4(channel_, route->source_address.to_ipv4());
  } else {
    ares_set_local_ip6(channel_, route->source_address.get_bytes().data());
  }
  return ares_set_servers(channel_, &server);
}

void DnsLookup::handle_socket_state(void* lookup, int descriptor, int is_readable, int is_writable) {
  DnsLookup& self = *static_cast<DnsLookup*>(lookup);
  if (is_readable == 0 && is_writable == 0) {
    if (std::erase(self.descriptors_, descriptor) > 0) self.loop_.remove_descriptor(descriptor);
    return;
  }
  if (std::ranges::count(self.descriptors_, descriptor) == 0) {
    self.descriptors_.push_back(descriptor);
    self.loop_.add_descriptor(
        descriptor, [&self, descriptor] { ares_process_fd(self.channel_, descriptor, ARES_SOCKET_BAD); },
        [&self, descriptor] { ares_process_fd(self.channel_, ARES_SOCKET_BAD, descriptor); });
  }
  self.loop_.set_write_interest(descriptor, is_writable != 0);
}

void DnsLookup::handle_result(void* query, int status, int /*timeout_count*/, ares_addrinfo* result) {
  Query& self = *static_cast<Query*>(query);
  self.status = status;
  self.lookup->has_changed_ = true;
  if (result == nullptr) return;
  for (const ares_addrinfo_node* node = result->nodes; node != nullptr; node = node->ai_next)
    self.addresses.push_back(from_native_address(node->ai_addr).address);
  ares_freeaddrinfo(result);
}

TimePoint DnsLookup::poll(TimePoint now) {
  if (is_complete()) return no_deadline;
  ares_process_fd(channel_, ARES_SOCKET_BAD, ARES_SOCKET_BAD);
  timeval delay{};
  if (ares_timeout(channel_, nullptr, &delay) == nullptr) return no_deadline;
  // c-ares rounds the delay down to milliseconds.
  return now + delay.tv_sec * 1s + delay.tv_usec * 1us + 1ms;
}

bool DnsLookup::is_complete() const { return queries_[0].status && queries_[1].status; }

std::optional<std::vector<IpAddress>> DnsLookup::get_addresses(bool is_ipv4) const {
  const Query& query = queries_[is_ipv4 ? 1 : 0];
  constexpr std::array answer_statuses{ARES_SUCCESS, ARES_ENODATA, ARES_ENOTFOUND};
  const bool is_answered = query.status && std::ranges::count(answer_statuses, *query.status) > 0;
  if (query.addresses.empty() && (!is_answered || queries_[is_ipv4 ? 0 : 1].addresses.empty())) return std::nullopt;
  return query.addresses;
}

std::string DnsLookup::get_error() const {
  for (const bool is_ipv4 : {true, false}) {
    if (get_addresses(is_ipv4)) continue;
    const int status = queries_[is_ipv4 ? 1 : 0].status.value_or(ARES_ETIMEOUT);
    return ares_strerror(status == ARES_SUCCESS ? ARES_ENODATA : status);
  }
  return {};
}

}  // namespace stackbond
