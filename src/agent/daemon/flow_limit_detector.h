#pragma once

#include "base/time.h"

namespace stackbond {

// Detects a firewall that passes only the first datagrams of each UDP flow. Each new port then gets answers, as it does
// on a lossy line or with a late owner, so a test sends a series of pings from one port. It does no I/O.
class FlowLimitDetector {
 public:
  // The channel leaves a port that has had an answer.
  void handle_port_loss(TimePoint now);
  // A pong has arrived on the port of the current test.
  void handle_pong(TimePoint now);
  // Returns true if a ping is due. Those of one test must leave from one new port.
  bool poll(TimePoint now);

  [[nodiscard]] TimePoint get_deadline() const { return next_step_time_; }
  [[nodiscard]] bool is_testing() const { return ping_count_ > 0; }
  [[nodiscard]] bool has_flow_limit() const { return has_flow_limit_; }

 private:
  void finish_test(TimePoint now);

  // Each has followed the previous one closely.
  int port_loss_count_ = 0;
  TimePoint last_port_loss_time_ = distant_past;
  // Of the current test.
  int ping_count_ = 0;
  int pong_count_ = 0;
  TimePoint last_pong_time_ = distant_past;
  // When the last quarter of its pings has started.
  TimePoint last_quarter_time_;
  TimePoint next_step_time_ = no_deadline;
  // Doubles while the tests have one result, because the uplink may be metered.
  Duration test_interval_{};
  TimePoint earliest_test_time_ = distant_past;
  bool has_flow_limit_ = false;
};

}  // namespace stackbond
