#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/deployment/deployment.h"
#include "lab/deployment/service.h"
#include "lab/live/access_network.h"

namespace stackbond::lab {

// A site router: a namespace with one interface per channel, wan0 and up, and a stackbond-agent with the device bond0.
class LiveSite {
 public:
  // The agent starts in the first update_power().
  LiveSite(const Deployment& deployment, const std::string& namespace_prefix, Subscriber subscriber,
           const Key& private_key, size_t channel_count);

  // Creates the interface of channel `index`, with its address and routes.
  [[nodiscard]] AccessChannel create_channel(size_t index, const ChannelProfile& profile,
                                             const ChannelPlan& plan) const;

  void add_power_loss(const Fault& fault, TimePoint origin, Duration redial_delay);
  // Kills or starts the agent as the power losses require at `now`.
  void update_power(TimePoint now);

  // True once the agent has assigned the subscriber's address to its device.
  [[nodiscard]] bool has_joined() const;
  [[nodiscard]] const Subscriber& get_subscriber() const { return subscriber_; }
  [[nodiscard]] const NetworkNamespace& get_namespace() const { return namespace_; }
  [[nodiscard]] const Service& get_agent() const { return agent_; }

 private:
  struct PowerLoss {
    TimePoint start;
    TimePoint end;
    TimePoint redial_time;
  };

  Subscriber subscriber_;
  NetworkNamespace namespace_;
  Service agent_;
  std::vector<PowerLoss> power_losses_;
};

}  // namespace stackbond::lab
