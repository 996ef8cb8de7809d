#pragma once

#include <functional>
#include <map>
#include <memory>

#include "wire/witness.h"

namespace stackbond {

class OutgoingStream;
struct ShardContext;

// One gateway thread's connections to its witnesses, for the protocol of wire/witness.h.
class WitnessLinks {
 public:
  // A witness::Vote by this thread's clock.
  struct Vote {
    Incarnation tenure{};
    // The witness's latest grant to the tenure was at or after this time, and that to an earlier one at or before.
    TimePoint grant_time = distant_past;
    TimePoint earlier_grant_time = no_deadline;
    // Since when a responsive witness has reported the holder as silent.
    TimePoint silence_report_time = no_deadline;
    uint64_t accounted_unix_ms = 0;
  };

  explicit WitnessLinks(ShardContext& context);
  WitnessLinks(const WitnessLinks&) = delete;
  WitnessLinks& operator=(const WitnessLinks&) = delete;
  ~WitnessLinks();

  void set_count_handler(std::function<void(const witness::Counts&)> handler) { handle_counts_ = std::move(handler); }
  // A `tenure` of 0 means that the thread does not hold the shard.
  void set_held_shard(const witness::HeldShard& shard, TimePoint accounted_time);
  TimePoint poll();

  // Returns a default Vote if the server has sent none for `tenure`.
  [[nodiscard]] Vote get_vote(ServerId server_id, ShardId shard_id, Incarnation tenure) const;
  // Returns whether a witness that has voted for `tenure` of a held shard has since read another in the ledger.
  [[nodiscard]] bool is_superseded(ShardId shard_id, Incarnation tenure) const;
  [[nodiscard]] const std::vector<ServerId>& get_responsive_ids() const { return responsive_ids_; }
  // Returns false if no vote had a silence_report_time at the latest heartbeat.
  [[nodiscard]] bool has_silence_report() const { return has_silence_report_; }
  // Rises when the results of those four functions may have changed.
  [[nodiscard]] uint64_t get_vote_version() const { return vote_version_; }
  // Returns whether more servers send unreadable answers than valid ones, as after a missed step of a key change.
  [[nodiscard]] bool lacks_primary_key() const;

  // A few witnesses, the *count keepers*, receive the thread's witness::Counts.
  void send_message(ByteView message);
  [[nodiscard]] bool has_responsive_keeper() const;
  // Returns the send time of the latest heartbeat that a count keeper has answered.
  [[nodiscard]] TimePoint get_keeper_answer_time() const;
  // Rises when a count keeper may lack earlier records.
  [[nodiscard]] uint64_t get_keeper_version() const { return keeper_version_; }
  [[nodiscard]] Incarnation get_sender() const { return sender_; }

 private:
  struct Link {
    // Null before the first attempt.
    std::unique_ptr<OutgoingStream> stream;
    // The send time of the latest answered heartbeat on `stream`.
    TimePoint answered_time = distant_past;
    int unanswered_count = 0;
    bool is_count_keeper = false;
    // Describes the latest answer on any stream.
    bool is_answer_unreadable = false;
    std::map<ShardId, Vote> votes;
    // For each shard, the latest tenure of this thread for which the server has voted.
    std::map<ShardId, Incarnation> granted_tenures;
  };

  void maintain_connection(Link& link, const SocketAddress& address);
  void update_responsive_ids();
  void select_count_keepers();
  [[nodiscard]] Bytes make_heartbeat(const Link& link) const;
  void handle_answer(Link& link, const witness::Answer& answer);
  void send_tenure_notices(const Link& link) const;
  [[nodiscard]] static bool is_established(const Link& link);
  [[nodiscard]] bool is_responsive(const Link& link) const;

  ShardContext& context_;
  Incarnation sender_;
  std::function<void(const witness::Counts&)> handle_counts_;
  std::map<ServerId, Link> links_;
  std::map<ShardId, std::pair<witness::HeldShard, TimePoint>> held_shards_;
  TimePoint next_heartbeat_time_ = distant_past;
  TimePoint acquisition_time_ = distant_past;
  std::vector<ServerId> responsive_ids_;
  bool has_silence_report_ = false;
  uint64_t vote_version_ = 0;
  uint64_t keeper_version_ = 0;
};

}  // namespace stackbond
