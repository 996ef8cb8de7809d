#pragma once

// The keys that exist for the sake of a restore. They are under group_prefix, so every server and gateway keeps them.

#include <string_view>

namespace stackbond {

// Written by `ledger bootstrap`, and kept by every restore: the time of the bootstrap and a random number, as text. The
// ledgers of release 0.4.0 and earlier ones never get it.
inline constexpr std::string_view ledger_id_key = "/stackbond/v1/group/ledger_id";
// Followed by 1, 2 and so on. Each holds a LineageRecord with further `stamps` of the one at lineage_key.
inline constexpr std::string_view lineage_page_prefix = "/stackbond/v1/group/lineage_pages/";
// Holds a HistoryRetention with the day_count of history_retention_key. Unlike that key, it does not change daily.
inline constexpr std::string_view retention_setting_key = "/stackbond/v1/group/history_retention";
// Holds WithheldAddresses.
inline constexpr std::string_view withheld_addresses_key = "/stackbond/v1/group/withheld_addresses";

}  // namespace stackbond
