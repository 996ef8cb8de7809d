#pragma once

// Counts the sites that are offline, or whose channel of some carrier is down, by the start of that state. Coordinators
// count their own records, and the sum shows the outages that many sites have in common.

#include <map>
#include <string>

#include "ledger/bundle_state.h"
#include "wire/management.pb.h"

namespace stackbond {

// The label that divides the sites of each carrier.
inline constexpr std::string_view region_label_prefix = "region=";
inline constexpr uint32_t tally_interval_s = 300;

// The sites of one region that have one sort of channel. Without any of the first three, it stands for the whole sites.
struct TallyKey {
  std::string carrier;
  std::string kind;
  // Only for a channel that has neither of those.
  std::string interface;
  std::string region;

  [[nodiscard]] bool is_whole_site() const { return carrier.empty() && kind.empty() && interface.empty(); }
  friend auto operator<=>(const TallyKey&, const TallyKey&) = default;
};

struct SiteTally {
  uint32_t site_count = 0;
  uint32_t down_count = 0;
  // By the outage's start, divided by tally_interval_s.
  std::map<uint32_t, uint32_t> down_counts_by_interval;

  void add_tally(const SiteTally& other);
};

// A site that is offline shows nothing about one carrier, and counts for it only if it has no other.
class SiteTallies {
 public:
  void add_record(const ledger::BundleRecord& record, BundleState state);
  void add_census(const management::BundleCensus& census);
  // Omits the oldest intervals of a tally that has too many.
  void fill_census(management::BundleCensus& census) const;

  [[nodiscard]] const std::map<TallyKey, SiteTally>& get_tallies() const { return tallies_; }

 private:
  // Returns null if the table is full.
  SiteTally* find_or_add_tally(const TallyKey& key);
  void count_site(const TallyKey& key, uint32_t outage_start_time);

  std::map<TallyKey, SiteTally> tallies_;
};

}  // namespace stackbond
