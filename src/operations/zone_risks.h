#pragma once

// Whether a group survives the loss of any one zone. `init` asks it of the plan, and `status` of what is ready.

#include <map>
#include <string>
#include <vector>

namespace stackbond {

struct ZoneCounts {
  size_t ledger_member_count = 0;
  size_t server_count = 0;
  size_t gateway_count = 0;
  uint64_t bundle_slot_count = 0;
};

struct ZoneInventory {
  // What works, by zone. The empty name has what is in no declared zone.
  std::map<std::string, ZoneCounts> zones;
  // These include what does not work.
  size_t ledger_member_count = 0;
  size_t server_count = 0;
  uint64_t bundle_count = 0;
};

// Returns one sentence for each zone whose loss would stop the service.
std::vector<std::string> list_zone_risks(const ZoneInventory& inventory);
// Returns the line that `init` and `status` print for the result of list_zone_risks().
std::string format_zone_verdict(const std::vector<std::string>& risks);

}  // namespace stackbond
