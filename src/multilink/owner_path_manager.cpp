#include "multilink/owner_path_manager.h"

namespace stackbond {
namespace {

constexpr Duration owner_probe_interval = 100ms;
// Probes stop after this much silence, because the agent probes as soon as it can.
constexpr Duration owner_silence_limit = 2s;

}  // namespace

void OwnerPathManager::poll_channel(Channel& channel, TimePoint now) {
  PathState& path = channel.path;
  if (!channel.sender.is_stalled()) return path.reset();
  path.start_probing(now);
  if (now < path.get_probe_time()) return;
  path.schedule_probe(std::max(owner_probe_interval, channel.sender.get_rtt() / max_probes_per_round_trip) +
                          channel.sender.get_lateness_margin(),
                      get_max_probe_interval(sender_.is_saturated()), now);
  if (now - receiver_.get_last_receive_time() > owner_silence_limit) return;
  channel.needs_probe = true;
  // Only the agent's own probe can show a changed address, or that its receipts on this channel are lost too.
  if (now - channel.last_receive_time > min_link_silence) add_probe_request(channel.index);
}

// An owner measures a channel by the receipts for its answers.
void OwnerPathManager::prepare_control_datagram(Channel& channel, OutgoingDatagram& datagram, TimePoint /*now*/) {
  if (channel.sender.is_confirmed() && !channel.sender.is_stalled()) return;
  datagram.request_receipt(channel.sender.has_sent() ? ReceiptMode::normal : ReceiptMode::immediate);
}

}  // namespace stackbond
