#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "ledger/records.pb.h"

namespace stackbond::ctl {

struct SearchResult {
  size_t match_count = 0;
  // The best matches, best first.
  std::vector<BundleId> bundle_ids;
};

// An exact match has `text` as its name, or has an address, an IPv6 prefix or a routed prefix that overlaps the address
// or prefix `text`. After those come names that contain `text`, and addresses and prefixes that start with it. Case is
// ignored, and so are removed subscribers.
SearchResult search_subscribers(const std::map<BundleId, ledger::BundleRecord>& records, const std::string& text,
                                size_t max_count);

}  // namespace stackbond::ctl
