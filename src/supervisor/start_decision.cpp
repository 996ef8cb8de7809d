#include "supervisor/start_decision.h"

#include <algorithm>

namespace stackbond::supervisor {
namespace {

uint64_t get_disk_version(const DiskState& disk, const std::string& endpoint) {
  const auto entry = disk.disk_versions().find(endpoint);
  return entry == disk.disk_versions().end() ? 0 : entry->second;
}

}  // namespace

uint64_t get_witnessed_version(const std::string& endpoint, uint64_t generation, const PeerDisks& peers) {
  uint64_t version = 0;
  for (const auto& [peer_endpoint, peer] : peers) {
    if (peer.cluster().generation() == generation) version = std::max(version, get_disk_version(peer, endpoint));
  }
  return version;
}

Cluster get_newest_cluster(const PeerDisks& peers) {
  const auto get_rank = [](const Cluster& cluster) { return std::pair(cluster.generation(), cluster.phase()); };
  Cluster newest;
  for (const auto& [endpoint, peer] : peers) {
    if (get_rank(peer.cluster()) > get_rank(newest)) newest = peer.cluster();
  }
  return newest;
}

bool is_disk_stale(const std::string& endpoint, const DiskState& disk, const PeerDisks& peers) {
  const uint64_t generation = disk.cluster().generation();
  return get_newest_cluster(peers).generation() > generation ||
         get_witnessed_version(endpoint, generation, peers) > get_disk_version(disk, endpoint);
}

StartDecision decide_start(const std::string& endpoint, const DiskState& disk, const PeerDisks& peers,
                           size_t member_count, Duration elapsed_time) {
  const uint64_t generation = disk.cluster().generation();
  if (generation == 0 || is_disk_stale(endpoint, disk, peers)) {
    return get_newest_cluster(peers).phase() == OPEN ? StartDecision::rejoin_as_learner
                                                     : StartDecision::wait_for_bootstrap;
  }
  const size_t witness_count =
      std::ranges::count(peers, generation, [](const auto& entry) { return entry.second.cluster().generation(); });
  const bool has_majority = 2 * (witness_count + 1) > member_count;
  const bool has_evidence = peers.size() + 1 == member_count || (has_majority && elapsed_time >= peer_timeout);
  return has_evidence ? StartDecision::start_as_voter : StartDecision::wait_for_peers;
}

void record_peer_disks(DiskState& disk, const PeerDisks& peers) {
  for (const auto& [endpoint, peer] : peers) {
    if (peer.cluster().generation() != disk.cluster().generation()) continue;
    uint64_t& version = (*disk.mutable_disk_versions())[endpoint];
    version = std::max(version, get_disk_version(peer, endpoint));
    if (peer.cluster().phase() == OPEN) disk.mutable_cluster()->set_phase(OPEN);
  }
}

}  // namespace stackbond::supervisor
