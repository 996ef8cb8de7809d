#pragma once

#include "ledger/keys.h"
#include "provisioning/provisioning.h"
#include "provisioning/radius_config.h"
#include "radius/answer_writer.h"
#include "radius/coa_server.h"
#include "radius/stored_state.h"
#include "tests/support/memory_store.h"

namespace stackbond::radius {

// A ledger in memory with the subscribers "farm" (1, 10.0.0.2) and "mill" (2, 10.0.0.3), and a virtual clock.
struct RadiusGroup {
  RadiusGroup() {
    ledger.create_stamp = [this] {
      return ChangeStamp{WallTime(1'800'000'000s) + now.time_since_epoch() + clock_offset, "test"};
    };
    add_pool(ledger, {parse_prefix("10.0.0.0/23"), parse_prefix("2001:db8::/48"), GatewayId{1}});
    apply_changes(ledger, {{.name = "farm", .public_key = Key{1}, .ipv4_address = parse_ipv4_address("10.0.0.2")},
                           {.name = "mill", .public_key = Key{2}, .ipv4_address = parse_ipv4_address("10.0.0.3")}});
  }

  ledger::BundleRecord read_record(const std::string& name = "farm") { return find_subscriber(ledger, name)->record; }

  // Writes what an owner does. A `session_id` of 0 releases the bundle.
  void set_session(uint64_t session_id, const std::string& name = "farm") {
    ledger::BundleRecord record = read_record(name);
    record.set_owner_id(session_id != 0 ? 1 : 0);
    if (session_id != 0) record.mutable_session()->set_id(session_id);
    store.write_key(make_bundle_key(find_subscriber(ledger, name)->id), record.SerializeAsString());
  }

  // Removes the subscriber, and adds it with a new identifier.
  void recreate_subscriber(const std::string& name = "farm") {
    remove_subscriber(ledger, name);
    apply_changes(ledger, {{.name = name, .public_key = Key{3}}});
  }

  // Applies an answer about "farm" as a new leader.
  AnswerResult apply_answer(Packet response) {
    const BundleId id = find_subscriber(ledger, "farm")->id;
    const int64_t coa_time = read_record().radius_state().latest_request().arrival_time();
    return apply_answers(ledger, options, take_over_state(ledger, options).fence, {{id, std::move(response), coa_time}})
        .at(id);
  }

  // Returns "ack", the Error-Cause, or "none" if there is no response.
  std::string send_datagram(const std::string& bytes, Duration queue_delay = {}) {
    const std::optional<std::string> response =
        CoaServer(options, ledger, status)
            .handle_datagram({coa_client, bytes, ledger.create_stamp().time - queue_delay}, now);
    return response ? codec.decode_response(*response, bytes).find_value("Error-Cause").value_or("ack") : "none";
  }

  std::string send_request(Code code, std::vector<Attribute> attributes, Duration queue_delay = {}) {
    return send_datagram(codec.encode_request({code, std::move(attributes)}, ++coa_identifier, random), queue_delay);
  }

  MemoryStore store;
  LedgerClient ledger{store, [this](const auto&) { store.run_callbacks(); }};
  TimePoint now;
  // The error of the wall clock.
  Duration clock_offset{};
  SocketAddress coa_client{IpAddress::from_ipv4(0xc000'0201), 40000};
  GroupOptions options{.authorization_servers = {coa_client},
                       .coa_clients = {coa_client.address},
                       .secret = "secret",
                       .nas_address = IpAddress::from_ipv4(0xc000'0202)};
  Codec codec{options.secret};
  SeededRandom random{1};
  uint8_t coa_identifier = 0;
  Status status;
};

}  // namespace stackbond::radius
