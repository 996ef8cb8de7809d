#pragma once

#include <string>
#include <vector>

#include "provisioning/address_allocator.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {

// Applies a change to a record in memory, in three steps. A conflict throws std::runtime_error.
class RecordEditor {
 public:
  // `id` is 0 and `record` is empty for a new subscriber. `new_bindings` receives the bindings that need a key.
  // `record` starts as a copy of `stored_record`.
  RecordEditor(SubscriberChange change, BundleId id, const ledger::BundleRecord& stored_record,
               ledger::BundleRecord& record, std::vector<std::string>& new_bindings);

  // The keys, the rate plan, the profile, the labels, the suspension, the restriction and the RADIUS state.
  void apply_settings();
  void apply_fixed_address(AddressAllocator& allocator);
  // Binds a free address to a subscriber that has none or changes its pool, and the routed prefixes.
  void apply_other_bindings(AddressAllocator& allocator);

 private:
  void apply_keys();
  // Records whether the operator wants a block that RADIUS has set too, and keeps a default from ending it.
  void reconcile_radius_blocks();
  void apply_labels();
  void apply_routed_prefixes(AddressAllocator& allocator);
  void apply_free_address(AddressAllocator& allocator);
  // Any former address enters quarantine.
  void set_address(const AddressBinding& binding);
  // Returns whether `binding` was in this subscriber's own quarantine, so that its key exists.
  bool take_from_quarantine(const std::string& binding);
  void add_to_quarantine(const std::string& binding);
  void notify_owner();

  SubscriberChange change_;
  BundleId id_;
  const ledger::BundleRecord& stored_record_;
  ledger::BundleRecord& record_;
  std::vector<std::string>& new_bindings_;
};

// Returns the routed prefixes, and those that return after a CoA. Each has a binding key.
std::vector<std::string> list_held_prefixes(const ledger::BundleRecord& record);

// A restore loses the keys of the requests since its backup, and keeps the records that running processes have. So a
// record repeats the identities of its latest requests.
void append_api_request(const RemoteRequest<Subscriber>& request, ledger::BundleRecord& record);

// Fences the bundle with a final epoch and moves its bindings into quarantine. Returns false if that has been done.
bool mark_removed(ledger::BundleRecord& record);

}  // namespace stackbond
