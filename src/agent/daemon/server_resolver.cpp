#include "agent/daemon/server_resolver.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "net/native_address.h"

namespace stackbond {
namespace {

constexpr Duration lookup_interval = 30s;
constexpr Duration retry_interval = 1s;
// Exceeds a geostationary round trip plus a recursive lookup.
constexpr Duration dns_answer_timeout = 3s;
constexpr size_t max_merged_address_count = 128;

bool has_family(const std::vector<SocketAddress>& addresses, int family) {
  return std::ranges::any_of(addresses, [=](const auto& entry) { return get_address_family(entry.address) == family; });
}

bool is_answer_confirmed(std::vector<SocketAddress> answer, const std::vector<SocketAddress>& working_addresses) {
  std::erase_if(answer, [&](const SocketAddress& entry) { return std::ranges::count(working_addresses, entry) == 0; });
  return !answer.empty() && std::ranges::all_of(working_addresses, [&](const SocketAddress& entry) {
    return has_family(answer, get_address_family(entry.address));
  });
}

// Redials must not try every withdrawn record. If `answer` is wrong, the queries through the uplinks add them again.
void remove_unused_addresses(const std::vector<SocketAddress>& answer,
                             const std::vector<SocketAddress>& working_addresses,
                             std::vector<SocketAddress>& addresses) {
  if (std::ranges::find_first_of(answer, working_addresses) != answer.end()) return;
  std::erase_if(addresses, [&](const SocketAddress& entry) {
    const int family = get_address_family(entry.address);
    return has_family(answer, family) && has_family(working_addresses, family) &&
           std::ranges::count(working_addresses, entry) == 0;
  });
}

}  // namespace

ServerResolver::ServerResolver(HostAndPort server, std::vector<UplinkConfig> uplinks, EventLoop& loop,
                               EventLoop::Handler handle_resolved, std::vector<std::filesystem::path> resolver_paths)
    : server_(std::move(server)),
      uplinks_(std::move(uplinks)),
      resolver_paths_(std::move(resolver_paths)),
      dns_client_(loop, std::bind_front(&ServerResolver::merge_uplink_answer, this)),
      handle_resolved_(std::move(handle_resolved)) {
  if (const auto address = IpAddress::parse(server_.host)) {
    addresses_.push_back({*address, server_.port});
    return;
  }
  next_lookup_time_ = distant_past;
  loop.add_descriptor(notifier_->get_descriptor(), [this] {
    notifier_->reset();
    handle_result(pending_result_.get());
  });
}

TimePoint ServerResolver::poll(TimePoint now) {
  if (now >= next_lookup_time_) start_system_lookup(now);
  if (now >= next_uplink_query_time_ && !try_replace_addresses()) query_uplinks(now);
  return std::min(next_lookup_time_, next_uplink_query_time_);
}

void ServerResolver::start_system_lookup(TimePoint now) {
  next_uplink_query_time_ = std::min(next_uplink_query_time_, now + dns_answer_timeout);
  next_lookup_time_ = no_deadline;
  system_answer_.clear();
  std::promise<LookupResult> promise;
  pending_result_ = promise.get_future();
  // The thread is detached because getaddrinfo() cannot be cancelled and must not delay the exit.
  std::thread([server = server_, previous = addresses_, notifier = notifier_, promise = std::move(promise)]() mutable {
    promise.set_value(resolve_name(server, previous));
    notifier->notify();
  }).detach();
}

void ServerResolver::query_uplinks(TimePoint now) {
  next_uplink_query_time_ = now + (addresses_.empty() ? dns_answer_timeout : lookup_interval);
  dns_client_.cancel_queries();
  const std::set<IpAddress> name_servers = read_name_servers(resolver_paths_);
  for (const UplinkConfig& uplink : uplinks_) dns_client_.send_queries(server_.host, uplink, name_servers);
}

void ServerResolver::merge_uplink_answer(const std::vector<IpAddress>& answer) {
  for (const IpAddress& address : answer) add_address({address, server_.port});
  handle_resolved_();
}

void ServerResolver::add_address(const SocketAddress& address) {
  std::erase(addresses_, address);
  if (addresses_.size() >= max_merged_address_count) addresses_.erase(addresses_.begin());
  addresses_.push_back(address);
}

bool ServerResolver::try_replace_addresses() {
  if (!is_answer_confirmed(system_answer_, list_working_addresses_())) return false;
  next_uplink_query_time_ = no_deadline;
  dns_client_.cancel_queries();
  addresses_ = system_answer_;
  return true;
}

ServerResolver::LookupResult ServerResolver::query_addresses(const HostAndPort& server, int family) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* records = nullptr;
  const int status = getaddrinfo(server.host.c_str(), nullptr, &hints, &records);
  if (status != 0) {
    return {.error = gai_strerror(status),
            .is_negative_answer = status == EAI_NONAME || status == EAI_NODATA || status == EAI_ADDRFAMILY};
  }
  LookupResult result;
  for (const addrinfo* record = records; record != nullptr; record = record->ai_next) {
    result.addresses.push_back({from_native_address(record->ai_addr).address, server.port});
  }
  freeaddrinfo(records);
  return result;
}

// getaddrinfo() succeeds if one of its two queries does. Only a query for the missing family shows whether it failed.
ServerResolver::LookupResult ServerResolver::resolve_name(const HostAndPort& server,
                                                          const std::vector<SocketAddress>& previous_addresses) {
  LookupResult result = query_addresses(server, AF_UNSPEC);
  if (result.addresses.empty()) return result;
  for (const int family : {AF_INET, AF_INET6}) {
    if (has_family(result.addresses, family) || !has_family(previous_addresses, family)) continue;
    const LookupResult repeated = query_addresses(server, family);
    if (repeated.is_negative_answer) continue;
    result.error = repeated.error;
    std::ranges::copy_if(repeated.error.empty() ? repeated.addresses : previous_addresses,
                         std::back_inserter(result.addresses),
                         [=](const SocketAddress& entry) { return get_address_family(entry.address) == family; });
  }
  return result;
}

void ServerResolver::handle_result(LookupResult result) {
  Duration delay = result.error.empty() ? lookup_interval : retry_interval;
  // A query for a family that has never been seen may have failed as well.
  if (result.error.empty() && !(has_family(result.addresses, AF_INET) && has_family(result.addresses, AF_INET6)))
    delay = single_family_delay_ = std::clamp(2 * single_family_delay_, retry_interval, lookup_interval);
  next_lookup_time_ = read_monotonic_clock() + delay;
  if (!result.error.empty() && result.error != last_error_)
    spdlog::warn("cannot resolve {}: {}", server_.host, result.error);
  if (!result.addresses.empty()) {
    system_answer_ = std::move(result.addresses);
    if (!try_replace_addresses()) {
      remove_unused_addresses(system_answer_, list_working_addresses_(), addresses_);
      for (const SocketAddress& address : system_answer_) add_address(address);
    }
    handle_resolved_();
  }
  last_error_ = std::move(result.error);
}

}  // namespace stackbond
