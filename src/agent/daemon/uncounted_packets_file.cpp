#include "agent/daemon/uncounted_packets_file.h"

#include <spdlog/spdlog.h>

#include "base/config_file.h"
#include "net/files.h"

namespace stackbond {
namespace {

std::filesystem::path make_uncounted_path(std::filesystem::path state_path) { return state_path += ".uncounted"; }

}  // namespace

void save_uncounted_packets(const std::filesystem::path& state_path, BundleId bundle_id,
                            const UncountedPackets& packets) {
  if (packets.drop_count == 0 && packets.uncertain_count == 0) return;
  try {
    write_file_atomically(
        make_uncounted_path(state_path),
        fmt::format("# Written by stackbond-agent.\nsubscriber_id = {}\ndrop_count = {}\nuncertain_count = {}\n"
                    "packet_count = {}\nfailover_count = {}\n",
                    to_underlying(bundle_id), packets.drop_count, packets.uncertain_count,
                    packets.expected_mark.packet_count, packets.expected_mark.failover_count));
  } catch (const std::runtime_error& error) {
    spdlog::warn("undelivered upstream packets may stay uncounted: {}", error.what());
  }
}

UncountedPackets take_uncounted_packets(const std::filesystem::path& state_path, BundleId bundle_id) {
  const std::filesystem::path path = make_uncounted_path(state_path);
  try {
    if (!exists(path)) return {};
    const ConfigFile file(path);
    std::filesystem::remove(path);
    const ConfigValue root = file.get_root();
    const auto read_count = [&](const char* key) {
      return static_cast<uint64_t>(root.get(key).to_integer<int64_t>(0, INT64_MAX));
    };
    if (read_count("subscriber_id") != to_underlying(bundle_id)) return {};
    return {read_count("drop_count"), read_count("uncertain_count"),
            CountMark::from_totals(read_count("packet_count"), read_count("failover_count"))};
  } catch (const std::runtime_error& error) {
    spdlog::warn("undelivered upstream packets of the previous agent may stay uncounted: {}", error.what());
    return {};
  }
}

}  // namespace stackbond
