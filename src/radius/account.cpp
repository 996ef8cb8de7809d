#include "radius/account.h"

#include "provisioning/radius_records.h"
#include "provisioning/usage_snapshots.h"
#include "radius/client.h"
#include "radius/schedule.h"

namespace stackbond::radius {
namespace {

// RFC 2866, section 5.10.
enum class TerminateCause : uint8_t { user_request = 1, lost_carrier = 2, admin_reset = 6 };

TerminateCause get_terminate_cause(const ledger::BundleRecord& record) {
  if (record.is_removed() || record.is_suspended() || !record.has_session()) return TerminateCause::admin_reset;
  return get_online_session_id(record) == 0 ? TerminateCause::lost_carrier : TerminateCause::user_request;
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
}

int64_t to_whole_seconds(int64_t microseconds) { return std::max<int64_t>(Duration(microseconds) / 1s, 0); }

void add_usage_attributes(const std::string& direction, uint64_t byte_count, uint64_t packet_count, Packet& request) {
  // The packet count has no attribute for its upper half. It saturates, so that it never falls either.
  request.attributes.insert(
      request.attributes.end(),
      {{"Acct-" + direction + "-Octets", std::to_string(byte_count & UINT32_MAX)},
       {"Acct-" + direction + "-Gigawords", std::to_string(byte_count >> 32)},
       {"Acct-" + direction + "-Packets", std::to_string(std::min<uint64_t>(packet_count, UINT32_MAX))}});
}

// The encoder would drop the attributes beyond max_packet_size. A server may derive a session's identity from Class, so
// each record gets the values that fit into the Stop. `request` must have all of its attributes that are text.
void add_class_attributes(const AccountingSession& session, Packet& request) {
  constexpr size_t attribute_header_size = 2;
  // The packet's header, NAS-IPv6-Address, Framed-IPv6-Prefix and 12 attributes of 32 bits.
  size_t stop_size = 20 + 18 + 20 + 12 * 6;
  for (const char* name : {"NAS-Identifier", "User-Name", "Acct-Session-Id"})
    stop_size += attribute_header_size + request.find_value(name).value_or("").size();
  for (const std::string& value : session.classes()) {
    stop_size += attribute_header_size + (value.size() - std::string_view("0x").size()) / 2;
    if (stop_size > max_packet_size) return;
    request.attributes.push_back({"Class", value});
  }
}

}  // namespace

void update_account(Account& account, const ledger::BundleRecord& record, const provisioning::UsageTotals& totals,
                    WallTime now, std::optional<Duration> elapsed_time) {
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
  if (session_id != 0 && session_id == session.bundle_session_id()) return;
  if (session_id != 0 && account.sessions_size() >= max_unacknowledged_session_count) return;
  session.set_terminate_cause(static_cast<uint32_t>(get_terminate_cause(record)));
  if (session_id != 0) start_session(account, record, now);
}

Packet make_accounting_request(const GroupOptions& options, BundleId id, const std::string& name,
                               const Account& account, WallTime now) {
  const AccountingSession& session = account.sessions(0);
  const bool is_start = !session.is_start_acknowledged();
  const int64_t event_time = (is_start ? session.start_time() : session.update_time()) + session.clock_offset();
  Packet request = make_request(Code::accounting_request, options);
  const auto add_attribute = [&](const char* attribute_name, const auto& value) {
    request.attributes.push_back({attribute_name, fmt::to_string(value)});
  };
  add_attribute("User-Name", name);
  add_attribute("Acct-Session-Id", format_session_id(id, session));
  add_attribute("Event-Timestamp", to_whole_seconds(event_time));
  add_attribute("Acct-Delay-Time", to_whole_seconds(to_stored_time(now) - event_time));
  if (session.ipv4_address() != 0)
    add_attribute("Framed-IP-Address", IpAddress::from_ipv4(session.ipv4_address()).to_string());
  if (session.ipv6_prefix() != 0) {
    const IpAddress address = SubscriberAddresses{.ipv6_prefix = session.ipv6_prefix()}.get_ipv6_address();
    add_attribute("Framed-IPv6-Prefix", truncate_prefix({address, 128}, 64).to_string());
  }
  add_class_attributes(session, request);
  if (is_start) {
    add_attribute("Acct-Status-Type", "Start");
    return request;
  }
  add_attribute("Acct-Status-Type", session.terminate_cause() != 0 ? "Stop" : "Interim-Update");
  if (session.terminate_cause() != 0) add_attribute("Acct-Terminate-Cause", session.terminate_cause());
  add_attribute("Acct-Session-Time", to_whole_seconds(session.update_time() - session.start_time()));
  add_usage_attributes("Input", session.usage().up_bytes(), session.usage().up_packets(), request);
  add_usage_attributes("Output", session.usage().down_bytes(), session.usage().down_packets(), request);
  return request;
}

bool acknowledge_request(Account& account, const AccountingSession& sent_session) {
  if (account.sessions().empty()) return false;
  if (account.sessions(0).start_time() != sent_session.start_time()) return true;
  AccountingSession& session = *account.mutable_sessions(0);
  if (!sent_session.is_start_acknowledged()) {
    session.set_is_start_acknowledged(true);
    return session.terminate_cause() != 0 || session.usage().ByteSizeLong() > 0;
  }
  if (sent_session.terminate_cause() == 0) return session.SerializeAsString() != sent_session.SerializeAsString();
  account.mutable_sessions()->erase(account.sessions().begin());
  return !account.sessions().empty();
}

}  // namespace stackbond::radius
