#include "radius/coa_server.h"

#include <set>

#include "provisioning/provisioning_keys.h"
#include "provisioning/radius_records.h"
#include "radius/requests.h"
#include "radius/service_mapping.h"

namespace stackbond::radius {
namespace {

constexpr Duration response_cache_time = 30s;
// RFC 5176, section 6.3.
constexpr std::chrono::seconds max_timestamp_offset = 300s;

// RFC 5176, section 3.5.
enum class ErrorCause : uint16_t {
  unsupported_attribute = 401,
  missing_attribute = 402,
  nas_identification_mismatch = 403,
  unsupported_service = 405,
  invalid_attribute_value = 407,
  session_context_not_found = 503,
  resources_unavailable = 506,
};

struct Refusal : std::runtime_error {
  Refusal(ErrorCause error_cause, const std::string& message) : std::runtime_error(message), cause(error_cause) {}

  ErrorCause cause;
};

// Those that request no change.
const std::set<std::string> identification_attributes{"Acct-Session-Id", "Acct-Terminate-Cause",
                                                      "Event-Timestamp", "Framed-IP-Address",
                                                      "NAS-IP-Address",  "Calling-Station-Id",
                                                      "NAS-Port",        "NAS-Port-Type",
                                                      "NAS-Identifier",  "NAS-IPv6-Address",
                                                      "Proxy-State",     "Reply-Message",
                                                      "State",           "User-Name"};

RequestStamp make_request_stamp(const ReceivedDatagram& datagram, const Packet& request) {
  RequestStamp stamp;
  stamp.set_source(datagram.source.to_string());
  stamp.set_authenticator(std::string(peek_authenticator(datagram.bytes)));
  stamp.set_is_disconnect(request.code == Code::disconnect_request);
  stamp.set_arrival_time(to_stored_time(datagram.arrival_time));
  stamp.set_event_time(
      to_stored_time(WallTime(std::chrono::seconds(std::stoll(request.find_value("Event-Timestamp").value_or("0"))))));
  return stamp;
}

bool is_retransmission(const RequestStamp& stamp, const RequestStamp& latest) {
  return stamp.source() == latest.source() && stamp.authenticator() == latest.authenticator() &&
         to_wall_time(stamp.arrival_time()) < to_wall_time(latest.arrival_time()) + response_cache_time;
}

// Refuses a request that is older than `latest`. The clocks of two instances count only if the request has waited, and
// those of two clients never.
void check_request_order(const RequestStamp& stamp, const RequestStamp& latest, WallTime now) {
  const auto get_address = [](const std::string& source) { return source.substr(0, source.rfind(':')); };
  const bool has_waited = now - to_wall_time(stamp.arrival_time()) > 1s;
  const bool has_same_clock = stamp.event_time() != 0 && get_address(stamp.source()) == get_address(latest.source());
  if ((has_waited && stamp.arrival_time() < latest.arrival_time()) ||
      (has_same_clock && stamp.event_time() < latest.event_time()))
    throw Refusal(ErrorCause::resources_unavailable, "a later request for the subscriber has been applied");
}

}  // namespace

std::optional<std::string> CoaServer::handle_datagram(const ReceivedDatagram& datagram, TimePoint now) {
  try {
    const Packet request = authenticate_request(datagram);
    std::erase_if(recent_responses_, [&](const auto& entry) { return now - entry.second.time > response_cache_time; });
    const std::pair key(datagram.source, datagram.bytes);
    if (!recent_responses_.contains(key)) {
      const Packet response = answer_request(request, make_request_stamp(datagram, request));
      recent_responses_.insert({key, {codec_.encode_response(response, datagram.bytes), now}});
    }
    return recent_responses_.at(key).bytes;
  } catch (const std::invalid_argument& error) {
    status_.count_event(Event::invalid);
    spdlog::warn("discarded a RADIUS packet: source={} cause={}", datagram.source.to_string(), error.what());
    return std::nullopt;
  }
}

Packet CoaServer::authenticate_request(const ReceivedDatagram& datagram) const {
  if (std::ranges::count(options_.coa_clients, datagram.source.address) == 0)
    throw std::invalid_argument("the source is not in coa_clients");
  Packet request = codec_.decode_request(datagram.bytes);
  if (request.code != Code::coa_request && request.code != Code::disconnect_request)
    throw std::invalid_argument("the packet is neither a CoA-Request nor a Disconnect-Request");
  if (!request.has_message_authenticator &&
      options_.coa_requires_message_authenticator.value_or(options_.requires_message_authenticator.value_or(false)))
    throw std::invalid_argument("the packet has no Message-Authenticator; see require_message_authenticator");
  if (const std::optional<std::string> timestamp = request.find_value("Event-Timestamp")) {
    const WallTime time{std::chrono::seconds(std::stoll(*timestamp))};
    if (std::chrono::abs(time - ledger_.create_stamp().time) > max_timestamp_offset) {
      throw std::invalid_argument(
          fmt::format("Event-Timestamp differs from the clock by over {} s", max_timestamp_offset.count()));
    }
  }
  return request;
}

Packet CoaServer::answer_request(const Packet& request, const RequestStamp& stamp) {
  const bool is_coa = request.code == Code::coa_request;
  const char* kind = is_coa ? "CoA" : "Disconnect";
  Packet response{is_coa ? Code::coa_ack : Code::disconnect_ack, {}, request.has_message_authenticator};
  std::ranges::copy_if(request.attributes, std::back_inserter(response.attributes),
                       [](const Attribute& echoed) { return echoed.name == "State" || echoed.name == "Proxy-State"; });
  const auto refuse_request = [&](ErrorCause cause, const char* message) {
    status_.count_event(Event::coa_nak);
    spdlog::warn("refused a {} request: cause={}", kind, message);
    response.code = is_coa ? Code::coa_nak : Code::disconnect_nak;
    response.attributes.push_back({"Error-Cause", std::to_string(static_cast<int>(cause))});
  };
  try {
    check_attributes(request);
    apply_request(request, stamp);
    status_.count_event(Event::coa_ack);
  } catch (const LedgerTimeout&) {
    // The change may still apply, and a NAK would promise that it does not.
    throw;
  } catch (const Refusal& refusal) {
    refuse_request(refusal.cause, refusal.what());
  } catch (const std::exception& error) {
    refuse_request(ErrorCause::invalid_attribute_value, error.what());
  }
  return response;
}

void CoaServer::check_attributes(const Packet& request) const {
  const std::vector<Attribute> nas_attributes = list_nas_attributes(options_);
  for (const Attribute& attribute : request.attributes) {
    const std::string& name = attribute.name;
    if (!identification_attributes.contains(name) &&
        (request.code != Code::coa_request || !is_mapped(attribute, options_))) {
      throw Refusal(name == "Service-Type" ? ErrorCause::unsupported_service : ErrorCause::unsupported_attribute,
                    name + " is not supported");
    }
    if (name.starts_with("NAS-") && !name.starts_with("NAS-Port") && std::ranges::count(nas_attributes, attribute) == 0)
      throw Refusal(ErrorCause::nas_identification_mismatch, name + " is not that of this group");
  }
}

BundleId CoaServer::find_subscriber_id(const Packet& request) {
  const std::optional<std::string> name = request.find_value("User-Name");
  const std::optional<std::string> session_id = request.find_value("Acct-Session-Id");
  const std::optional<std::string> address = request.find_value("Framed-IP-Address");
  if (!name && !session_id && !address)
    throw Refusal(ErrorCause::missing_attribute, "expected User-Name, Acct-Session-Id or Framed-IP-Address");
  const std::string id_text =
      session_id ? session_id->substr(0, session_id->find('-'))
                 : ledger_.read_keys({name ? make_name_key(*name) : make_binding_key(*address)}).front().value;
  return BundleId{parse_key_id(id_text).value_or(0)};
}

void CoaServer::check_session(const Packet& request, const SubscriberSnapshot& subscriber) {
  const std::optional<std::string> name = request.find_value("User-Name");
  const std::optional<std::string> session_id = request.find_value("Acct-Session-Id");
  const std::optional<std::string> address = request.find_value("Framed-IP-Address");
  const BundleId id = subscriber.id;
  const auto account = parse_ledger_record<Account>(ledger_.read_keys({make_account_key(id)}).front());
  const std::string id_text = std::to_string(to_underlying(id));
  const uint64_t online_session_id = get_online_session_id(subscriber.record);
  const AccountingSession* session = find_open_session(account);
  const bool is_accounted = session != nullptr && session->bundle_session_id() == online_session_id;
  if (online_session_id == 0 || (name && name != subscriber.record.name()) ||
      request.find_value("NAS-Port").value_or(id_text) != id_text ||
      request.find_value("Calling-Station-Id").value_or(subscriber.record.name()) != subscriber.record.name() ||
      (address && parse_ipv4_address(*address) != subscriber.record.ipv4_address()) ||
      (session_id && (!is_accounted || session_id != format_session_id(id, *session)))) {
    throw Refusal(ErrorCause::session_context_not_found,
                  "no session matches " + quote_input(name.value_or(session_id.value_or(address.value_or("")))));
  }
}

SubscriberChange CoaServer::plan_request(const Packet& request, SubscriberSnapshot& snapshot) {
  std::vector<Attribute> attributes = request.attributes;
  std::erase_if(attributes,
                [](const Attribute& attribute) { return identification_attributes.contains(attribute.name); });
  // The request has no address, and a Framed-Pool only as a block.
  const Service service = map_attributes(attributes, options_, {});
  if (!service.block_cause.empty()) {
    snapshot.authorization.set_block_cause(service.block_cause);
    // As an answer, the block ends with the next Access-Accept that has none.
    const WallTime now = ledger_.create_stamp().time;
    SubscriberChange change =
        service.is_restriction ? plan_restriction(snapshot, service.settings, now) : plan_suspension(snapshot, now);
    (service.is_restriction ? change.is_restricted : change.is_suspended) = true;
    return change;
  }
  if (!service.invalid_values.empty()) throw std::invalid_argument(service.invalid_values.front());
  return plan_coa(snapshot, service.settings, options_.authorization_servers.empty());
}

void CoaServer::apply_request(const Packet& request, const RequestStamp& stamp) {
  const bool is_coa = request.code == Code::coa_request;
  const BundleId id = find_subscriber_id(request);
  // Each attempt is for the session that the first one has found.
  for (uint64_t session_id = 0;;) {
    SubscriberSnapshot snapshot = read_snapshots(ledger_, {id}).front();
    const std::string& name = snapshot.record.name();
    if (is_retransmission(stamp, snapshot.state.latest_request())) return;
    check_session(request, snapshot);
    if (session_id != 0 && session_id != snapshot.record.session().id())
      throw Refusal(ErrorCause::session_context_not_found, "the session of " + name + " has ended");
    session_id = snapshot.record.session().id();
    check_request_order(stamp, snapshot.state.latest_request(), ledger_.create_stamp().time);
    *snapshot.state.mutable_latest_request() = stamp;
    const SubscriberChange change =
        is_coa ? plan_request(request, snapshot) : SubscriberChange{.name = name, .ended_session_id = session_id};
    const ChangeResult result = apply_changes(ledger_, {attach_snapshot(change, snapshot)});
    if (!result.errors.empty()) throw std::runtime_error(result.errors.begin()->second);
    if (result.outdated_indexes.empty())
      return spdlog::info("applied a {} request: subscriber={}", is_coa ? "CoA" : "Disconnect", name);
  }
}

}  // namespace stackbond::radius
