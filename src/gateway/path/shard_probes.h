#pragma once

#include <span>

#include "gateway/path/router_path.h"

namespace stackbond {

// The probes to the addresses of one shard, on each path. They show where each router sends the shard's packets, and
// when those may have reached no running gateway.
class ShardProbes {
 public:
  // An announced address that could get a path's primary probes. A higher rank is better.
  struct Candidate {
    ProbeTarget target;
    bool is_returning = false;
    std::optional<ProbeAddresses> held_block;
    TimePoint return_time;

    [[nodiscard]] auto get_rank() const { return std::tuple(is_returning, held_block.has_value(), return_time); }
  };

  // `paths` and `rounds` must outlive this object.
  ShardProbes(ShardId shard_id, std::span<const RouterPath> paths, const ProbeRounds& rounds)
      : shard_id_(shard_id), paths_(paths), rounds_(rounds), routes_(paths.size()) {}

  // Returns whether anything has changed.
  bool set_probing(const std::vector<PoolBlock>& blocks, ShardProbing probing);
  void advance_round();
  // Call it after each path has written its primary probe.
  void write_probes(ProbeWriter& writer);
  // The first block probes do not wait for a round, so that no failure hides between two holders' probes.
  void write_first_probes(TimePoint now, ProbeWriter& writer);
  void record_return(const ProbeLabel& label, uint64_t age, bool is_forwarded);
  // Judges the rounds whose probes have all returned, and those of `loss_age` or more.
  void find_gaps(uint64_t loss_age);

  [[nodiscard]] std::optional<Candidate> find_candidate(size_t path_number) const;
  [[nodiscard]] const std::vector<ProbeAddresses>& get_addresses(bool is_ipv4) const { return addresses_[is_ipv4]; }
  [[nodiscard]] bool is_held() const { return probing_.blocks == BlockProbing::held; }
  // Returns whether the block probes have not even returned through another gateway for progress_timeout.
  [[nodiscard]] bool has_lost_route(size_t path_number) const;
  [[nodiscard]] bool has_arrivals(size_t path_number) const {
    return routes_[path_number].arrivals.has_ever_returned() && !has_lost_route(path_number);
  }
  [[nodiscard]] RouteReturns get_route_returns(size_t path_number) const;
  // Returns the send time of the latest round that is judged and complete, or distant_past.
  [[nodiscard]] TimePoint get_covered_time() const { return covered_time_; }
  // Returns whether a later round has lost a probe.
  [[nodiscard]] bool has_open_gap() const { return loss_start_time_ != no_deadline; }
  [[nodiscard]] TimePoint get_open_gap_start() const { return loss_start_time_; }
  std::vector<ProbeGap> take_gaps() { return std::exchange(gaps_, {}); }

 private:
  // The probes to one kind of address. Routers may lack the routes of some pools, so they try each block until one
  // returns.
  struct AddressProbes {
    ProbeSeries series;
    uint8_t block_index = 0;
    RouteReturns returns;
    uint64_t returned_round = 0;
  };

  struct Route {
    AddressProbes block;
    AddressProbes standby;
    // Like block.series, but with the probes that another gateway has forwarded.
    ProbeSeries arrivals;
  };

  [[nodiscard]] bool has_addresses(size_t path_number) const {
    return !get_addresses(paths_[path_number].get_label().is_ipv4).empty();
  }
  [[nodiscard]] ProbeTarget make_target(size_t path_number, ProbeKind kind, size_t block_index) const;
  void write_address_probes(size_t path_number, ProbeKind kind, ProbeWriter& writer);
  [[nodiscard]] bool is_covered(size_t path_number, uint64_t age) const;
  void record_loss(uint64_t age);
  void record_covered_round(TimePoint send_time);

  ShardId shard_id_;
  std::span<const RouterPath> paths_;
  const ProbeRounds& rounds_;
  std::vector<PoolBlock> blocks_;
  // Indexed by is_ipv4.
  std::array<std::vector<ProbeAddresses>, 2> addresses_;
  ShardProbing probing_;
  // Indexed like `paths_`.
  std::vector<Route> routes_;
  // When the first block probes were written, or no_deadline.
  TimePoint start_time_ = no_deadline;
  // Valid while the shard is held.
  uint64_t tenure_start_round_ = 0;
  // The next one to judge.
  uint64_t round_ = 0;
  TimePoint covered_time_ = distant_past;
  TimePoint loss_start_time_ = no_deadline;
  std::vector<ProbeGap> gaps_;
};

}  // namespace stackbond
