#pragma once

#include <functional>
#include <random>
#include <string>
#include <vector>

#include "ledger/etcd/backoff.h"
#include "ledger/etcd/etcd_api.pb.h"
#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/rpc_loop.h"
#include "ledger/store.h"

namespace stackbond::etcd {

// Chooses the member that receives all requests, and probes it, because a paused or partitioned member gives no error.
// A late probe alone changes nothing: the selection moves only to a member that answers while the selected one does
// not. Slowness of the whole cluster therefore causes no reconnections. See journal/ledger.md.
// A member whose disk is slow or hangs still answers local probes. While its watches are silent, a linearizable read
// therefore accompanies each probe. That read can move the selection by the same rule, but its failure means nothing.
class MemberSelector {
 public:
  using ErrorHandler = std::function<void(std::string)>;

  MemberSelector(RpcLoop& loop, const EtcdOptions& options, ErrorHandler handle_error);

  TimePoint poll(TimePoint now);

  // The selected member's channel. Null before the first successful probe. A change means that calls on the previous
  // channel may never complete.
  [[nodiscard]] const Channel& get_channel() const { return channel_; }
  // False from a failed or late request until the next successful probe. Callers then start no read.
  [[nodiscard]] bool is_healthy() const { return is_healthy_; }
  // Like is_healthy(), but true while a probe is only late, as on a cluster with slow disks.
  [[nodiscard]] bool is_usable() const { return channel_ && !has_selected_member_failed_; }
  [[nodiscard]] bool has_quorum(TimePoint now) const;
  // True once a member has answered for another etcd cluster than the first answer's. Its revisions are unrelated to
  // those that the caller has seen, so such a member is never selected.
  [[nodiscard]] bool is_cluster_replaced() const { return is_cluster_replaced_; }
  // That of the first answer, or 0.
  [[nodiscard]] uint64_t get_cluster_id() const { return cluster_id_; }
  // The Raft term of the latest response, and the revision of the latest linearizable one.
  [[nodiscard]] uint64_t get_term() const { return term_; }
  [[nodiscard]] Revision get_revision() const { return revision_; }

  // Callers report the outcome of each linearizable request on get_channel().
  void report_success(const etcdserverpb::ResponseHeader& header);
  void report_failure(const grpc::Status& status);
  // A watch on get_channel() has delivered a change, so the member applies the log.
  void report_watch_event(TimePoint now) { last_watch_event_time_ = now; }
  // Requests a probe at once, which updates get_term().
  void request_leader_check() { needs_leader_check_ = true; }

 private:
  struct Member {
    std::string endpoint;
    Channel channel;
    CallHandle probe;
    TimePoint probe_start_time;
    CallHandle read;
    Backoff backoff;
    // A connection attempt has hung. Destroying the channel could leak its socket, so it reconnects by itself.
    bool is_connect_hanging = false;
    // While the selected member is suspected: this member has answered, and replaces it at that time.
    TimePoint takeover_time = no_deadline;
  };

  TimePoint poll_selected_member(TimePoint now);
  TimePoint poll_all_members(TimePoint now);
  TimePoint poll_reads(TimePoint now);
  void reconnect_failed_channel(Member& member);
  [[nodiscard]] Channel create_member_channel(const std::string& endpoint) const;
  void start_probe(size_t index, bool is_linearizable, TimePoint now);
  void handle_probe_response(size_t index, bool is_linearizable, const grpc::Status& status,
                             const etcdserverpb::ResponseHeader& header);
  void start_read(size_t index, TimePoint now);
  void cancel_reads();
  void handle_member_failure(size_t index, const std::string& cause);
  void record_response(const etcdserverpb::ResponseHeader& header, bool is_linearizable);
  size_t choose_replacement();
  void select_member(size_t index);

  RpcLoop& loop_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  ErrorHandler handle_error_;
  Duration probe_interval_;
  std::minstd_rand random_{std::random_device()()};
  std::vector<Member> members_;
  size_t selected_index_ = 0;
  Channel channel_;

  bool is_healthy_ = false;
  bool has_selected_member_failed_ = false;
  TimePoint next_probe_time_ = distant_past;
  TimePoint last_quorum_time_ = distant_past;
  TimePoint last_linearizable_time_ = distant_past;
  TimePoint last_watch_event_time_ = distant_past;
  // While the selected member's read is pending: when the other members get one too, and when all are cancelled.
  TimePoint comparison_time_ = no_deadline;
  TimePoint read_expiry_time_ = no_deadline;
  bool needs_leader_check_ = false;
  uint64_t cluster_id_ = 0;
  bool is_cluster_replaced_ = false;
  uint64_t term_ = 0;
  Revision revision_ = 0;
};

}  // namespace stackbond::etcd
