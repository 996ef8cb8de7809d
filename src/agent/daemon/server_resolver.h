#pragma once

#include <future>
#include <memory>
#include <string>
#include <vector>

#include "agent/daemon/uplink_dns_client.h"
#include "base/address.h"
#include "net/event_loop.h"

namespace stackbond {

// Keeps the addresses of the published name current without blocking the event loop. A failed lookup keeps the
// previous addresses, also if it fails for only one address family. A modem without a line may answer every query
// with its own address, so an answer of the system's resolver replaces the previous addresses only once it is
// confirmed: it has a working address of each family that has one. Until then, the name servers are also queried
// through each uplink.
class ServerResolver {
 public:
  using AddressSource = std::function<std::vector<SocketAddress>()>;

  // `handle_resolved` is called from the loop after each successful lookup. An IP address needs no lookup.
  ServerResolver(HostAndPort server, std::vector<UplinkConfig> uplinks, EventLoop& loop,
                 EventLoop::Handler handle_resolved,
                 std::vector<std::filesystem::path> resolver_paths = system_resolver_paths);

  // `source` returns the addresses from which servers currently answer. Without it, no answer is confirmed.
  void set_working_address_source(AddressSource source) { list_working_addresses_ = std::move(source); }
  [[nodiscard]] const std::vector<SocketAddress>& get_addresses() const { return addresses_; }
  // Starts a lookup if one is due, and returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct LookupResult {
    std::vector<SocketAddress> addresses;
    std::string error;
    // The name has no such record.
    bool is_negative_answer = false;
  };

  static LookupResult query_addresses(const HostAndPort& server, int family);
  static LookupResult resolve_name(const HostAndPort& server, const std::vector<SocketAddress>& previous_addresses);
  void handle_result(LookupResult result);
  void start_system_lookup(TimePoint now);
  void query_uplinks(TimePoint now);
  void merge_uplink_answer(const std::vector<IpAddress>& answer);
  void add_address(const SocketAddress& address);
  // Returns false, and changes nothing, unless `system_answer_` is confirmed.
  bool try_replace_addresses();

  HostAndPort server_;
  std::vector<UplinkConfig> uplinks_;
  std::vector<std::filesystem::path> resolver_paths_;
  UplinkDnsClient dns_client_;
  EventLoop::Handler handle_resolved_;
  AddressSource list_working_addresses_ = [] { return std::vector<SocketAddress>(); };
  // Shared with the lookup thread, which may outlive the resolver.
  std::shared_ptr<Notifier> notifier_ = std::make_shared<Notifier>();
  std::future<LookupResult> pending_result_;
  std::vector<SocketAddress> addresses_;
  // Of the latest lookup. Empty while that is pending, or if it has failed.
  std::vector<SocketAddress> system_answer_;
  std::string last_error_;
  // The latest delay after an answer with only one address family.
  Duration single_family_delay_{};
  TimePoint next_lookup_time_ = no_deadline;
  TimePoint next_uplink_query_time_ = no_deadline;
};

}  // namespace stackbond
