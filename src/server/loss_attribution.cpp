#include "server/loss_attribution.h"

namespace stackbond {
namespace {

// The loss of one site may be that of its modem, and end as it leaves.
constexpr uint32_t min_lossy_bundle_count = 2;
// The sites leave a lossy port, and the evidence with them.
constexpr Duration ingress_loss_lifetime = 300s;
// The peer's verdicts from before a loss of its input have expired by then.
constexpr Duration output_loss_delay = SiteLossMeter::verdict_lifetime + timing::silence_timeout;

bool is_nearly_lossless(const SiteLossCounts& counts) { return 4 * counts.lossless_count > 3 * counts.measured_count; }

}  // namespace

void LossAttribution::update(const ArrivalLoss& own, TimePoint now) {
  std::erase_if(peers_, [now](const auto& entry) { return now - entry.second.time >= timing::progress_timeout; });
  SiteLossCounts others;
  for (const auto& [peer_id, report] : peers_) others += report.loss.sites;
  // One site shows that a known fault lasts.
  const uint32_t min_count = has_ingress_loss_ ? 1 : min_lossy_bundle_count;
  if (4 * own.sites.lossless_count > own.sites.measured_count || 16 * others.lossy_count > others.measured_count) {
    site_loss_time_ = ingress_loss_time_ = distant_past;
  } else if (own.sites.lossy_count > 0) {
    if (others.measured_count == 0 || is_nearly_lossless(others)) site_loss_time_ = now;
    if (own.sites.lossy_count >= min_count && 2 * own.sites.lossy_count > own.sites.measured_count &&
        is_nearly_lossless(others)) {
      ingress_loss_time_ = now;
    }
  }
  has_lossy_site_ = now < site_loss_time_ + ingress_loss_lifetime;
  has_ingress_loss_ = now < ingress_loss_time_ + ingress_loss_lifetime;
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
