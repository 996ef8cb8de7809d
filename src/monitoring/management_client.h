#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "crypto/group_keyring.h"
#include "wire/management.pb.h"

namespace stackbond {

// A TCP connection to a server (MemberRecord.control_address) or a gateway (GatewayRecord.trunk_address) from the
// calling thread's network namespace. The peer closes it after 10 s without a request.
class ManagementConnection {
 public:
  // `timeout` applies to each request.
  ManagementConnection(const SocketAddress& address, const GroupKeyring& group_key, Duration timeout);
  ManagementConnection(const ManagementConnection&) = delete;
  ManagementConnection& operator=(const ManagementConnection&) = delete;
  ~ManagementConnection();

  // Blocks. Throws std::runtime_error with the address and the cause.
  management::Response send_request(const management::Request& request);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Queries a process over a new connection. Any number of `bundle_ids` is allowed: they are sent in several requests and
// the responses are merged. Blocks; thread-safe. Throws std::runtime_error with the address and the cause.
management::Response query_management(const SocketAddress& address, const GroupKeyring& group_key,
                                      std::span<const BundleId> bundle_ids, Duration timeout, bool saves_usage = false);

// Adds the counters of `page`, without its rows, to `total`.
void add_scan_totals(const management::BundleScan& page, management::BundleScan& total);

// Passes each page of a gateway's bundles to `handle_page`, and returns the last response.
management::Response scan_gateway(ManagementConnection& connection, bool includes_rows,
                                  const std::function<void(const management::BundleScan&)>& handle_page);

}  // namespace stackbond
