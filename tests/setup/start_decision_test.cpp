#include "supervisor/start_decision.h"

#include <gtest/gtest.h>

namespace stackbond::supervisor {
namespace {

DiskState make_disk(const std::map<std::string, uint64_t>& versions, uint64_t generation = 7, Phase phase = OPEN) {
  DiskState disk;
  disk.mutable_cluster()->set_generation(generation);
  disk.mutable_cluster()->set_phase(phase);
  disk.mutable_disk_versions()->insert(versions.begin(), versions.end());
  return disk;
}

const DiskState own_disk = make_disk({{"a", 100}});
const DiskState agreeing_disk = make_disk({{"a", 100}});

constexpr StartDecision waits = StartDecision::wait_for_peers;
constexpr StartDecision votes = StartDecision::start_as_voter;
constexpr StartDecision rejoins = StartDecision::rejoin_as_learner;

// Returns the evidence of `count` peers that have seen own_disk.
Evidence make_evidence(int count, const DiskState& witnessed_state = {}) {
  Evidence evidence{.witnessed_state = witnessed_state};
  for (int index = 0; index < count; ++index) evidence.peers[std::to_string(index)] = agreeing_disk;
  return evidence;
}

TEST(StartDecision, VotesOnceEveryPeerAgreesAndClientsHadTimeToReport) {
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(2), 3, 0s), waits);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(2), 3, witness_timeout), votes);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(2, agreeing_disk), 3, 0s), votes);
  EXPECT_EQ(decide_start("a", own_disk, {}, 1, witness_timeout), votes);
}

TEST(StartDecision, ReplacesAnOpenClusterOnlyIfTheCommandHasSeenIt) {
  Request request;
  // An earlier release sends no list.
  EXPECT_TRUE(may_replace_cluster(request, own_disk.cluster()));
  request.mutable_replaceable()->add_generations(6);
  EXPECT_FALSE(may_replace_cluster(request, own_disk.cluster()));
  EXPECT_TRUE(may_replace_cluster(request, make_disk({}, 7, RESTORING).cluster()));
  EXPECT_TRUE(may_replace_cluster(request, make_disk({}, 6).cluster()));
}

TEST(StartDecision, WaitsWhileTheSilentPeersAndItselfAreAQuorum) {
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(1), 3, 100s), waits);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(2), 5, 100s), waits);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(3), 5, witness_timeout), waits);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(3), 5, peer_timeout), votes);
}

TEST(StartDecision, AcceptsAClientOfTheSameClusterInPlaceOfSilentPeers) {
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(1, agreeing_disk), 3, 0s), waits);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(1, agreeing_disk), 3, peer_timeout), votes);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(1, make_disk({{"a", 100}}, 6)), 3, 100s), waits);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(1, make_disk({{"b", 100}})), 3, 100s), waits);
}

TEST(StartDecision, OperatorOverridesMissingButNotContraryEvidence) {
  Evidence evidence = make_evidence(1);
  evidence.is_start_forced = true;
  EXPECT_EQ(decide_start("a", own_disk, evidence, 3, 0s), votes);
  evidence.witnessed_state = make_disk({{"a", 101}});
  EXPECT_EQ(decide_start("a", own_disk, evidence, 3, 0s), rejoins);
}

TEST(StartDecision, TakesNoEmptyDiskAsAWitness) {
  Evidence evidence = make_evidence(2);
  evidence.peers["empty"] = {};
  EXPECT_EQ(decide_start("a", own_disk, evidence, 5, 100s), waits);
}

TEST(StartDecision, RejoinsIfOnePeerOrClientHasSeenALaterVersion) {
  const DiskState witness = make_disk({{"a", 101}});
  EXPECT_EQ(decide_start("a", own_disk, {{{"b", agreeing_disk}, {"c", witness}}}, 3, 100s), rejoins);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(2, witness), 3, 100s), rejoins);
}

TEST(StartDecision, RejoinsIfAClientOrAMajorityHasALaterClusterOfThisMember) {
  const DiskState restored_disk = make_disk({{"a", 5}}, 8);
  EXPECT_EQ(decide_start("a", own_disk, make_evidence(2, make_disk({}, 8)), 3, 100s), rejoins);
  EXPECT_TRUE(is_disk_stale("a", own_disk, {{{"b", restored_disk}, {"c", restored_disk}}}, 3));
  EXPECT_FALSE(is_disk_stale("a", own_disk, {{{"b", make_disk({}, 8)}, {"c", make_disk({}, 8)}}}, 3));
}

TEST(StartDecision, KeepsItsDataButDoesNotVoteIfOnePeerHasAnotherCluster) {
  for (const DiskState& other_disk : {make_disk({{"a", 5}}, 8), make_disk({}, 8), make_disk({}, 6)}) {
    Evidence evidence{.peers = {{"b", agreeing_disk}, {"c", other_disk}}, .is_start_forced = true};
    EXPECT_FALSE(is_disk_stale("a", own_disk, evidence, 3));
    EXPECT_EQ(decide_start("a", own_disk, evidence, 3, 100s), StartDecision::wait_for_operator);
    EXPECT_EQ(find_conflicting_peer("a", own_disk, evidence, 3), "c");
    evidence.witnessed_state = agreeing_disk;
    EXPECT_EQ(decide_start("a", own_disk, evidence, 3, 100s), votes);
    evidence.voter_endpoints = {"c"};
    EXPECT_EQ(decide_start("a", own_disk, evidence, 3, 100s), StartDecision::wait_for_operator);
  }
}

TEST(StartDecision, VotesWithAMajorityBesideAPeerFromBeforeTheRestore) {
  const DiskState disk = make_disk({{"a", 100}, {"c", 100}});
  const DiskState earlier_disk = make_disk({}, 6);
  EXPECT_EQ(decide_start("a", disk, {{{"b", disk}, {"c", earlier_disk}}}, 3, 100s), votes);
  EXPECT_EQ(decide_start("a", disk, {{{"b", DiskState()}, {"c", earlier_disk}}}, 3, 100s),
            StartDecision::wait_for_operator);
}

TEST(StartDecision, JoinsAVotingMajorityOfAnotherCluster) {
  for (const uint64_t generation : {6, 8}) {
    Evidence evidence{.peers = {{"b", make_disk({}, generation)}, {"c", make_disk({}, generation)}},
                      .voter_endpoints = {"b"}};
    EXPECT_EQ(decide_start("a", own_disk, evidence, 3, 100s), StartDecision::wait_for_operator);
    evidence.voter_endpoints.insert("c");
    EXPECT_EQ(decide_start("a", own_disk, evidence, 3, 0s), rejoins);
  }
}

TEST(StartDecision, IgnoresVersionsOfAnEarlierCluster) {
  const DiskState earlier_disk = make_disk({{"a", 500}}, 6);
  EXPECT_FALSE(is_disk_stale("a", own_disk, {{{"b", earlier_disk}}, earlier_disk}, 3));
}

TEST(StartDecision, NeverFormsAClusterFromEmptyDisks) {
  EXPECT_EQ(decide_start("a", {}, {{{"b", DiskState()}, {"c", DiskState()}}}, 3, 100s),
            StartDecision::wait_for_bootstrap);
  EXPECT_EQ(decide_start("a", {}, {{{"b", make_disk({}, 8, RESTORING)}, {"c", agreeing_disk}}}, 3, 100s),
            StartDecision::wait_for_bootstrap);
  EXPECT_EQ(decide_start("a", {}, make_evidence(1), 3, 0s), rejoins);
}

TEST(StartDecision, KeepsTheEvidenceWhenAPeerShowsAnOldDisk) {
  DiskState disk = make_disk({{"a", 100}, {"b", 50}, {"c", 50}}, 7, RESTORING);
  record_peer_disks(disk, {{"b", make_disk({{"a", 900}, {"b", 20}})}, {"c", make_disk({{"c", 60}})}});
  EXPECT_EQ(disk.disk_versions().at("a"), 100);
  EXPECT_EQ(disk.disk_versions().at("b"), 50);
  EXPECT_EQ(disk.disk_versions().at("c"), 60);
  EXPECT_EQ(disk.cluster().phase(), OPEN);
}

}  // namespace
}  // namespace stackbond::supervisor
