#pragma once

// The closed list of intervals that do not count toward the limit of a stall or a join. docs/checker.md states it.

#include <map>
#include <span>

#include "lab/checker/check_context.h"

namespace stackbond::lab {

// Returns the parts of `interval` that remain between `excuses`. An excuse without a length only divides it.
std::vector<Interval> split_interval(Interval interval, std::vector<Interval> excuses);
// Returns the longest of those parts, or an interval without a length.
Interval find_longest_part(Interval interval, std::vector<Interval> excuses);

// Returns the intervals near `range` in which the channel drops everything in at least one direction.
std::vector<Interval> find_channel_outages(size_t channel, Interval range, const DeploymentHistory& history,
                                           const CheckContext& context);
// Returns the intervals near `range` in which none of the site's channels works in both directions.
std::vector<Interval> find_site_outages(Interval range, const DeploymentHistory& history, const CheckContext& context);

// Follows the owners of one site, to tell when it needed a new owner or gateway.
class OwnerHistory {
 public:
  void add_term(const TermStarted& event, Duration time);
  void add_commit(const OwnerCommitted& event, Duration time);
  void add_session_end(Duration time) { session_end_times_.push_back(time); }
  void add_power_loss(Duration time) { power_loss_times_.push_back(time); }

  [[nodiscard]] bool has_lost_power() const { return !power_loss_times_.empty(); }
  // Returns whether an owner's process has ended before a surviving holder had its last counts, and the site has lost
  // power before it could tell them to the next owner.
  [[nodiscard]] bool may_lose_counts(ShardId shard, const DeploymentHistory& history) const;

  // Returns the start of the first term after `time` that lasted for max_flight_time, or Duration::max().
  [[nodiscard]] Duration find_lasting_term_time(Duration time) const;
  // Returns every excuse for `stall`, in which the site had power.
  [[nodiscard]] std::vector<Interval> find_excuses(Interval stall, ShardId shard, const DeploymentHistory& history,
                                                   const CheckContext& context) const;
  // Returns the parts of `stall` in which the site lacked nothing but an owner, and could not get one.
  [[nodiscard]] std::vector<Interval> find_unplaced_intervals(Interval stall, ShardId shard,
                                                              const DeploymentHistory& history,
                                                              const CheckContext& context) const;

 private:
  // Each time is Duration::max() if the event was not observed.
  struct EpochRecord {
    ServerId owner{};
    Duration commit_time = Duration::max();
    Duration first_term_time = Duration::max();
    Duration release_time = Duration::max();
  };
  using EpochIterator = std::map<Epoch, EpochRecord>::const_iterator;

  [[nodiscard]] Duration find_next_term_time(Duration time) const;
  [[nodiscard]] Duration find_successor_term_time(EpochIterator epoch) const;
  [[nodiscard]] std::vector<Interval> find_impairments(EpochIterator epoch, const DeploymentHistory& history) const;
  [[nodiscard]] std::vector<Interval> find_ownerless_intervals(Interval stall, const DeploymentHistory& history) const;
  [[nodiscard]] std::vector<Interval> find_path_outages(Interval stall, ShardId shard, const DeploymentHistory& history,
                                                        const CheckContext& context) const;

  std::map<Epoch, EpochRecord> epochs_;
  // In ascending order.
  std::vector<Duration> term_times_;
  std::vector<Duration> session_end_times_;
  std::vector<Duration> power_loss_times_;
};

// What a daemon has sent may be in flight to the site for this long.
inline constexpr Duration max_flight_time = 1s;

}  // namespace stackbond::lab
