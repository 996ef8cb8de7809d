#pragma once

#include <functional>

#include "supervisor/member_client.h"

namespace stackbond {

// Replaces whatever the members hold with a new etcd cluster. Every function throws std::runtime_error; each member
// must answer within `timeout`, and gets longer while it saves or opens a large database. After an interruption, start
// again with a new object.
class ClusterCreation {
 public:
  // Reads the members' states and changes nothing.
  ClusterCreation(const EtcdOptions& options, Duration timeout);

  // Returns whether a member has a cluster in `phase`.
  [[nodiscard]] bool has_cluster(supervisor::Phase phase) const;

  // Returns whether the ledger has a quorum. It waits for one while a majority runs an open cluster.
  bool poll_quorum();

  // Returns whether a running server or gateway has used an earlier ledger. It waits for their reports.
  bool has_waiting_client();

  // Stops the old cluster, and starts an empty one that servers and gateways cannot reach. It fails if another
  // command has opened a cluster since the construction of this object.
  void stage_cluster(supervisor::Phase phase);
  // Instead of stage_cluster(): takes the cluster of an interrupted restore. Returns false unless every member serves
  // one.
  bool resume_cluster();
  // Returns the generation of the staged cluster.
  [[nodiscard]] uint64_t get_generation() const { return request_.cluster().generation(); }
  [[nodiscard]] bool is_resumed() const { return is_resumed_; }
  // Returns the options for a client of the staged cluster.
  [[nodiscard]] EtcdOptions get_staging_options() const;
  // Makes the cluster reachable.
  void open_cluster();
  // For a cluster that exists already.
  void wait_for_quorum();

 private:
  using MemberCondition = std::function<bool(const std::string& endpoint, const supervisor::Status&)>;

  // Repeats request_ until every member answers and meets `is_ready`, which may be empty.
  void wait_for_members(const MemberCondition& is_ready);
  [[nodiscard]] bool has_running_majority() const;
  [[nodiscard]] uint64_t get_highest_generation() const;
  [[nodiscard]] bool has_requested_cluster(const supervisor::Status& status) const;
  // Returns timeout_, and the time that etcd may take to open the largest database.
  [[nodiscard]] Duration get_start_timeout() const;

  EtcdOptions options_;
  Duration timeout_;
  supervisor::MemberClient client_;
  std::map<std::string, supervisor::Status> statuses_;
  supervisor::Request request_;
  bool is_resumed_ = false;
};

}  // namespace stackbond
