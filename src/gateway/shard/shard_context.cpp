#include "gateway/shard/shard_context.h"

#include "gateway/shard/standby_records.h"

namespace stackbond {

// Without a BGP session, probes can return over stale routes that the core no longer uses.
bool ShardContext::can_serve() const {
  return !core_port.has_lost_default_route() && health.measure_trunk_absence() < standby::response_timeout &&
         own_health.path_quality != PathQuality::none;
}

void ShardContext::update_own_health() {
  own_health = {.path_quality = path.get_quality(),
                .lasting_path_quality = path.get_lasting_quality(),
                .stable_path_quality = path.get_stable_quality(),
                .working_trunk_count = health.get_working_trunk_count(),
                .steady_trunk_count = health.get_steady_trunk_count(),
                .peak_trunk_count = health.get_peak_trunk_count(),
                .has_late_trunk = health.has_late_trunk(),
                .lacks_trunks = health.measure_trunk_absence() > timing::stall_timeout,
                .has_quorum = store.has_quorum(),
                .has_lost_ledger = health.has_lost_ledger(),
                .has_steady_quorum = now - health.get_last_no_quorum_time() >= timing::commit_timeout,
                .is_draining = is_draining,
                .is_drain_new = is_draining && now - drain_start_time < standby::lease_duration,
                .is_overloaded = load.is_overloaded,
                .is_held_down = health.is_held_down()};
  if (own_health.has_stable_path()) stable_path_time = now;
}

}  // namespace stackbond
