#pragma once

#include <filesystem>

#include "base/ids.h"
#include "multilink/uncounted_packets.h"

namespace stackbond {

// Passes the uncounted packets from a stopped agent to the next one, in a file beside `state_path`. Failures are
// logged.
void save_uncounted_packets(const std::filesystem::path& state_path, BundleId bundle_id,
                            const UncountedPackets& packets);
// Deletes the file, so that no packet is reported twice.
UncountedPackets take_uncounted_packets(const std::filesystem::path& state_path, BundleId bundle_id);

}  // namespace stackbond
