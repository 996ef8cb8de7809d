#pragma once

// Raft assumes that a member never forgets a vote or an entry. A disk cannot show that it is an old copy, so others
// keep the evidence: the highest version of it that they have seen. See journal/ledger_recovery.md.

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "ledger/etcd/supervisor.pb.h"

namespace stackbond::supervisor {

// The disks of the other members that answered, by client endpoint.
using PeerDisks = std::map<std::string, DiskState>;

struct Evidence {
  PeerDisks peers;
  // The highest versions that running processes have seen: the ledger's clients, and this supervisor.
  DiskState witnessed_state;
  // The operator has run `stackbondctl ledger force-start`.
  bool is_start_forced = false;
  // The peers in the state "voter".
  std::set<std::string> voter_endpoints;
};

// How long a member waits for the evidence of every peer before less suffices.
inline constexpr Duration peer_timeout = 3s;
// How long a member waits for a client's report although every peer has answered. All disks may be old copies.
inline constexpr Duration witness_timeout = peer_timeout / 2;

enum class StartDecision { wait_for_bootstrap, wait_for_peers, wait_for_operator, start_as_voter, rejoin_as_learner };

// Returns the highest version of the disk of `endpoint` in `generation` that a peer or a running process has seen.
uint64_t get_witnessed_version(const std::string& endpoint, uint64_t generation, const Evidence& evidence);

// Returns false if `cluster` is open, and the sender of `request` had not seen that when it decided to replace it.
bool may_replace_cluster(const Request& request, const Cluster& cluster);

// Returns the cluster with the highest generation and, within that, the latest phase.
Cluster get_newest_cluster(const PeerDisks& peers);

// True if anyone has seen a later version of `disk`, or if a client or a majority of the members has a later cluster in
// which this member took part.
bool is_disk_stale(const std::string& endpoint, const DiskState& disk, const Evidence& evidence, size_t member_count);

// True if a majority of the members votes in the cluster `generation` without this member.
bool has_voting_majority(uint64_t generation, const Evidence& evidence, size_t member_count);

// Returns a peer whose disk has another cluster, if the evidence does not show which of the two is the group's. A
// generation is only a clock reading, so the higher one may be that of an unrelated ledger.
std::optional<std::string> find_conflicting_peer(const std::string& endpoint, const DiskState& disk,
                                                 const Evidence& evidence, size_t member_count);

// `elapsed_time` counts from when the member began to wait.
StartDecision decide_start(const std::string& endpoint, const DiskState& disk, const Evidence& evidence,
                           size_t member_count, Duration elapsed_time);

// Copies into `disk` the version of each peer's own disk, and an opening of the cluster.
void record_peer_disks(DiskState& disk, const PeerDisks& peers);

}  // namespace stackbond::supervisor
