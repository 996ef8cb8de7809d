#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "gateway/path/probe_series.h"

namespace stackbond {

// Tests one source port after another on a path that returns other probes, and repeats each until it returns. A dead
// member of a link aggregate drops every repeat, which random loss does not.
class FlowSweep {
 public:
  // With one new port in each round, 3 of 120 ports take the dead member of 8 with a probability of 99.99%.
  static constexpr Duration max_detection_time = 3s;

  // Call it in each round in which `control`, a series on the same path, has had a return.
  void count_losses(const ProbeSeries& control) {
    for (Port& port : ports_) {
      if (++port.unanswered_count >= control.count_pending_rounds() + min_loss_count) port.is_silent = true;
    }
    if (has_silent_flows()) return;
    // A filter for single ports must not add up to a fault.
    erase_ports([](const Port& port) { return port.unanswered_count > max_unanswered_count; });
  }
  void add_port() {
    if (ports_.size() == max_port_count) return;
    ports_.push_back({next_index_});
    next_index_ = (next_index_ + 1) % ProbeFlow::port_count;
  }
  void write_probes(ProbeTarget target, ProbeWriter& writer) const {
    target.label.kind = ProbeKind::sweep;
    for (const Port& port : ports_) {
      target.label.flow.port_index = port.index;
      writer.write_probe(target);
    }
  }
  void record_return(ProbeFlow flow) {
    erase_ports([&](const Port& port) { return port.index == flow.port_index; });
  }

  [[nodiscard]] bool has_silent_flows() const {
    return std::ranges::count(ports_, true, &Port::is_silent) >= min_silent_port_count;
  }
  [[nodiscard]] bool has_suspected_flow() const {
    return std::ranges::any_of(ports_, [](const Port& port) { return port.is_silent; });
  }
  [[nodiscard]] bool has_unanswered_port() const { return !ports_.empty(); }

 private:
  static constexpr int min_loss_count = 6;
  static constexpr int min_silent_port_count = 3;
  static constexpr size_t max_port_count = 8;
  // One dead member of 32 has about 8 silent ports in so many rounds.
  static constexpr int max_unanswered_count = 256;

  struct Port {
    uint16_t index = 0;
    int unanswered_count = 0;
    bool is_silent = false;
  };

  void erase_ports(const auto& predicate) {
    ports_.erase(std::remove_if(ports_.begin(), ports_.end(), predicate), ports_.end());
  }

  absl::InlinedVector<Port, max_port_count> ports_;
  uint16_t next_index_ = 1;
};

}  // namespace stackbond
