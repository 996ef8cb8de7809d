#pragma once

#include <span>

#include "gateway/path/router_path.h"
#include "gateway/path/write_confirmer.h"

namespace stackbond {

// Selects the one path on which a thread writes upstream packets, and proves that they reach its router.
class UpstreamPath {
 public:
  // `paths` and `writer` must outlive this object.
  UpstreamPath(std::span<const RouterPath> paths, ProbeWriter& writer) : paths_(paths), writer_(writer) {}

  // See WriteConfirmer::request_probe().
  uint64_t request_probe(bool is_ipv4);
  // `silent_drop_count` is that of the core port, after a check that began after the probe's return.
  void record_return(const ProbeLabel& label, uint64_t silent_drop_count);
  // Call it at the start of each round, before poll().
  void advance_round();
  void poll(TimePoint now);

  // Ask after each poll(), because a later one forgets the verdict.
  [[nodiscard]] WriteVerdict get_verdict(uint64_t number) const {
    return confirmers_[number % 2].get_verdict(number / 2);
  }
  [[nodiscard]] TimePoint find_send_time(const ProbeLabel& label) const {
    return confirmers_[label.is_ipv4].find_send_time(label);
  }
  // Returns whether packets should be written, and with which WriteOptions::path_index.
  [[nodiscard]] bool is_usable() const {
    return confirmers_[true].is_returning() && !is_leaving_router_ && !get_path(/*is_ipv4=*/true).has_lost_uplink();
  }
  [[nodiscard]] uint32_t get_path_index() const { return writer_.get_path_index(label_); }
  // Returns a label with the router and the tunnel of that index.
  [[nodiscard]] const ProbeLabel& get_label() const { return label_; }
  // That of the latest probe that has returned.
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }

 private:
  // A higher value is better.
  enum class RouterRank : uint8_t { silent, partial, without_ipv6, stale, full };

  [[nodiscard]] const RouterPath& get_path(bool is_ipv4) const {
    return paths_[get_path_number(label_.router_index, is_ipv4)];
  }
  [[nodiscard]] RouterRank rank_router(uint32_t router_index) const;
  [[nodiscard]] std::optional<ProbeLabel> find_better_path() const;

  std::span<const RouterPath> paths_;
  ProbeWriter& writer_;
  ProbeLabel label_;
  // Indexed by is_ipv4.
  std::array<WriteConfirmer, 2> confirmers_;
  uint64_t silent_drop_count_ = 0;
  bool is_round_due_ = false;
  bool is_leaving_router_ = false;
  // The rounds since the latest upstream packet.
  int idle_round_count_ = failure_round_count;
  // The rounds for which the path has not been usable.
  int unusable_round_count_ = 0;
  bool has_new_return_ = false;
  Duration round_trip_time_{};
};

}  // namespace stackbond
