#include "agent/daemon/server_resolver.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "net/native_address.h"

namespace stackbond {
namespace {

constexpr Duration lookup_interval = 30s;
constexpr Duration retry_interval = 1s;

}  // namespace

ServerResolver::ServerResolver(HostAndPort server, EventLoop& loop, EventLoop::Handler handle_resolved)
    : server_(std::move(server)), handle_resolved_(std::move(handle_resolved)) {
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
  if (now < next_lookup_time_) return next_lookup_time_;
  next_lookup_time_ = no_deadline;
  std::promise<LookupResult> promise;
  pending_result_ = promise.get_future();
  // The thread is detached because getaddrinfo() cannot be cancelled and must not delay the exit.
  std::thread([server = server_, notifier = notifier_, promise = std::move(promise)]() mutable {
    promise.set_value(resolve_name(server));
    notifier->notify();
  }).detach();
  return no_deadline;
}

ServerResolver::LookupResult ServerResolver::resolve_name(const HostAndPort& server) {
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* records = nullptr;
  const int status = getaddrinfo(server.host.c_str(), nullptr, &hints, &records);
  if (status != 0) return {.error = gai_strerror(status)};
  LookupResult result;
  for (const addrinfo* record = records; record != nullptr; record = record->ai_next) {
    result.addresses.push_back({from_native_address(record->ai_addr).address, server.port});
  }
  freeaddrinfo(records);
  return result;
}

void ServerResolver::handle_result(LookupResult result) {
  const bool is_resolved = result.error.empty();
  next_lookup_time_ = read_monotonic_clock() + (is_resolved ? lookup_interval : retry_interval);
  if (is_resolved) {
    addresses_ = std::move(result.addresses);
    handle_resolved_();
  } else if (result.error != last_error_) {
    spdlog::warn("cannot resolve {}: {}", server_.host, result.error);
  }
  last_error_ = std::move(result.error);
}

}  // namespace stackbond
