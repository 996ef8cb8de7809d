#pragma once

#include <map>
#include <vector>

#include "base/timing.h"
#include "group/membership.h"
#include "group/messenger.h"

namespace stackbond {

// Monitors the members that precede this one on a hash ring, and evicts one that is silent at a majority of its
// monitors.
//
// While a target is late, and while this server is evicted, it also *surveys* a sample of all members, which is the
// same at every server. In a partition, the side with more of them evicts first, so that the sides do not evict each
// other. A side that could carry no traffic evicts last.
class FailureDetector {
 public:
  static constexpr size_t monitor_count = 5;

  FailureDetector(ControlContext& context, const Directory& directory, const Membership& membership,
                  Messenger& messenger)
      : context_(context), directory_(directory), membership_(membership), messenger_(messenger) {}

  void handle_directory_change();
  // Sends the next heartbeats at once if they are due soon. The members thus fall into step, and a control thread wakes
  // a few times per interval instead of once per monitor.
  void handle_heartbeat_request();
  void handle_heartbeat_response(ServerId sender, const control::HeartbeatResponse& response);
  void handle_liveness_report(ServerId sender, const control::LivenessReport& report);
  TimePoint poll();
  void send_heartbeat(ServerId server_id);
  // Returns whether more than half of the monitored members are silent.
  [[nodiscard]] bool has_silent_majority() const;
  // Requires that this server is evicted. It is true if the group has no member.
  [[nodiscard]] bool reaches_half_of_members() const { return 2 * count_reached_members() >= sample_ids_.size(); }
  // Requires that this server is evicted. It counts the evicted servers too.
  [[nodiscard]] bool reaches_over_a_third_of_servers() const;
  // Returns whether this server's side could carry traffic: it has a gateway that reaches the core, and a server that
  // accepts bundles. Requires a survey.
  [[nodiscard]] bool can_side_serve() const;

 private:
  struct Target {
    Incarnation incarnation{};
    // The target's monitors other than this server.
    std::vector<ServerId> other_monitors;
    // When the latest answered request was sent. A late answer therefore proves nothing.
    TimePoint last_answered_time;
    std::map<ServerId, TimePoint> silence_report_times;
    TimePoint last_alive_report_time = distant_past;
    // It became a target during a survey, and has answered no request since that began.
    bool has_ignored_survey = false;
    bool is_evicting = false;
    // The lowest recent one. It rises slowly, so that it follows a longer route.
    std::optional<Duration> round_trip;
  };

  struct SurveyedMember {
    Incarnation incarnation{};
    TimePoint start_time;
    // When the latest answered request was sent.
    TimePoint answered_time = distant_past;
  };

  void survey_members();
  // Returns null unless the survey includes this incarnation.
  [[nodiscard]] const SurveyedMember* find_surveyed_member(ServerId server_id) const;
  [[nodiscard]] bool is_reached(ServerId server_id) const;
  [[nodiscard]] size_t count_reached_members() const;
  // Returns for how long a member must be silent before this server's side may evict it.
  [[nodiscard]] Duration get_side_timeout() const;
  [[nodiscard]] bool has_monitor_majority(const Target& target) const;
  void observe_delay(Duration delay);
  // Returns how much of a silence overload excuses.
  [[nodiscard]] Duration get_extension(TimePoint silence_start_time) const;
  // Returns the part that it does not excuse.
  [[nodiscard]] Duration compute_silence(const Target& target, TimePoint now) const;
  [[nodiscard]] bool is_silent(const Target& target) const;
  void send_liveness_report(ServerId destination, ServerId target_id, const Target& target);
  void evict_if_agreed(ServerId target_id, Target& target);

  ControlContext& context_;
  const Directory& directory_;
  const Membership& membership_;
  Messenger& messenger_;
  std::map<ServerId, Target> targets_;
  // Of the members, and of all servers that have not left.
  std::vector<ServerId> sample_ids_;
  std::vector<ServerId> server_sample_ids_;
  // It is empty without a survey.
  std::map<ServerId, SurveyedMember> surveyed_members_;
  TimePoint next_heartbeat_time_ = distant_past;
  // When this monitor last sent heartbeats, which is when it last judged its targets.
  TimePoint last_heartbeat_time_ = distant_past;
  size_t ring_size_ = 0;
  // When the directory showed the first of the latest series of evictions, and the overload_extension at that time.
  TimePoint eviction_time_ = distant_past;
  Duration eviction_extension_{};
};

}  // namespace stackbond
