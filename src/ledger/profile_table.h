#pragma once

#include <map>
#include <string>

#include "ledger/keys.h"
#include "ledger/store.h"
#include "wire/site_documents.h"

namespace stackbond {

struct IdentifiedProfile {
  SiteProfile profile;
  ProfileId id{};
};

// By name.
using ProfileTable = std::map<std::string, IdentifiedProfile>;

// `entry` has a key under profile_prefix. A deleted, malformed or oversized one leaves no profile.
inline void apply_profile_entry(const KeyValue& entry, ProfileTable& profiles) {
  const std::string name = entry.key.substr(profile_prefix.size());
  profiles.erase(name);
  ledger::ProfileRecord record;
  if (entry.revision == 0 || !record.ParseFromString(entry.value) || record.text().size() > max_profile_size ||
      name.size() > max_profile_name_size) {
    return;
  }
  const SiteProfile profile{name, record.version(), record.text()};
  profiles[name] = {profile, profile.compute_id()};
}

}  // namespace stackbond
