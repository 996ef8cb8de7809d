#pragma once

#include <map>

#include "agent/profile_tracker.h"
#include "agent/quota_meter.h"
#include "multilink/speed_run.h"

namespace stackbond {

// By interface.
using QuotaRecords = std::map<std::string, QuotaRecord>;

// What a SiteController needs from its router. These functions must not call back into it.
class SiteHost {
 public:
  virtual ~SiteHost() = default;

  // The routes, the LAN interface or the channels have changed. The host makes a channel unavailable if `config` lacks
  // it or has closed it.
  virtual void apply_config(const AgentConfig& config) = 0;
  // Returns nothing if the interface does not exist.
  virtual std::optional<InterfaceCounter> read_interface_counter(const std::string& interface) = 0;
  virtual WallSeconds read_wall_clock() = 0;
};

// The site's end of its management, without I/O. It applies the group's settings and the data caps to an Agent and its
// host, and reports their status to each owner.
class SiteController {
 public:
  SiteController(AgentConfig local_config, const ProfileRecord& profile_record, const QuotaRecords& quota_records,
                 TimePoint now);

  // Takes the argument of AgentListener::handle_settings(). The next poll() applies it.
  void handle_settings(ByteView document);
  // Call it before each Agent::poll(). `agent` was created with get_config().options. Returns the next deadline.
  TimePoint poll(Agent& agent, SiteHost& host, TimePoint now);

  // Both belong to the owner's speed test. Call the first after poll(), with the header of the current term, and the
  // second before Agent::handle_datagram(), which must not get a datagram for which it returns true.
  TimePoint send_speed_datagrams(const Agent& agent, const ChannelHeader& header, LinkListener& output, TimePoint now);
  bool try_count_speed_datagram(const Agent& agent, ByteView datagram, TimePoint now);

  // What the router remembers from an earlier run. It applies until an owner sends another one.
  void set_delegated_prefix(DelegatedPrefix prefix) { delegated_prefix_ = prefix; }
  [[nodiscard]] DelegatedPrefix get_delegated_prefix() const { return delegated_prefix_; }
  // With the effects of the profile and of the data caps. The reference stays valid.
  [[nodiscard]] const AgentConfig& get_config() const { return config_; }
  [[nodiscard]] const ProfileTracker& get_profiles() const { return profiles_; }
  // Returns nothing for an interface without a data cap.
  [[nodiscard]] std::optional<QuotaStatus> find_quota_status(const UplinkConfig& uplink) const;
  // With `is_exact`, for the agent's exit. Otherwise see QuotaMeter::get_durable_record().
  [[nodiscard]] QuotaRecords list_quota_records(bool is_exact) const;

 private:
  // Returns whether a data cap has changed its state.
  bool update_meters(SiteHost& host, TimePoint now);
  void update_config(Agent& agent, SiteHost& host, TimePoint now);
  void apply_settings(SiteSettings settings, TimePoint now);
  [[nodiscard]] SpeedReport make_speed_report(TimePoint now) const;
  [[nodiscard]] SiteConnectivity get_connectivity(const Agent& agent) const;
  void poll_profiles(Agent& agent, SiteHost& host, TimePoint now);
  [[nodiscard]] std::vector<QuotaStatus> list_quota_statuses() const;
  [[nodiscard]] double compute_rationed_rate(const Agent& agent) const;
  [[nodiscard]] SiteStatus make_status(const Agent& agent, TimePoint now) const;
  void send_status(Agent& agent, bool is_urgent, TimePoint now);

  ProfileTracker profiles_;
  AgentConfig config_ = profiles_.get_config();
  // By interface. One whose cap was removed stays for a period, in case the cap returns.
  std::map<std::string, QuotaMeter> meters_;
  std::optional<SiteSettings> received_settings_;
  // What the owner of `reported_term_` has sent, until `profile_time_`.
  SiteProfile offered_profile_;
  TimePoint profile_time_ = no_deadline;
  std::vector<QuotaCount> saved_counts_;
  DelegatedPrefix delegated_prefix_;
  std::optional<SpeedRun> speed_run_;
  TimePoint start_time_;
  // When the first term started.
  TimePoint service_start_time_ = no_deadline;
  TimePoint next_meter_time_ = distant_past;
  TimePoint next_status_time_ = distant_past;
  // What the owner of `reported_term_` was sent last, without the fields that change continuously.
  SiteStatus reported_status_;
  std::optional<Term> reported_term_;
};

}  // namespace stackbond
