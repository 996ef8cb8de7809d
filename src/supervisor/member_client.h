#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/member_ports.h"
#include "ledger/etcd/supervisor.pb.h"
#include "supervisor/etcd_cluster.pb.h"

namespace stackbond::supervisor {

// Blocking calls to the supervisors and the etcd processes of the members in `options.endpoints`.
class MemberClient {
 public:
  explicit MemberClient(const EtcdOptions& options);
  ~MemberClient();

  // Each asks all members at once, and returns by client endpoint the answers that arrive within `timeout`.
  std::map<std::string, Status> call_supervisors(const Request& request, Duration timeout);
  std::map<std::string, etcd_cluster::StatusResponse> query_etcd_statuses(Duration timeout);
  // Returns the address of `port` of the member at `endpoint`, and why the latest call to it failed.
  std::string describe_failure(const std::string& endpoint, Port port);

  // Whether any member, or that at `endpoint`, serves a linearizable read. A learner serves none.
  [[nodiscard]] bool has_quorum();
  [[nodiscard]] bool has_quorum_at(const std::string& endpoint) { return find_quorum({endpoint}); }

  // Stores `state` through the member at `endpoint`, for the clients' DiskWitness. A failure is ignored.
  void store_disk_state(const std::string& endpoint, const DiskState& state, Duration timeout);

  // These need a quorum, and throw std::runtime_error without one.

  // Removes the etcd member at `endpoint`. Returns false if there is none.
  bool remove_member(const std::string& endpoint);
  // Returns the value of etcd's --initial-cluster for the new member.
  std::string add_learner(const std::string& endpoint);
  // Does nothing unless the member at `endpoint` is a learner. etcd refuses until it has caught up.
  void promote_member(const std::string& endpoint);

 private:
  class Connections;

  // Sets quorum_endpoint_ to one of `endpoints` that serves a linearizable read.
  bool find_quorum(const std::vector<std::string>& endpoints);
  std::optional<etcd_cluster::Member> find_member(const std::string& endpoint);

  std::unique_ptr<Connections> connections_;
  // The member that last answered with a quorum.
  std::string quorum_endpoint_;
};

}  // namespace stackbond::supervisor
