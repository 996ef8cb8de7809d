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

TEST(StartDecision, VotesOnceEveryPeerOrLaterAMajorityAgrees) {
  EXPECT_EQ(decide_start("a", own_disk, {{"b", agreeing_disk}, {"c", agreeing_disk}}, 3, 0s),
            StartDecision::start_as_voter);
  EXPECT_EQ(decide_start("a", own_disk, {{"b", agreeing_disk}}, 3, 0s), StartDecision::wait_for_peers);
  EXPECT_EQ(decide_start("a", own_disk, {{"b", agreeing_disk}}, 3, peer_timeout), StartDecision::start_as_voter);
  EXPECT_EQ(decide_start("a", own_disk, {{"b", agreeing_disk}}, 5, 100s), StartDecision::wait_for_peers);
  EXPECT_EQ(decide_start("a", own_disk, {}, 1, 0s), StartDecision::start_as_voter);
}

TEST(StartDecision, TakesNoEmptyDiskAsAWitness) {
  EXPECT_EQ(decide_start("a", own_disk, {{"b", DiskState()}}, 3, 100s), StartDecision::wait_for_peers);
}

TEST(StartDecision, RejoinsIfOnePeerHasSeenALaterVersionOrCluster) {
  for (const DiskState& witness : {make_disk({{"a", 101}}), make_disk({}, 8)}) {
    EXPECT_EQ(decide_start("a", own_disk, {{"b", agreeing_disk}, {"c", witness}}, 3, 100s),
              StartDecision::rejoin_as_learner);
  }
}

TEST(StartDecision, IgnoresVersionsOfAnEarlierCluster) {
  EXPECT_FALSE(is_disk_stale("a", own_disk, {{"b", make_disk({{"a", 500}}, 6)}}));
}

TEST(StartDecision, NeverFormsAClusterFromEmptyDisks) {
  EXPECT_EQ(decide_start("a", {}, {{"b", DiskState()}, {"c", DiskState()}}, 3, 100s),
            StartDecision::wait_for_bootstrap);
  EXPECT_EQ(decide_start("a", {}, {{"b", make_disk({}, 8, RESTORING)}, {"c", agreeing_disk}}, 3, 100s),
            StartDecision::wait_for_bootstrap);
  EXPECT_EQ(decide_start("a", {}, {{"b", agreeing_disk}}, 3, 0s), StartDecision::rejoin_as_learner);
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
