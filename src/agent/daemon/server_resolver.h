#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "agent/daemon/agent_config.h"
#include "agent/daemon/dns_lookup.h"
#include "agent/daemon/server_address_book.h"

namespace stackbond {

// The last two list the upstream servers of the local resolvers of systemd and OpenWrt.
inline const std::vector<std::filesystem::path> system_resolver_paths{
    "/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/tmp/resolv.conf.d/resolv.conf.auto"};

// Returns the name servers of the resolv.conf files `paths`, without those on the loopback interface.
std::set<IpAddress> read_name_servers(const std::vector<std::filesystem::path>& paths);

// Keeps the addresses of the published name current. It asks the system's name servers, and also each name server
// through each uplink while the system's answer is missing or unconfirmed. A failed query changes no address.
class ServerResolver {
 public:
  using AddressSource = std::function<std::vector<SocketAddress>()>;

  // `handle_change` is called from the loop after an answer has changed the addresses. An IP address needs no lookup.
  ServerResolver(HostAndPort server, std::vector<UplinkConfig> uplinks, EventLoop& loop,
                 EventLoop::Handler handle_change,
                 std::vector<std::filesystem::path> resolver_paths = system_resolver_paths);

  // `source` returns the address of each channel that a server currently answers. Without it, no answer is confirmed.
  void set_working_address_source(AddressSource source) { list_working_addresses_ = std::move(source); }
  void set_uplinks(std::vector<UplinkConfig> uplinks) { uplinks_ = std::move(uplinks); }
  [[nodiscard]] const AddressLists& get_address_lists() const { return book_.get_lists(); }
  // Call it after each iteration of the loop. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  // An interval that doubles up to its maximum.
  struct Schedule {
    void restart(Duration first_interval, TimePoint now);
    void advance(TimePoint now);

    TimePoint due_time = no_deadline;
    Duration interval{};
  };

  void check_working_addresses(TimePoint now);
  void start_system_lookup(TimePoint now);
  void finish_system_lookup(TimePoint now);
  void start_uplink_lookups(TimePoint now);
  // Returns whether the addresses have changed.
  bool apply_answer(const std::string& source, DnsLookup& lookup);

  HostAndPort server_;
  std::vector<UplinkConfig> uplinks_;
  std::vector<std::filesystem::path> resolver_paths_;
  EventLoop& loop_;
  EventLoop::Handler handle_change_;
  AddressSource list_working_addresses_ = [] { return std::vector<SocketAddress>(); };
  ServerAddressBook book_;
  std::optional<DnsLookup> system_lookup_;
  // By the name of the source in `book_`.
  std::map<std::string, DnsLookup> uplink_lookups_;
  Schedule system_schedule_;
  Schedule uplink_schedule_;
  // Of the latest system lookup that has ended.
  std::string last_error_;
  TimePoint check_time_ = no_deadline;
  size_t working_channel_count_ = 0;
};

}  // namespace stackbond
