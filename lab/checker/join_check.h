#pragma once

#include <optional>
#include <vector>

#include "lab/checker/check_context.h"

namespace stackbond::lab {

inline constexpr Duration join_limit = 1s;

// Times the channel joins of one site.
class JoinCheck {
 public:
  void handle_event(const JoinStarted& event, const CheckContext& context);
  void handle_event(const JoinDatagram& event, const CheckContext& context);
  void handle_event(const JoinDatagramRouted& event, const CheckContext& context);
  void handle_event(const ChannelBacklogged& event, const CheckContext& /*context*/) { backlogs_.push_back(event); }
  void handle_event(const JoinAccepted& event, const CheckContext& context);
  void handle_event(const JoinRefused& event, const CheckContext& context);
  void handle_event(const PowerLost& event, const CheckContext& context);
  void finish(const CheckContext& context);

  // True if the site's latest answer was a refusal.
  [[nodiscard]] bool is_refused() const { return is_refused_; }

 private:
  // Consecutive dropped datagrams in one direction.
  struct DropSeries {
    Duration start_time{};
    size_t count = 0;
  };

  struct Join {
    ChannelIndex channel = 0;
    Duration start_time{};
    // The end of the latest outage, or start_time.
    Duration limit_start_time{};
    PerDirection<DropSeries> channel_drops;
    DropSeries server_drops;

    void add_datagram(DropSeries& drops, bool is_dropped, Duration time);
    void end_drop_series(DropSeries& drops, Duration time);
  };

  static void judge_join(Join join, bool is_answered, const CheckContext& context);
  void answer_join(ChannelIndex channel, const CheckContext& context);

  std::vector<Join> open_joins_;
  // Those that no join has used yet.
  std::vector<ChannelBacklogged> backlogs_;
  bool is_refused_ = false;
};

}  // namespace stackbond::lab
