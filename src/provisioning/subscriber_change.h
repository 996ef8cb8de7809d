#pragma once

// An operator's request for one subscriber, and the text forms of its values. Bad input throws std::invalid_argument.

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "crypto/keys.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"
#include "provisioning/labels.h"
#include "provisioning/remote_request.h"

namespace stackbond {

inline constexpr size_t max_routed_prefix_count = 16;
inline constexpr double min_rate_mbps = 0.1;
inline constexpr double max_rate_mbps = 100'000;

struct Subscriber {
  BundleId id{};
  ledger::BundleRecord record;
};

// A field without a value leaves the subscriber's setting as it is.
struct SubscriberChange {
  std::string name;
  // For an existing one it must be the current or the next key.
  std::optional<Key> public_key;
  // Accepted beside the current key until the site uses it. Giving the current key cancels a rotation.
  std::optional<Key> next_public_key;
  // Makes next_public_key the only key at once, and ends the session.
  bool revokes_current_key = false;
  std::optional<uint32_t> ipv4_address;
  std::optional<std::vector<IpPrefix>> routed_prefixes;
  // 0 means no limit.
  std::optional<uint32_t> down_rate_kbps;
  std::optional<uint32_t> up_rate_kbps;
  std::optional<bool> is_suspended;
  // Replaces any earlier token.
  std::optional<ledger::Enrolment> enrolment;
  // A new subscriber is added although the change has no public_key.
  bool may_lack_key = false;
  // Ends the session if it still has this identifier. The site then joins again.
  std::optional<uint64_t> ended_session_id;
  // Set by stackbond-radius. Without it, the change ends a CoA's override of each setting that it has.
  std::optional<radius::SubscriberState> radius_state;
  // A setting that equals the value that returns after a CoA changes nothing.
  bool is_imported = false;
  // Part of the transaction that changes the subscriber. The change is dropped if one of the conditions fails.
  Transaction additions;
  // Where the change was read, such as "sites.csv:7". It begins error messages.
  std::string origin;
  // An empty name removes the profile.
  std::optional<std::string> profile;
  // These change the subscriber's labels with their keys, and with `replaces_labels` remove all others.
  Labels labels;
  bool replaces_labels = false;
  std::optional<bool> is_restricted;
  // A subscriber without an address of a pool of this name gets one. It must have `ipv4_address` too.
  std::optional<std::string> pool;
  // Its state is the name's latest subscriber, which may be removed, or else one with the identifier 0.
  std::optional<RemoteRequest<Subscriber>> remote_request;
  // Set if the value of is_suspended or is_restricted is only a default, which ends no block by RADIUS.
  bool is_suspension_default = false;
  bool is_restriction_default = false;
  // It has every setting, as a copy of an earlier read does. A block that it repeats stays that of its author.
  bool is_replacement = false;
};

// Accepts 1 to 64 ASCII letters, digits and the characters "-_.:@", beginning with a letter or a digit. `kind` is
// what has the name.
void validate_name(std::string_view kind, const std::string& name);
inline void validate_subscriber_name(const std::string& name) { validate_name("subscriber", name); }
// Checks what can be checked without the ledger.
void validate_change(const SubscriberChange& change);

// Returns `text` in double quotes for an error message, escaped and shortened.
std::string quote_input(const std::string& text);

Key parse_public_key(const std::string& text);
uint32_t parse_ipv4_address(const std::string& text);
IpPrefix parse_prefix(const std::string& text);
// Prefixes are separated by spaces, commas or semicolons. "none" is the same as an empty text.
std::vector<IpPrefix> parse_prefix_list(const std::string& text);
// Takes Mbit/s, or kbit/s with the suffix "k", and returns kbit/s. "unlimited" gives 0.
uint32_t parse_rate(const std::string& text);

}  // namespace stackbond
