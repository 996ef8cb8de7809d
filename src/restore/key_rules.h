#pragma once

// What a restore does with each key of the ledger. A test fails for a key that the code names and this table lacks.

#include <cstdint>
#include <optional>
#include <string_view>

namespace stackbond {

enum class KeyRule : uint8_t {
  // CopySet collects it, and merge_copies() writes the result.
  merge,
  // Kept if the backup or a member has it, with the value of the latest of them.
  copy,
  // Moves into the UsageArchive.
  archive,
  // A member may have been removed since its admission. Those of the new cluster need none.
  revoke,
  // It is rebuilt from other keys, or describes only the lost ledger's processes.
  drop
};

// Returns nothing for a key that this release does not know. A restore copies that.
std::optional<KeyRule> find_key_rule(std::string_view key);

}  // namespace stackbond
