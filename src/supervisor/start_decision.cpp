#include "supervisor/start_decision.h"

#include <algorithm>

namespace stackbond::supervisor {
namespace {

// Returns 0 if `disk` belongs to another generation or does not know `endpoint`.
uint64_t get_disk_version(const DiskState& disk, const std::string& endpoint, uint64_t generation) {
  const auto entry = disk.disk_versions().find(endpoint);
  return disk.cluster().generation() != generation || entry == disk.disk_versions().end() ? 0 : entry->second;
}

}  // namespace

uint64_t get_witnessed_version(const std::string& endpoint, uint64_t generation, const Evidence& evidence) {
  uint64_t version = get_disk_version(evidence.witnessed_state, endpoint, generation);
  for (const auto& [peer_endpoint, peer] : evidence.peers)
    version = std::max(version, get_disk_version(peer, endpoint, generation));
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

bool is_disk_stale(const std::string& endpoint, const DiskState& disk, const Evidence& evidence) {
  const uint64_t generation = disk.cluster().generation();
  return get_newest_cluster(evidence.peers).generation() > generation ||
         evidence.witnessed_state.cluster().generation() > generation ||
         get_witnessed_version(endpoint, generation, evidence) > get_disk_version(disk, endpoint, generation);
}

StartDecision decide_start(const std::string& endpoint, const DiskState& disk, const Evidence& evidence,
                           size_t member_count, Duration elapsed_time) {
  const uint64_t generation = disk.cluster().generation();
  if (generation == 0 || is_disk_stale(endpoint, disk, evidence)) {
    return get_newest_cluster(evidence.peers).phase() == OPEN ? StartDecision::rejoin_as_learner
                                                              : StartDecision::wait_for_bootstrap;
  }
  const bool has_running_witness = get_disk_version(evidence.witnessed_state, endpoint, generation) > 0;
  const size_t peer_witness_count = std::ranges::count(
      evidence.peers, generation, [](const auto& entry) { return entry.second.cluster().generation(); });
  // Otherwise this member may have committed entries together with members that do not answer.
  const bool has_witness_in_every_quorum = 2 * (member_count - peer_witness_count) <= member_count;
  const bool has_evidence = evidence.peers.size() + 1 == member_count
                                ? has_running_witness || elapsed_time >= witness_timeout
                                : (has_running_witness || has_witness_in_every_quorum) && elapsed_time >= peer_timeout;
  return has_evidence || evidence.is_start_forced ? StartDecision::start_as_voter : StartDecision::wait_for_peers;
}

void record_peer_disks(DiskState& disk, const PeerDisks& peers) {
  for (const auto& [endpoint, peer] : peers) {
    if (peer.cluster().generation() != disk.cluster().generation()) continue;
    uint64_t& version = (*disk.mutable_disk_versions())[endpoint];
    version = std::max(version, get_disk_version(peer, endpoint, disk.cluster().generation()));
    if (peer.cluster().phase() == OPEN) disk.mutable_cluster()->set_phase(OPEN);
  }
}

}  // namespace stackbond::supervisor
