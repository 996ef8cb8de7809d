#include "provisioning/coa_override.h"

#include <algorithm>

namespace stackbond {

SubscriberChange make_coa_reversal(const ledger::BundleRecord& record, const radius::CoaOverride& coa) {
  const radius::Settings& settings = coa.settings();
  SubscriberChange change{.name = record.name()};
  if (settings.has_down_rate_kbps() && settings.down_rate_kbps() == record.down_rate_kbps())
    change.down_rate_kbps = coa.base().down_rate_kbps();
  if (settings.has_up_rate_kbps() && settings.up_rate_kbps() == record.up_rate_kbps())
    change.up_rate_kbps = coa.base().up_rate_kbps();
  if (!settings.routed_prefixes().empty() && std::ranges::equal(settings.routed_prefixes(), record.routed_prefixes())) {
    std::ranges::transform(coa.base().routed_prefixes(), std::back_inserter(change.routed_prefixes.emplace()),
                           parse_prefix);
  }
  return change;
}

ledger::BundleRecord revert_coa_settings(ledger::BundleRecord record) {
  const SubscriberChange reversal = make_coa_reversal(record, record.radius_state().coa());
  record.set_down_rate_kbps(reversal.down_rate_kbps.value_or(record.down_rate_kbps()));
  record.set_up_rate_kbps(reversal.up_rate_kbps.value_or(record.up_rate_kbps()));
  if (reversal.routed_prefixes)
    *record.mutable_routed_prefixes() = record.radius_state().coa().base().routed_prefixes();
  return record;
}

void omit_base_settings(const ledger::BundleRecord& record, SubscriberChange& change) {
  const SubscriberChange reversal = make_coa_reversal(record, record.radius_state().coa());
  if (change.down_rate_kbps == reversal.down_rate_kbps) change.down_rate_kbps.reset();
  if (change.up_rate_kbps == reversal.up_rate_kbps) change.up_rate_kbps.reset();
  if (change.routed_prefixes == reversal.routed_prefixes) change.routed_prefixes.reset();
}

void omit_coa_settings(const ledger::BundleRecord& record, SubscriberChange& change) {
  const SubscriberChange reversal = make_coa_reversal(record, record.radius_state().coa());
  if (reversal.down_rate_kbps && change.down_rate_kbps == record.down_rate_kbps()) change.down_rate_kbps.reset();
  if (reversal.up_rate_kbps && change.up_rate_kbps == record.up_rate_kbps()) change.up_rate_kbps.reset();
  if (reversal.routed_prefixes && change.routed_prefixes &&
      std::ranges::equal(*change.routed_prefixes, record.routed_prefixes(), {}, &IpPrefix::to_string))
    change.routed_prefixes.reset();
}

void end_overrides(const SubscriberChange& change, radius::SubscriberState& state) {
  radius::CoaOverride& coa = *state.mutable_coa();
  for (radius::Settings* settings : {coa.mutable_settings(), coa.mutable_base()}) {
    if (change.down_rate_kbps) settings->clear_down_rate_kbps();
    if (change.up_rate_kbps) settings->clear_up_rate_kbps();
    if (change.routed_prefixes) settings->clear_routed_prefixes();
  }
  if (coa.settings().ByteSizeLong() == 0) state.clear_coa();
}

}  // namespace stackbond
