#pragma once

// The profiles of site routers in the ledger. Invalid input throws std::invalid_argument, or ConfigError for a
// profile's text. A timeout or a conflict with existing records throws std::runtime_error.

#include "ledger/profile_table.h"
#include "provisioning/ledger_client.h"
#include "provisioning/remote_request.h"

namespace stackbond {

// Every process keeps all profiles, and sends them to a restore in one message.
inline constexpr size_t max_profile_count = 1000;
inline constexpr size_t max_total_profile_size = 256 << 10;

struct ProfileChange {
  std::string name;
  std::string text;
  // Such as a file name. It begins the messages about `text`.
  std::string origin;
  // Makes a new version although the text is the same, so that the sites that have rolled it back try it again.
  bool forces_new_version = false;
  // The version that the caller has read. A later one with another text refuses the change.
  std::optional<uint64_t> read_version;
};

// Its state is nothing if no profile has the name.
using ProfileRequest = RemoteRequest<std::optional<SiteProfile>>;

// Has the rules of a subscriber's name, and refuses "none".
void validate_profile_name(const std::string& name);
// Returns an empty name for "none" or an empty text.
std::string parse_profile_name(const std::string& text);
// Checks what can be checked without the ledger or a router. Returns the text without a byte order mark and with
// plain line feeds.
std::string validate_profile(const ProfileChange& change);

// Adds or replaces a profile, and returns it. Repeating a call changes nothing. If `request` is dropped, it returns the
// stored profile, or else one with the version 0.
SiteProfile set_profile(LedgerClient& client, const ProfileChange& change, const ProfileRequest& request = {});
// Fails while a subscriber has the profile.
void remove_profile(LedgerClient& client, const std::string& name, const ProfileRequest& request = {});

ProfileTable read_profiles(LedgerClient& client);
SiteProfile read_profile(LedgerClient& client, const std::string& name);

// Checks the assignments of one attempt.
class ProfileAssigner {
 public:
  explicit ProfileAssigner(LedgerClient& client) : entries_(client.read_prefix(std::string(profile_prefix))) {}

  // Returns the condition for a commit of `record` if that gets a profile. Fails unless the profile may be assigned.
  [[nodiscard]] std::optional<Transaction::Condition> make_condition(const ledger::BundleRecord& previous,
                                                                     const ledger::BundleRecord& record) const;

 private:
  std::vector<KeyValue> entries_;
};

}  // namespace stackbond
