#include "server/loss_attribution.h"

namespace stackbond {
namespace {

// One or two subscribers never demote a server.
constexpr uint32_t min_lossy_bundle_count = 3;
constexpr Duration recurrence_window = 600s;
// The peer's verdicts from before a loss of its input have expired by then.
constexpr Duration output_loss_delay = SiteLossMeter::verdict_lifetime + timing::silence_timeout;

bool is_nearly_lossless(const SiteLossCounts& counts) { return 4 * counts.lossless_count > 3 * counts.measured_count; }

}  // namespace

void LossAttribution::update(const ArrivalLoss& own, TimePoint now) {
  std::erase_if(peers_, [now](const auto& entry) { return now - entry.second.time >= timing::progress_timeout; });
  SiteLossCounts others;
  for (const auto& [peer_id, report] : peers_) others += report.loss.sites;
  // The sites avoid the channels that were lossy, so few of them show that a fault has returned.
  const uint32_t min_count = now < ingress_loss_time_ + recurrence_window ? 1 : min_lossy_bundle_count;
  has_ingress_loss_ = own.sites.lossy_count >= min_count && 2 * own.sites.lossy_count > own.sites.measured_count &&
                      4 * own.sites.lossless_count < own.sites.measured_count &&
                      others.lossless_count >= min_lossy_bundle_count && is_nearly_lossless(others) &&
                      16 * others.lossy_count < others.measured_count;
  if (has_ingress_loss_ && own.sites.lossy_count >= min_lossy_bundle_count) ingress_loss_time_ = now;
  if (peers_.size() != 1) output_loss_time_ = no_deadline;
  has_tunnel_loss_ =
      peers_.size() == 1 && attribute_tunnel_loss(own, peers_.begin()->first, peers_.begin()->second.loss, now);
}

bool LossAttribution::attribute_tunnel_loss(const ArrivalLoss& own, ServerId peer_id, const ArrivalLoss& peer,
                                            TimePoint now) {
  const bool has_peer_output_loss = own.has_loss_from_only_peer && is_nearly_lossless(own.sites);
  // If only the link between the two is lossy, either may leave it to the other.
  const bool has_output_loss =
      peer.has_loss_from_only_peer && is_nearly_lossless(peer.sites) && (!has_peer_output_loss || self_id_ > peer_id);
  output_loss_time_ = has_output_loss ? std::min(output_loss_time_, now) : no_deadline;
  if (has_output_loss && now - output_loss_time_ >= output_loss_delay) return true;
  if (!own.has_loss_from_only_peer || has_peer_output_loss) return false;
  return is_nearly_lossless(peer.sites) || (own.sites.lossy_count > 0 && !peer.has_loss_from_only_peer);
}

}  // namespace stackbond
