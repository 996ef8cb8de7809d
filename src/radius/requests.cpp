#include "radius/requests.h"

#include "base/host_prefix.h"
#include "provisioning/radius_records.h"

namespace stackbond::radius {
namespace {

void add_attribute(Packet& request, const char* name, const auto& value) {
  request.attributes.push_back({name, fmt::to_string(value)});
}

// FreeRADIUS's address pools identify a lease by one of these two.
void add_port_attributes(BundleId id, const std::string& name, Packet& request) {
  add_attribute(request, "NAS-Port", to_underlying(id));
  add_attribute(request, "Calling-Station-Id", name);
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

// A server may derive a session's identity from Class, so each record gets the values that fit into the Stop.
// `request` must have all of its attributes that are text.
void add_class_attributes(const AccountingSession& session, Packet& request) {
  constexpr size_t type_and_length_size = 2;
  // The packet's header, NAS-IPv6-Address, Framed-IPv6-Prefix and 12 attributes of 32 bits.
  size_t stop_size = 20 + 18 + 20 + 12 * 6;
  // NAS-Port and Delegated-IPv6-Prefix.
  if (session.has_port_attributes()) stop_size += 6;
  if (session.ipv6_prefix_length() != 0) stop_size += 20;
  for (const char* name : {"NAS-Identifier", "User-Name", "Calling-Station-Id", "Acct-Session-Id"}) {
    if (const std::optional<std::string> value = request.find_value(name))
      stop_size += type_and_length_size + value->size();
  }
  for (const std::string& value : session.classes()) {
    stop_size += type_and_length_size + (value.size() - std::string_view("0x").size()) / 2;
    if (stop_size > max_packet_size) return;
    request.attributes.push_back({"Class", value});
  }
}

}  // namespace

std::vector<Attribute> list_nas_attributes(const GroupOptions& options) {
  return {{options.nas_address.is_ipv4() ? "NAS-IP-Address" : "NAS-IPv6-Address", options.nas_address.to_string()},
          {"NAS-Identifier", options.nas_identifier}};
}

Packet make_access_request(const GroupOptions& options, BundleId id, const std::string& name) {
  // RFC 2865, sections 5.6 and 5.41.
  constexpr int framed_service_type = 2;
  constexpr int virtual_port_type = 5;
  Packet request{Code::access_request, list_nas_attributes(options)};
  add_attribute(request, "User-Name", name);
  add_attribute(request, "User-Password", options.password.empty() ? name : options.password);
  add_attribute(request, "Service-Type", framed_service_type);
  add_attribute(request, "NAS-Port-Type", virtual_port_type);
  add_port_attributes(id, name, request);
  return request;
}

StatusType get_status_type(const AccountingSession& session) {
  if (!session.is_start_acknowledged()) return StatusType::start;
  return session.terminate_cause() != 0 ? StatusType::stop : StatusType::interim_update;
}

Packet make_accounting_request(const GroupOptions& options, BundleId id, const std::string& name,
                               const AccountingSession& session, WallTime now) {
  const StatusType type = get_status_type(session);
  const int64_t event_time =
      (type == StatusType::start ? session.start_time() : session.update_time()) + session.clock_offset();
  Packet request{Code::accounting_request, list_nas_attributes(options)};
  add_attribute(request, "Acct-Status-Type", static_cast<int>(type));
  add_attribute(request, "User-Name", name);
  add_attribute(request, "Acct-Session-Id", format_session_id(id, session));
  add_attribute(request, "Event-Timestamp", to_whole_seconds(event_time));
  add_attribute(request, "Acct-Delay-Time", to_whole_seconds(to_stored_time(now) - event_time));
  if (session.has_port_attributes()) add_port_attributes(id, name, request);
  if (session.ipv4_address() != 0)
    add_attribute(request, "Framed-IP-Address", IpAddress::from_ipv4(session.ipv4_address()).to_string());
  if (session.ipv6_prefix() != 0)
    add_attribute(request, "Framed-IPv6-Prefix", make_ipv6_prefix(session.ipv6_prefix(), 64).to_string());
  if (const auto length = static_cast<uint8_t>(session.ipv6_prefix_length()); length != 0)
    add_attribute(request, "Delegated-IPv6-Prefix", make_ipv6_prefix(session.ipv6_prefix(), length).to_string());
  add_class_attributes(session, request);
  if (type == StatusType::start) return request;
  if (type == StatusType::stop) add_attribute(request, "Acct-Terminate-Cause", session.terminate_cause());
  add_attribute(request, "Acct-Session-Time", to_whole_seconds(session.update_time() - session.start_time()));
  add_usage_attributes("Input", session.usage().up_bytes(), session.usage().up_packets(), request);
  add_usage_attributes("Output", session.usage().down_bytes(), session.usage().down_packets(), request);
  return request;
}

Packet make_accounting_on(const GroupOptions& options, const AccountingOrigin& origin) {
  Packet request{Code::accounting_request, list_nas_attributes(options)};
  add_attribute(request, "Acct-Status-Type", static_cast<int>(StatusType::accounting_on));
  add_attribute(request, "Acct-Session-Id", fmt::format("0-{:x}", origin.time()));
  add_attribute(request, "Event-Timestamp", to_whole_seconds(origin.time()));
  return request;
}

}  // namespace stackbond::radius
