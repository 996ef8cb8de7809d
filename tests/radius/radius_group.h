#pragma once

#include "ledger/keys.h"
#include "provisioning/provisioning.h"
#include "provisioning/radius_config.h"
#include "radius/session_limits.h"
#include "radius/status.h"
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

  // Removes "farm", and adds it with a new identifier.
  void recreate_subscriber() {
    remove_subscriber(ledger, "farm");
    apply_changes(ledger, {{.name = "farm", .public_key = Key{3}}});
  }

  // Lets an Authorizer or an Accountant process what is due after `delay`.
  void run_batch(auto& processor, Duration delay) {
    now += delay;
    processor.process_subscribers(processor.get_schedule().take_due_subscribers(ledger.list_bundles(), now), now);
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
  SessionLimits limits;
  Status status;
};

}  // namespace stackbond::radius
