#pragma once

#include "lab/link_pair/link_pair.h"

namespace stackbond::lab {

struct RandomSite {
  std::string name;
  // Each channel's technology, rates and delay.
  std::string description;
  std::vector<ChannelModel> channels;
};

// Draws sites with 2 to 8 DSL, fibre, cellular, low-orbit and geostationary channels, whose downstream rates differ by
// a factor of up to 50. Sites with few channels are the most frequent.
std::vector<RandomSite> draw_sites(uint64_t seed, int site_count);

}  // namespace stackbond::lab
