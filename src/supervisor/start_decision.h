#pragma once

// Raft assumes that a member never forgets a vote or an entry. A disk cannot show that it is an old copy, so the peers
// keep the evidence: the highest version of it that they have seen. See journal/ledger_recovery.md.

#include <map>
#include <string>

#include "base/time.h"
#include "supervisor/supervisor.pb.h"

namespace stackbond::supervisor {

// The disks of the other members that answered, by client endpoint.
using PeerDisks = std::map<std::string, DiskState>;

// How long a member waits for the evidence of every peer before that of a majority suffices.
inline constexpr Duration peer_timeout = 3s;

enum class StartDecision { wait_for_bootstrap, wait_for_peers, start_as_voter, rejoin_as_learner };

// Returns the highest version of the disk of `endpoint` that a peer in `generation` has seen.
uint64_t get_witnessed_version(const std::string& endpoint, uint64_t generation, const PeerDisks& peers);

// Returns the cluster with the highest generation and, within that, the latest phase.
Cluster get_newest_cluster(const PeerDisks& peers);

// True if `disk` belongs to a replaced cluster, or a peer has seen a later version of it.
bool is_disk_stale(const std::string& endpoint, const DiskState& disk, const PeerDisks& peers);

// `elapsed_time` counts from when the member began to wait.
StartDecision decide_start(const std::string& endpoint, const DiskState& disk, const PeerDisks& peers,
                           size_t member_count, Duration elapsed_time);

// Copies into `disk` the version of each peer's own disk, and an opening of the cluster.
void record_peer_disks(DiskState& disk, const PeerDisks& peers);

}  // namespace stackbond::supervisor
