#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/address.h"
#include "net/event_loop.h"

struct ares_addrinfo;
struct ares_channeldata;

namespace stackbond {

// The A and the AAAA records of one name, looked up with c-ares. Destroying it cancels the queries.
class DnsLookup {
 public:
  // Exceeds a geostationary round trip plus a recursive lookup.
  static constexpr Duration answer_timeout = 3s;

  // One name server, reached from a socket that is bound to an uplink. The main routing table keeps using an uplink
  // whose line has failed behind its modem.
  struct Route {
    IpAddress name_server;
    // May be empty.
    std::string interface;
    // Has the family of name_server. It may be the wildcard.
    IpAddress source_address;
  };

  // Without a route, `dns` follows /etc/resolv.conf. A lookup in the hosts file is complete after construction.
  enum class Database { hosts_file, dns };

  DnsLookup(EventLoop& loop, const std::string& name, Database database, const std::optional<Route>& route = {});
  DnsLookup(const DnsLookup&) = delete;
  DnsLookup& operator=(const DnsLookup&) = delete;
  ~DnsLookup();

  // Repeats the queries that have timed out, and returns the next deadline.
  TimePoint poll(TimePoint now);
  // Returns whether a query has ended since the previous call.
  bool take_change() { return std::exchange(has_changed_, false); }
  [[nodiscard]] bool is_complete() const;
  // Returns nothing while the query is pending or if it has failed. The list is empty if the name has records only of
  // the other family.
  [[nodiscard]] std::optional<std::vector<IpAddress>> get_addresses(bool is_ipv4) const;
  // Requires is_complete(). Returns an empty string if get_addresses() has a result for both families.
  [[nodiscard]] std::string get_error() const;

 private:
  struct Query {
    DnsLookup* lookup = nullptr;
    // The status code of c-ares, once the query has ended.
    std::optional<int> status;
    std::vector<IpAddress> addresses;
  };

  static void handle_result(void* query, int status, int timeout_count, ares_addrinfo* result);
  static void handle_socket_state(void* lookup, int descriptor, int is_readable, int is_writable);
  int open_channel(Database database, const std::optional<Route>& route);

  EventLoop& loop_;
  ares_channeldata* channel_ = nullptr;
  std::vector<int> descriptors_;
  // Indexed by is_ipv4.
  std::array<Query, 2> queries_{Query{this}, Query{this}};
  bool has_changed_ = false;
};

}  // namespace stackbond
