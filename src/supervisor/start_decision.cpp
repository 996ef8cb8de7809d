#include "supervisor/start_decision.h"

#include <algorithm>

namespace stackbond::supervisor {
namespace {

// Returns 0 if `disk` belongs to another generation or does not know `endpoint`.
uint64_t get_disk_version(const DiskState& disk, const std::string& endpoint, uint64_t generation) {
  const auto entry = disk.disk_versions().find(endpoint);
  return disk.cluster().generation() != generation || entry == disk.disk_versions().end() ? 0 : entry->second;
}

size_t count_peers(uint64_t generation, const PeerDisks& peers) {
  return std::ranges::count(peers, generation, [](const auto& entry) { return entry.second.cluster().generation(); });
}

bool has_running_witness(const std::string& endpoint, const DiskState& disk, const Evidence& evidence) {
  return get_disk_version(evidence.witnessed_state, endpoint, disk.cluster().generation()) > 0;
}

}  // namespace

uint64_t get_witnessed_version(const std::string& endpoint, uint64_t generation, const Evidence& evidence) {
  uint64_t version = get_disk_version(evidence.witnessed_state, endpoint, generation);
  for (const auto& [peer_endpoint, peer] : evidence.peers)
    version = std::max(version, get_disk_version(peer, endpoint, generation));
  return version;
}

bool may_replace_cluster(const Request& request, const Cluster& cluster) {
  return cluster.phase() != OPEN || !request.has_replaceable() ||
         std::ranges::count(request.replaceable().generations(), cluster.generation()) > 0;
}

Cluster get_newest_cluster(const PeerDisks& peers) {
  const auto get_rank = [](const Cluster& cluster) { return std::pair(cluster.generation(), cluster.phase()); };
  Cluster newest;
  for (const auto& [endpoint, peer] : peers) {
    if (get_rank(peer.cluster()) > get_rank(newest)) newest = peer.cluster();
  }
  return newest;
}

bool is_disk_stale(const std::string& endpoint, const DiskState& disk, const Evidence& evidence, size_t member_count) {
  const uint64_t generation = disk.cluster().generation();
  const auto has_replaced_disk = [&](const auto& entry) {
    const uint64_t peer_generation = entry.second.cluster().generation();
    return peer_generation > generation && entry.second.disk_versions().contains(endpoint) &&
           2 * count_peers(peer_generation, evidence.peers) > member_count;
  };
  return std::ranges::any_of(evidence.peers, has_replaced_disk) ||
         evidence.witnessed_state.cluster().generation() > generation ||
         get_witnessed_version(endpoint, generation, evidence) > get_disk_version(disk, endpoint, generation);
}

bool has_voting_majority(uint64_t generation, const Evidence& evidence, size_t member_count) {
  const size_t voter_count = std::ranges::count(evidence.voter_endpoints, generation, [&](const std::string& endpoint) {
    return evidence.peers.at(endpoint).cluster().generation();
  });
  return 2 * voter_count > member_count;
}

std::optional<std::string> find_conflicting_peer(const std::string& endpoint, const DiskState& disk,
                                                 const Evidence& evidence, size_t member_count) {
  const uint64_t generation = disk.cluster().generation();
  const bool has_majority = 2 * (count_peers(generation, evidence.peers) + 1) > member_count;
  for (const auto& [peer_endpoint, peer] : evidence.peers) {
    const uint64_t peer_generation = peer.cluster().generation();
    const bool is_rolled_back =
        peer_generation < generation && has_majority && disk.disk_versions().contains(peer_endpoint);
    const bool is_unused =
        has_running_witness(endpoint, disk, evidence) && !evidence.voter_endpoints.contains(peer_endpoint);
    if (peer_generation != 0 && peer_generation != generation && !is_rolled_back && !is_unused) return peer_endpoint;
  }
  return std::nullopt;
}

StartDecision decide_start(const std::string& endpoint, const DiskState& disk, const Evidence& evidence,
                           size_t member_count, Duration elapsed_time) {
  const uint64_t generation = disk.cluster().generation();
  for (const auto& [peer_endpoint, peer] : evidence.peers) {
    if (peer.cluster().generation() != generation &&
        has_voting_majority(peer.cluster().generation(), evidence, member_count))
      return StartDecision::rejoin_as_learner;
  }
  if (generation == 0 || is_disk_stale(endpoint, disk, evidence, member_count)) {
    return get_newest_cluster(evidence.peers).phase() == OPEN ? StartDecision::rejoin_as_learner
                                                              : StartDecision::wait_for_bootstrap;
  }
  if (find_conflicting_peer(endpoint, disk, evidence, member_count)) return StartDecision::wait_for_operator;
  const bool has_witness = has_running_witness(endpoint, disk, evidence);
  // Otherwise this member may have committed entries together with members that do not answer.
  const bool has_witness_in_every_quorum = 2 * (member_count - count_peers(generation, evidence.peers)) <= member_count;
  const bool has_evidence = evidence.peers.size() + 1 == member_count
                                ? has_witness || elapsed_time >= witness_timeout
                                : (has_witness || has_witness_in_every_quorum) && elapsed_time >= peer_timeout;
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
