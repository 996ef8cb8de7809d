#include "provisioning/radius_records.h"

#include "provisioning/coa_override.h"

namespace stackbond::radius {

SubscriberState get_subscriber_state(const ledger::BundleRecord& record, const Authorization& authorization) {
  SubscriberState state = record.radius_state();
  if (!state.has_answer() && authorization.has_answer()) {
    *state.mutable_answer() = authorization.answer();
    state.set_answer_time(authorization.answer_time());
  }
  if (state.has_coa() || !authorization.has_coa_settings()) return state;
  CoaOverride& coa = *state.mutable_coa();
  *coa.mutable_settings() = authorization.coa_settings();
  *coa.mutable_base() = state.answer();
  coa.set_session_id(authorization.coa_session_id());
  // The operator may have changed a setting since.
  const SubscriberChange reversal = make_coa_reversal(record, coa);
  SubscriberChange replaced;
  if (!reversal.down_rate_kbps) replaced.down_rate_kbps.emplace();
  if (!reversal.up_rate_kbps) replaced.up_rate_kbps.emplace();
  if (!reversal.routed_prefixes) replaced.routed_prefixes.emplace();
  end_overrides(replaced, state);
  return state;
}

}  // namespace stackbond::radius
