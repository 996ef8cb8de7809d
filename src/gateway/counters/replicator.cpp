#include "gateway/counters/replicator.h"

namespace stackbond {

void Replicator::restart_replica() {
  fence_->get_changes().get_replica_queue().restart_queue(fence_->get_bundles(),
                                                          [](const FencedBundle&) { return true; });
}

void Replicator::export_changes(size_t max_count, const StateHandler& handle_state) {
  fence_->get_changes().get_replica_queue().take_changes(max_count, [&](const FencedBundle& bundle) {
    account_bytes_.clear();
    bundle.counters.get_account().append_bytes(account_bytes_);
    handle_state({.bundle_id = bundle.id,
                  .epoch = bundle.epoch,
                  .incarnation = bundle.incarnation,
                  .min_claim_index = bundle.min_claim_index,
                  .trunk_token = bundle.trunk_token,
                  .is_released = bundle.is_released,
                  .addresses = bundle.addresses,
                  .routed_prefixes = view_bytes(bundle.routed_prefixes),
                  .position = bundle.position,
                  .account = account_bytes_});
  });
}

void Replicator::import_bundle(const standby::BundleState& state) {
  FencedBundle& bundle = fence_->get_or_create_bundle(state.bundle_id, state.epoch, state.addresses);
  bundle.epoch = state.epoch;
  bundle.incarnation = state.incarnation;
  bundle.min_claim_index = state.min_claim_index;
  bundle.trunk_token = state.trunk_token;
  bundle.is_released = state.is_released;
  bundle.position = state.position;
  bundle.expected_sequence = bundle.position.get_position();
  fence_->set_routed_prefixes(bundle, to_byte_string(state.routed_prefixes));
  bundle.merge_account(state.account);
}

void Replicator::start_recovery(bool is_exact) {
  for (FencedBundle& bundle : fence_->get_bundles()) {
    bundle.trunk_token = {};
    if (!is_exact) bundle.position.start_recovery();
  }
}

}  // namespace stackbond
