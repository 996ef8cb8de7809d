#pragma once

#include "multilink/data_receiver.h"
#include "multilink/data_sender.h"
#include "multilink/link.h"
#include "multilink/path_manager.h"

namespace stackbond {

// An owner's probes of its stalled channels.
class OwnerPathManager final : public PathManager {
 public:
  OwnerPathManager(const DataSender& sender, const DataReceiver& receiver, const LinkListener& listener)
      : sender_(sender), receiver_(receiver), listener_(listener) {}

  void poll_channel(Channel& channel, TimePoint now) override;
  [[nodiscard]] TimePoint get_channel_deadline(const Channel& channel) const override {
    return channel.path.get_probe_time();
  }
  void prepare_control_datagram(Channel& channel, OutgoingDatagram& datagram, TimePoint now) override;
  [[nodiscard]] bool is_relayed(const Channel& channel, TimePoint /*now*/) const override {
    return listener_.is_relayed(channel.index);
  }

 private:
  const DataSender& sender_;
  const DataReceiver& receiver_;
  const LinkListener& listener_;
};

}  // namespace stackbond
