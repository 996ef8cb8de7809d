#pragma once

#include <filesystem>

#include "lab/link_pair/link_pair.h"

namespace stackbond::lab {

// Writes `name`.toml, a scenario with one site that has these channels. A path with stalls or a varying rate becomes a
// trace file beside it. Both directions get the remaining properties of the downstream path.
void export_scenario(std::span<const ChannelModel> channels, const std::filesystem::path& directory,
                     const std::string& name);

}  // namespace stackbond::lab
