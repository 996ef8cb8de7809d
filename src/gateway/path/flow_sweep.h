#pragma once

#include <absl/container/inlined_vector.h>

#include "gateway/path/probe_addresses.h"
#include "gateway/path/probe_series.h"

namespace stackbond {

// Tests one flow after another on a path that returns other probes, and repeats each until it returns. A dead member of
// a link aggregate drops every repeat, which random loss does not.
//
// Each flow has its own source port. For a hash of addresses alone, every second flow of a holder also has its own
// destination in the held block. A router may filter that subscriber's address, so such a flow counts as dead only if a
// probe from another source reaches the same destination.
class FlowSweep {
 public:
  // One of 100 flows takes the dead member of 16 with a probability of 99.8%. The rest takes under 500 ms.
  static constexpr Duration max_detection_time = 3s;

  // Call it in each round in which `control`, the series of `target`, has had a return. The thread holds `block`, and
  // the core routes it here. Without `adds_flows`, only a sign of a fault makes it test new flows.
  void write_round(const ProbeTarget& target, const ProbeSeries& control, const std::optional<ProbeAddresses>& block,
                   bool adds_flows, ProbeWriter& writer);
  void record_return(const ProbeLabel& label);
  // The path may return with a dead member and get a shard at once, so the next flows are tested at the highest rate.
  void record_path_failure() { untested_count_ = full_test_flow_count; }

  [[nodiscard]] bool has_silent_flows() const { return state_ != State::clean; }
  [[nodiscard]] bool has_suspected_flow() const;

 private:
  static constexpr size_t max_flow_count = 8;
  static constexpr int full_test_flow_count = 100;

  enum class State : uint8_t {
    clean,
    // Only flows with their own destination have been silent.
    dead_addresses,
    // The same, and the thread holds no block with which it could test them.
    untested_addresses,
    dead_ports,
  };

  struct Flow {
    uint16_t port_index = 0;
    bool has_own_destination = false;
    bool is_destination_reachable = false;
    bool is_silent = false;
    int unanswered_count = 0;
  };

  // Returns whether a flow that is not silent yet has lost a probe.
  bool count_losses(const ProbeSeries& control);
  void update_state(bool has_block, bool has_new_loss);

  absl::InlinedVector<Flow, max_flow_count> flows_;
  uint16_t next_index_ = 1;
  State state_ = State::clean;
  int untested_count_ = full_test_flow_count;
  // Since a flow was last silent.
  int returned_count_ = 0;
  int untested_round_count_ = 0;
};

}  // namespace stackbond
