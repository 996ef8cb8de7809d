#pragma once

// Stamps order the copies of a setting across any number of restores. See journal/restore_stamps.md.
//
// A subscriber's record has a stamp for each Setting. A setting of the group has a key of its own, and that key's
// revision is its stamp. A deleted key has no revision, so its deletion writes a tombstone.

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "ledger/records.pb.h"
#include "ledger/store.h"

namespace stackbond {

// The parts of a BundleRecord that change independently. The values are stored. To add one, append it here and to
// all_settings; the compiler then asks for its case in copy_setting() and in the tests' model.
enum class Setting : uint8_t {
  name,
  removal,
  address,
  routed_prefixes,
  public_key,
  next_public_key,
  enrolment,
  suspension,
  down_rate,
  up_rate,
  profile,
  labels,
  restriction
};

inline constexpr std::array all_settings{
    Setting::name,       Setting::removal,         Setting::address,   Setting::routed_prefixes,
    Setting::public_key, Setting::next_public_key, Setting::enrolment, Setting::suspension,
    Setting::down_rate,  Setting::up_rate,         Setting::profile,   Setting::labels,
    Setting::restriction};

// The later of two stamps of one setting has the higher rank.
inline auto get_rank(const ledger::Stamp& stamp) {
  const bool is_legacy = stamp.has_legacy_epoch();
  return std::tuple(!is_legacy, is_legacy ? stamp.legacy_epoch() : stamp.generation(), stamp.revision(),
                    stamp.completion_epoch());
}

ledger::Stamp make_stamp(uint64_t generation, Revision revision);

// Returns null if only release 0.3.0 or an earlier one has written `setting`, or if `record` is a notice without it.
const ledger::Stamp* find_stamp(const ledger::BundleRecord& record, Setting setting);
void set_stamp(ledger::BundleRecord& record, Setting setting, ledger::Stamp stamp);

// Stamps a change of `setting` that follows from the command that has set `cause`, as a site's use of its token does.
// The change ranks above that command and the previous value, and below every later command.
void stamp_completion(ledger::BundleRecord& record, Setting setting, Setting cause);

// Followed by a deleted key without ledger_prefix. Each holds that key's last value.
inline constexpr std::string_view tombstone_prefix = "/stackbond/v1/group/tombstones/";

// Belongs in the transaction that deletes `entry`, which is the record or the drain of a server or a gateway.
Transaction::Write make_tombstone(const KeyValue& entry);

}  // namespace stackbond
