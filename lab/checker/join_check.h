#pragma once

#include <array>
#include <optional>
#include <vector>

#include "lab/checker/check_context.h"

namespace stackbond::lab {

// Times the channel joins of one site.
class JoinCheck {
 public:
  void handle_event(const JoinStarted& event, const CheckContext& context);
  void handle_event(const JoinAccepted& event, const CheckContext& context);
  void handle_event(const JoinRefused& event, const CheckContext& context);
  void handle_event(const PowerLost& event, const CheckContext& context);
  void finish(const DeploymentHistory& history, const CheckContext& context);

  // True if the site's latest answer was a refusal.
  [[nodiscard]] bool is_refused() const { return is_refused_; }

 private:
  struct Channel {
    // Of the join that has no answer yet.
    std::optional<Duration> request_time;
    // Of the first join since the channel's latest acceptance.
    std::optional<Duration> first_request_time;
  };

  struct LateJoin {
    ChannelIndex channel = 0;
    Interval interval;
    bool is_answered = false;
  };

  void close_join(ChannelIndex channel, bool is_answered, const CheckContext& context);
  static void judge_join(const LateJoin& join, const DeploymentHistory& history, const CheckContext& context);

  std::array<Channel, max_channel_count> channels_;
  // Judged at the end, when the outages are known.
  std::vector<LateJoin> late_joins_;
  bool is_refused_ = false;
};

}  // namespace stackbond::lab
