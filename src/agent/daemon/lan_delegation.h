#pragma once

#include "agent/daemon/record_file.h"
#include "agent/daemon/routing_tables.h"
#include "agent/prefix_delegator.h"
#include "agent/site_config.h"
#include "net/event_loop.h"

namespace stackbond {

// Applies the site's delegated prefix to the router: a discard route for the whole, a PrefixDelegator on the LAN
// interface, and a route for each of its leases. The routes outlast the agent, and a state file has the leases.
class LanDelegation {
 public:
  // Both arguments must outlive this object.
  LanDelegation(const AgentConfig& config, EventLoop& loop, TimePoint now);
  LanDelegation(const LanDelegation&) = delete;
  LanDelegation& operator=(const LanDelegation&) = delete;
  ~LanDelegation() { close_socket(); }

  [[nodiscard]] DelegatedPrefix get_site_prefix() const { return delegator_.get_record().site_prefix; }
  // Call it when an interface, a route or the configuration has changed.
  void request_refresh() { deadline_ = distant_past; }
  // Returns the next deadline.
  TimePoint poll(DelegatedPrefix site_prefix, TimePoint now);

 private:
  [[nodiscard]] std::vector<KernelRoute> list_routes() const;
  void update_routes();
  void open_socket();
  void close_socket();
  void answer_message();

  const AgentConfig& config_;
  EventLoop& loop_;
  FailureLog failure_log_;
  RecordFile<DelegationRecord> record_file_;
  PrefixDelegator delegator_;
  // 0 while the router has no LAN interface.
  unsigned interface_index_ = 0;
  // At first, what the previous agent has left.
  std::vector<KernelRoute> installed_routes_;
  std::optional<FileDescriptor> socket_;
  TimePoint deadline_ = distant_past;
};

}  // namespace stackbond
