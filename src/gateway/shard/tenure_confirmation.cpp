#include "gateway/shard/tenure_confirmation.h"

#include "gateway/shard/standby_records.h"

namespace stackbond {
namespace {

// The successor's probes could miss a shorter return of the route.
constexpr Duration min_confirming_duration = 4 * probe_interval;
constexpr Duration record_read_delay = confirmation_duration / 3;

static_assert(confirmation_duration + confirmation_duration / 25 + standby::core_port_delay + min_confirming_duration <
              route_proof_duration);

}  // namespace

void TenureConfirmation::start_tenure(Incarnation tenure) {
  tenure_ = tenure;
  confirmation_time_ = read_time_ = context_.now;
  record_read_.reset();
}

void TenureConfirmation::poll() {
  const bool has_expired = context_.now >= get_deadline();
  for (uint32_t index = 0; !has_expired && index < context_.core_port.get_router_count(); ++index) {
    const RouteReturns returns = context_.path.get_route_returns(shard_id_, index);
    if (returns.start_time <= returns.last_time - min_confirming_duration)
      confirmation_time_ = std::max(confirmation_time_, returns.last_time);
  }
  if (has_read_result_) record_read_.reset();
  if (record_read_ || record_.get_tenure() != tenure_) return;
  const std::optional<ledger::ShardRecord>& proposal = record_.get_proposal();
  const bool is_ledger_voter = record_.get_record().lease_fallback() == ledger::FALLBACK_LEDGER ||
                               (proposal && proposal->lease_fallback() == ledger::FALLBACK_LEDGER);
  if (context_.now >=
      (is_ledger_voter ? read_time_ + witness::heartbeat_interval : confirmation_time_ + record_read_delay))
    read_record();
}

// A watch starts with a linearizable read.
void TenureConfirmation::read_record() {
  has_read_result_ = false;
  const std::string key = make_shard_key(shard_id_);
  record_read_.emplace(context_.store, key, [this, key, start_time = context_.now](const WatchUpdate& update) {
    for (const KeyValue& entry : update.entries) {
      if (entry.key == key) record_.apply_entry(entry);
    }
    has_read_result_ = true;
    if (record_.get_tenure() != tenure_) return;
    confirmation_time_ = std::max(confirmation_time_, start_time);
    read_time_ = start_time;
  });
}

}  // namespace stackbond
