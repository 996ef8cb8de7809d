#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "gateway/path/probe_series.h"

namespace stackbond {

// Tests one source port after another on a path that returns other probes, and repeats each until it returns. A dead
// member of a link aggregate drops every repeat, which random loss does not.
class FlowSweep {
 public:
  // One of 100 ports takes the dead member of 16 with a probability of 99.8%. The rest takes under 500 ms.
  static constexpr Duration max_detection_time = 3s;

  // Call it in each round in which `control`, a series on the same path, has had a return. Without `adds_port`, only a
  // sign of a fault makes it test new ports.
  void advance_round(const ProbeSeries& control, bool adds_port) {
    bool has_new_loss = false;
    for (Port& port : ports_) {
      const int loss_count = ++port.unanswered_count - control.count_pending_rounds();
      if (loss_count >= min_loss_count) port.is_silent = true;
      if (port.is_silent) returned_count_ = 0;
      has_new_loss = has_new_loss || (loss_count > 0 && !port.is_silent);
    }
    // Silent ports also return when the destination changes, so only many new ones show a repair.
    has_silent_flows_ = std::ranges::count(ports_, true, &Port::is_silent) >= min_silent_port_count ||
                        (has_silent_flows_ && returned_count_ < min_returned_count);
    // A filter for single ports must not add up to a fault.
    erase_ports([](const Port& port) { return port.unanswered_count > max_unanswered_count; });
    const size_t count = has_new_loss || has_silent_flows_ ? max_port_count : ports_.size() + (adds_port ? 1 : 0);
    while (ports_.size() < std::min(count, max_port_count)) {
      ports_.push_back({next_index_});
      next_index_ = (next_index_ + 1) % ProbeFlow::port_count;
    }
  }
  void write_probes(ProbeTarget target, ProbeWriter& writer) const {
    target.label.kind = ProbeKind::sweep;
    for (const Port& port : ports_) {
      target.label.flow.port_index = port.index;
      writer.write_probe(target);
    }
  }
  void record_return(ProbeFlow flow) {
    returned_count_ = std::min(returned_count_ + 1, min_returned_count);
    erase_ports([&](const Port& port) { return port.index == flow.port_index; });
  }

  [[nodiscard]] bool has_silent_flows() const { return has_silent_flows_; }
  [[nodiscard]] bool has_suspected_flow() const {
    return std::ranges::any_of(ports_, [](const Port& port) { return port.is_silent; });
  }

 private:
  static constexpr int min_loss_count = 6;
  static constexpr int min_silent_port_count = 3;
  static constexpr size_t max_port_count = 8;
  // That takes more rounds than another port needs to count as silent.
  static constexpr int min_returned_count = (min_loss_count + 2) * max_port_count;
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
  // Since a port was last silent.
  int returned_count_ = 0;
  bool has_silent_flows_ = false;
};

}  // namespace stackbond
