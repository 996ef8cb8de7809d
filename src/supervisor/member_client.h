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

std::string make_admission_key(const std::string& endpoint);

// The values of a member's admission key.
inline constexpr std::string_view admitted_value = "admitted";
inline constexpr std::string_view removed_value = "removed";

// Blocking calls to the supervisors and the etcd processes of the members in `options.endpoints`.
class MemberClient {
 public:
  explicit MemberClient(const EtcdOptions& options);
  ~MemberClient();

  // Each asks all members at once, and returns by client endpoint the answers that arrive within `timeout`.
  std::map<std::string, Status> call_supervisors(const Request& request, Duration timeout);
  std::map<std::string, etcd_cluster::StatusResponse> query_etcd_statuses(Duration timeout);
  std::optional<Status> call_supervisor(const std::string& endpoint, const Request& request, Duration timeout);
  // Whether the etcd at `endpoint` answers on `port`, with or without a quorum.
  [[nodiscard]] bool is_responsive(const std::string& endpoint, Port port, Duration timeout);
  // Returns etcd's hash of the keys up to `revision`, or nothing if the member does not have that revision.
  std::optional<etcd_cluster::HashResponse> query_hash(const std::string& endpoint, int64_t revision);
  // Returns the client endpoints in the member list of the etcd at `endpoint`. Throws std::runtime_error.
  std::vector<std::string> list_member_endpoints(const std::string& endpoint);
  // Returns the address of `port` of the member at `endpoint`, and why the latest call to it failed.
  std::string describe_failure(const std::string& endpoint, Port port);

  // Whether any member, or that at `endpoint`, serves a linearizable read. A learner serves none.
  [[nodiscard]] bool has_quorum();
  [[nodiscard]] bool has_quorum_at(const std::string& endpoint) { return find_quorum({endpoint}); }

  // Stores `state` through the member at `endpoint`, for the clients' DiskWitness. A failure is ignored.
  void store_disk_state(const std::string& endpoint, const DiskState& state, Duration timeout);

  // Asks the member at `endpoint` to make that at `target_endpoint` the leader. Returns false if it is not the leader
  // itself, or if a call fails or exceeds `timeout`.
  bool transfer_leadership(const std::string& endpoint, const std::string& target_endpoint, Duration timeout);

  // These need a quorum, and throw std::runtime_error without one.

  // For a `prefix` with few keys.
  std::vector<std::string> read_values(std::string_view prefix);
  // Returns a member other than `endpoint` that has a quorum.
  const std::string& find_quorum_without(const std::string& endpoint);
  [[nodiscard]] bool has_member(const std::string& endpoint) { return find_member(endpoint).has_value(); }
  // Returns the client endpoints of etcd's one learner, if it has one.
  std::vector<std::string> list_learner_endpoints(const std::string& own_endpoint);
  // The admission key says whether the supervisor at `endpoint` may add itself. Returns "" if there is none.
  std::string read_admission(const std::string& endpoint);
  void write_admission(const std::string& endpoint, std::string_view value);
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
  etcd_cluster::MemberListResponse read_members_without(const std::string& endpoint);
  std::optional<etcd_cluster::Member> find_member(const std::string& endpoint);

  std::unique_ptr<Connections> connections_;
  // The member that last answered with a quorum.
  std::string quorum_endpoint_;
};

}  // namespace stackbond::supervisor
