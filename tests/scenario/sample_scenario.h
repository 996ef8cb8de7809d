#pragma once

#include <string>
#include <vector>

#include "base/check.h"
#include "lab/scenario/plan.h"

namespace stackbond::lab {

using Replacements = std::vector<std::pair<std::string, std::string>>;

// Returns a valid scenario of 100 sites with the given substrings replaced. Its last line is line 36.
inline std::string make_sample_text(const Replacements& replacements = {}, const std::string& suffix = "") {
  std::string text = R"(seed = 7
duration_s = 30
warmup_s = 5
[servers]
count = 3
max_bundles = 75
[profiles.dsl]
down_mbps = 25
up_mbps = 5
delay_ms = 10
queue_ms = 60
mtu_bytes = 1492
[profiles.satellite]
down_mbps = 50
up_mbps = 5
delay_ms = 300
spread_percent = 20
queue_ms = 300
mtu_bytes = 1500
[groups.rural]
count = 100
channels = ["dsl", "dsl", "satellite"]
dial_window_s = 2
[traffic]
down_mbps = 1000
up_mbps = 100
zipf_exponent = 1
site_cap_percent = 80
burst_on_ms = 100
burst_off_ms = 300
down_packet_mix = [[40, 25], [1500, 75]]
up_packet_mix = [[200, 100]]
interactive_sites_percent = 7
interactive_packet_bytes = 120
interactive_interval_ms = 20

)";
  for (const auto& [original, replacement] : replacements) {
    const size_t position = text.find(original);
    STACKBOND_CHECK(position != std::string::npos);
    text.replace(position, original.size(), replacement);
  }
  return text + suffix;
}

inline RunPlan make_sample_plan(const Replacements& replacements = {}, const std::string& suffix = "",
                                const ScenarioOverrides& overrides = {}) {
  return make_run_plan(parse_scenario("sample.toml", make_sample_text(replacements, suffix), overrides));
}

}  // namespace stackbond::lab
