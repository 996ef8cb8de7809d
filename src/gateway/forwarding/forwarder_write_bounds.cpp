// The part of Forwarder that exchanges the WriteBounds of a shard with the owners of bundles that have no position.

#include "gateway/forwarding/forwarder.h"

namespace stackbond {

bool Forwarder::apply_position_report(const standby::PositionReport& report) {
  Shard& shard = get_shard(report.shard_id);
  if (!shard.write_bounds.expects_report(report.tenure)) return false;
  for (const auto& [bundle_id, session_id, position] : report.positions)
    shard.write_bounds.add_bound(bundle_id, session_id, position);
  if (!report.is_last) return true;
  shard.write_bounds.finish_report();
  for (const FencedBundle& bundle : shard.fence.get_bundles()) {
    if (bundle.trunk != nullptr && !bundle.expected_sequence) send_write_bound(bundle);
  }
  return true;
}

void Forwarder::send_write_bound(const FencedBundle& bundle) {
  const WriteBounds& bounds = get_shard(bundle).write_bounds;
  const std::optional<SequenceNumber> bound = bounds.find_bound(bundle.id, bundle.position.get_session_id());
  const auto timeout_ms = static_cast<uint32_t>(bounds.get_report_timeout(now_) / 1ms);
  bundle.trunk->send_message(
      trunk::GatewayRecords::encode_message(trunk::WriteBound{bundle.id, bundle.epoch, bound, timeout_ms}));
}

// The site retains more packets while its owner waits. If that term ends, the next one need not skip them.
void Forwarder::dispatch_record(GatewayTrunk& trunk, const trunk::WriteBound& record) {
  const FencedBundle* const bundle = find_claimed_bundle(trunk, record.bundle_id, record.epoch);
  if (bundle == nullptr || !record.bound) return;
  get_shard(*bundle).write_bounds.add_bound(bundle->id, bundle->position.get_session_id(), *record.bound);
}

}  // namespace stackbond
