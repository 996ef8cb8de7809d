#include "agent/daemon/flow_limit_detector.h"

#include <algorithm>
#include <utility>

#include "base/timing.h"

namespace stackbond {
namespace {

constexpr int min_port_loss_count = 4;
// Exceeds the time in which an idle channel's keepalives use up a port.
constexpr Duration max_port_loss_interval = 30s;
// With the pongs, a flow has 96 datagrams before the last quarter.
constexpr int flow_test_ping_count = 64;
// A test continues only if each of these gets its pong, so it adds little to the load of servers that limit theirs.
constexpr int first_flow_test_ping_count = 2;
constexpr Duration flow_test_ping_interval = 30ms;
constexpr Duration min_flow_test_interval = 5s;
constexpr Duration max_flow_test_interval = 160s;

}  // namespace

void FlowLimitDetector::handle_port_loss(TimePoint now) {
  if (now - max_port_loss_interval > std::exchange(last_port_loss_time_, now)) {
    port_loss_count_ = 0;
    if (!has_flow_limit_) test_interval_ = {};
  }
  port_loss_count_ = std::min(port_loss_count_ + 1, min_port_loss_count);
  if (port_loss_count_ == min_port_loss_count && next_step_time_ == no_deadline && now >= earliest_test_time_)
    next_step_time_ = now;
}

void FlowLimitDetector::handle_pong(TimePoint now) {
  last_pong_time_ = now;
  if (++pong_count_ == first_flow_test_ping_count && ping_count_ == pong_count_) next_step_time_ = now;
}

bool FlowLimitDetector::poll(TimePoint now) {
  if (now < next_step_time_) return false;
  if (ping_count_ == flow_test_ping_count || (ping_count_ == first_flow_test_ping_count && pong_count_ < ping_count_)) {
    finish_test(now);
    return false;
  }
  if (ping_count_ == 0) pong_count_ = 0;
  if (ping_count_ == flow_test_ping_count * 3 / 4) last_quarter_time_ = now;
  ++ping_count_;
  const bool awaits_pongs = ping_count_ == first_flow_test_ping_count || ping_count_ == flow_test_ping_count;
  next_step_time_ = now + flow_test_ping_interval + (awaits_pongs ? timing::max_channel_round_trip : 0ms);
  return true;
}

// A test that has ended early has met losses or a failed server, and changes nothing.
void FlowLimitDetector::finish_test(TimePoint now) {
  const bool has_limit = ping_count_ < flow_test_ping_count ? has_flow_limit_ : last_pong_time_ < last_quarter_time_;
  if (std::exchange(has_flow_limit_, has_limit) != has_limit) test_interval_ = {};
  test_interval_ = std::clamp(2 * test_interval_, min_flow_test_interval, max_flow_test_interval);
  earliest_test_time_ = now + test_interval_;
  next_step_time_ = has_flow_limit_ ? earliest_test_time_ : no_deadline;
  ping_count_ = port_loss_count_ = 0;
}

}  // namespace stackbond
