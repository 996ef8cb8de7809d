#pragma once

// A transaction can reach the ledger long after its command has timed out or its client has left. It must then not undo
// a later change, even one that found nothing to do. So every change has a fence: a key that it reads before the state
// on which it decides, and that its transaction has as a condition and writes. See journal/request_fences.md.
//
// A subscriber's fence is the key of its name. Every other setting uses a ChangeFence.

#include "provisioning/ledger_client.h"

namespace stackbond {

// No backup has these keys, because no transaction outlasts its etcd cluster.
inline constexpr std::string_view fence_prefix = "/stackbond/fences/";
// Drains, rebalances, and removals of servers and gateways. The other subjects are those of the audit log.
inline constexpr std::string_view maintenance_subject = "+maintenance";

// Several names share one key, so that the number of keys is bounded.
std::string make_fence_key(std::string_view subject, const std::string& name);
// The removal of a subscriber's name that has no key writes this one instead.
inline std::string make_unknown_name_fence_key(const std::string& name) { return make_fence_key("+names", name); }

// One attempt to change a setting of the group. Construct it before reading that setting.
class ChangeFence {
 public:
  // Without a `name`, all settings of `subject` share the fence.
  ChangeFence(LedgerClient& client, std::string_view subject, const std::string& name = "");

  // Returns the revision of the fence's latest change.
  [[nodiscard]] Revision get_revision() const { return entry_.revision; }
  // Call it with an empty transaction if the setting already has the requested value. Returns false if the fence has
  // had another change, or a condition has failed; the caller then starts a new attempt.
  [[nodiscard]] bool commit_change(Transaction transaction);

 private:
  LedgerClient& client_;
  KeyValue entry_;
};

}  // namespace stackbond
