#pragma once

#include "agent/site_controller.h"

namespace stackbond::lab {

// The date on every emulated router, so that a run does not depend on the day on which it is made.
inline constexpr std::chrono::sys_days emulated_date = std::chrono::year(2027) / 1 / 15;

// What a managed site has beside its agent: a SiteController, its state files, and the interfaces wan0, wan1 and so on.
class EmulatedRouter final : private SiteHost {
 public:
  // Returns the options for the agent, which has `local_options` in its agent.toml.
  const AgentOptions& power_on(const AgentOptions& local_options, TimePoint now);
  void power_off();

  void count_bytes(ChannelIndex channel, size_t size) { interface_bytes_[channel] += size; }
  void handle_settings(ByteView document) { controller_->handle_settings(document); }
  // Call it before each Agent::poll().
  TimePoint poll(Agent& agent, TimePoint now);

 private:
  void apply_config(const AgentConfig& /*config*/) override { has_new_config_ = true; }
  std::optional<InterfaceCounter> read_interface_counter(const std::string& interface) override;
  WallSeconds read_wall_clock() override { return emulated_date; }

  std::optional<SiteController> controller_;
  bool has_new_config_ = false;
  // One element for each channel of agent.toml. A profile can add no interface that exists.
  std::vector<uint64_t> interface_bytes_;
  uint64_t boot_count_ = 0;
  ProfileRecord profile_record_;
  QuotaRecords quota_records_;
};

}  // namespace stackbond::lab
