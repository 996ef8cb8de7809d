#pragma once

// The part of a DHCPv6 server (RFC 8415) that gives routers on the LAN parts of the site's delegated prefix. It does no
// I/O. See journal/address_pools.md for why the agent has one.

#include <optional>
#include <vector>

#include "base/host_prefix.h"
#include "base/time.h"
#include "wire/site_documents.h"

namespace stackbond {

struct PrefixLease {
  // The client's DUID, and the IAID of its IA_PD.
  Bytes client_id;
  uint32_t association_id = 0;
  IpPrefix prefix;
  // Link-local. It is the next hop of `prefix`.
  IpAddress router_address;

  friend bool operator==(const PrefixLease&, const PrefixLease&) = default;
};

// What the agent keeps through a restart. A renewal does not change it.
struct DelegationRecord {
  DelegatedPrefix site_prefix;
  std::vector<PrefixLease> leases;

  friend bool operator==(const DelegationRecord&, const DelegationRecord&) = default;
};

class PrefixDelegator {
 public:
  static constexpr size_t max_lease_count = 64;
  static constexpr size_t max_client_id_size = 130;

  // `server_id` is a DUID. The leases of `record` start anew.
  PrefixDelegator(Bytes server_id, DelegationRecord record, TimePoint now);

  // Ends the leases that do not fit. A lease has at least `lease_length`, and there are none with 0. The part that has
  // the LAN's own /64 is never leased.
  void set_prefix(DelegatedPrefix site_prefix, uint8_t lease_length);
  // Returns the answer, or nothing for a message that is malformed, is for another server or asks for no prefix.
  std::optional<Bytes> handle_message(ByteView message, const IpAddress& source, TimePoint now);
  // Returns the next deadline.
  TimePoint expire_leases(TimePoint now);

  [[nodiscard]] const DelegationRecord& get_record() const { return record_; }

 private:
  [[nodiscard]] bool is_leasable(const IpPrefix& prefix) const;
  // Returns the client's present prefix, or else a free one, preferably of `requested_prefixes`.
  [[nodiscard]] std::optional<IpPrefix> select_prefix(const PrefixLease& lease,
                                                      const std::vector<IpPrefix>& requested_prefixes) const;
  [[nodiscard]] size_t find_lease_index(const PrefixLease& lease) const;
  void store_lease(const PrefixLease& lease, TimePoint now);
  void erase_lease(size_t index);

  Bytes server_id_;
  DelegationRecord record_;
  // One for each lease.
  std::vector<TimePoint> expiry_times_;
  uint8_t lease_length_ = 0;
};

}  // namespace stackbond
