#include "radius/account.h"

#include "provisioning/radius_records.h"
#include "provisioning/usage_snapshots.h"

namespace stackbond::radius {
namespace {

// RFC 2866, section 5.10.
enum class TerminateCause : uint8_t { user_request = 1, lost_carrier = 2, admin_reset = 6, nas_request = 10 };

TerminateCause get_terminate_cause(const AccountingSession& session, const ledger::BundleRecord& record) {
  if (record.is_removed() || record.is_suspended() || !record.has_session()) return TerminateCause::admin_reset;
  const uint64_t session_id = get_online_session_id(record);
  if (session_id == 0) return TerminateCause::lost_carrier;
  return session_id == session.bundle_session_id() ? TerminateCause::nas_request : TerminateCause::user_request;
}

// Advances the session's update_time to `now`. A step of the wall clock changes only its clock_offset.
void advance_session(AccountingSession& session, WallTime now, std::optional<Duration> elapsed_time) {
  // The two clocks are read before and after a query of the gateways.
  constexpr Duration min_step = 3s;
  const Duration wall_elapsed_time = now - to_wall_time(session.update_time() + session.clock_offset());
  const Duration expected_time = elapsed_time.value_or(std::max(wall_elapsed_time, Duration{}));
  const bool has_stepped = std::chrono::abs(wall_elapsed_time - expected_time) >= min_step;
  session.set_update_time(session.update_time() +
                          std::max(has_stepped ? expected_time : wall_elapsed_time, Duration{}).count());
  if (has_stepped) session.set_clock_offset(to_stored_time(now) - session.update_time());
}

void start_session(Account& account, const ledger::BundleRecord& record, WallTime now) {
  // Two sessions that start in one update need different identifiers.
  const int64_t earliest_time = account.sessions().empty() ? 0 : account.sessions().rbegin()->update_time() + 1;
  AccountingSession& session = *account.add_sessions();
  session.set_bundle_session_id(get_online_session_id(record));
  session.set_start_time(std::max(to_stored_time(now), earliest_time));
  session.set_update_time(session.start_time());
  advance_session(session, now, Duration{});
  session.set_ipv4_address(record.ipv4_address());
  session.set_ipv6_prefix(record.ipv6_prefix());
  session.set_ipv6_prefix_length(record.ipv6_prefix_length());
  session.set_awaits_answer(true);
  session.set_has_port_attributes(true);
}

}  // namespace

void update_account(Account& account, const ledger::BundleRecord& record, const provisioning::UsageTotals& totals,
                    WallTime now, std::optional<Duration> elapsed_time, bool splits_session) {
  const uint64_t session_id = get_online_session_id(record);
  const provisioning::UsageTotals new_usage = subtract_usage(totals, account.assigned_usage());
  if (find_open_session(account) != nullptr) advance_session(*account.mutable_sessions()->rbegin(), now, elapsed_time);
  // The usage of an offline site is from a session that no update saw, or was counted late. It gets its own session.
  if (find_open_session(account) == nullptr && (session_id != 0 || new_usage.ByteSizeLong() > 0)) {
    if (account.sessions_size() < max_unacknowledged_session_count) {
      start_session(account, record, now);
    } else {
      // No record of it has been sent, because only the first session is reported.
      AccountingSession& last_session = *account.mutable_sessions()->rbegin();
      last_session.clear_terminate_cause();
      if (session_id != 0) advance_session(last_session, now, std::nullopt);
    }
  }
  if (find_open_session(account) == nullptr) return;
  AccountingSession& session = *account.mutable_sessions()->rbegin();
  *session.mutable_usage() = add_usage(session.usage(), new_usage);
  *account.mutable_assigned_usage() = add_usage(account.assigned_usage(), new_usage);
  if (session_id != 0 && session_id == session.bundle_session_id() && !splits_session) return;
  if (session_id != 0 && account.sessions_size() >= max_unacknowledged_session_count) return;
  session.set_terminate_cause(static_cast<uint32_t>(get_terminate_cause(session, record)));
  if (session_id != 0) start_session(account, record, now);
}

void upgrade_account(Account& account) {
  for (AccountingSession& session : *account.mutable_sessions()) {
    session.set_awaits_answer((session.awaits_answer() || session.is_answer_pending()) &&
                              !session.is_start_acknowledged());
    session.clear_is_answer_pending();
  }
}

}  // namespace stackbond::radius
