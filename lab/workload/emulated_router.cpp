#include "lab/workload/emulated_router.h"

namespace stackbond::lab {

const AgentOptions& EmulatedRouter::power_on(const AgentOptions& local_options, TimePoint now) {
  AgentConfig config{.options = local_options};
  for (size_t index = 0; index < local_options.channel_policies.size(); ++index)
    config.uplinks.push_back({.interface = "wan" + std::to_string(index)});
  interface_bytes_.assign(config.uplinks.size(), 0);
  ++boot_count_;
  has_new_config_ = true;
  return controller_.emplace(std::move(config), profile_record_, quota_records_, now).get_config().options;
}

void EmulatedRouter::power_off() {
  profile_record_ = controller_->get_profiles().get_record();
  quota_records_ = controller_->list_quota_records(/*is_exact=*/false);
  controller_.reset();
}

TimePoint EmulatedRouter::poll(Agent& agent, TimePoint now) {
  const TimePoint deadline = controller_->poll(agent, *this, now);
  if (!std::exchange(has_new_config_, false)) return deadline;
  const std::vector<UplinkConfig>& uplinks = controller_->get_config().uplinks;
  for (ChannelIndex index = 0; index < uplinks.size(); ++index)
    agent.set_channel_available(index, index < interface_bytes_.size() && uplinks[index].is_enabled(), now);
  return deadline;
}

std::optional<InterfaceCounter> EmulatedRouter::read_interface_counter(const std::string& interface) {
  const std::vector<UplinkConfig>& uplinks = controller_->get_config().uplinks;
  const auto index =
      static_cast<size_t>(std::ranges::find(uplinks, interface, &UplinkConfig::interface) - uplinks.begin());
  if (index >= interface_bytes_.size()) return std::nullopt;
  return InterfaceCounter{boot_count_, interface_bytes_[index]};
}

}  // namespace stackbond::lab
