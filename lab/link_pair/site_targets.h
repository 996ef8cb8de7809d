#pragma once

// Judges a site by the targets of docs/bonding.md, in virtual time.

#include <string>

#include "lab/link_pair/link_pair.h"

namespace stackbond::lab {

struct TargetResult {
  std::string name;
  double value = 0;
  bool is_met = false;
};

// One direction of a site. The references are its channels without stackbond.
struct SiteCase {
  std::vector<ChannelModel> channels;
  Side sender = Side::owner;
  uint64_t seed = 1;
  // Called with each new pair before its first packet.
  std::function<void(LinkPair&)> observe_pair = [](LinkPair& /*pair*/) {};
};

// A video call beside few and many transfers in both directions. Empty if every near channel has stalls or outages.
std::vector<TargetResult> judge_calls(const SiteCase& site);
// A first and a repeated transfer of each sender, and objects of a page.
std::vector<TargetResult> judge_transfers(const SiteCase& site);
// A video stream and a transfer, while the widest channel is metered. Empty if all others are geostationary.
std::vector<TargetResult> judge_metered_channel(SiteCase site);

}  // namespace stackbond::lab
