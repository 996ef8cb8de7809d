// Server 1 is the owner, and servers 2 and 3 are the coordinators. The site's requests enter at server 4.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/ownership/transcript.h"

namespace stackbond {
namespace {

constexpr std::string_view owner_configuration = "seed=default coordinators=2,3";

// Server 1 serves the site's session in epoch 2 before the first of `steps`.
void expect_owner_transcript(std::vector<TranscriptStep> steps) {
  steps.insert(steps.begin(), {{"record epoch=1"},
                               {"award", "propose epoch=2 owner=1, accept->2"},
                               {"commit", "install epoch=2"},
                               {"worker claimed"}});
  expect_transcript(owner_configuration, steps);
}

TEST(Awarded, JoinIsAcceptedOnlyAfterTheCommitAndTheClaim) {
  expect_transcript(owner_configuration, {{"award join", "propose epoch=1 owner=1, accept->2"},
                                          {"join"},
                                          {"commit", "install epoch=1"},
                                          {"join"},
                                          {"worker claimed", "acceptance+announcement->4"},
                                          {"join", "acceptance+announcement->4"}});
}

TEST(Awarded, RepeatedAwardCommitsOnce) {
  expect_transcript(owner_configuration,
                    {{"award join", "propose epoch=1 owner=1, accept->2"}, {"award join", "accept->2"}});
}

TEST(Awarded, BundleWithoutASessionOrAGatewayIsDeclined) {
  expect_transcript(owner_configuration,
                    {{"award", "decline->2"}, {"worker trunk=0"}, {"wait ms=50"}, {"award join", "decline->2"}});
}

TEST(Awarded, LoserOfTwoAuctionsInstallsNothing) {
  expect_transcript(owner_configuration, {{"award join", "propose epoch=1 owner=1, accept->2"},
                                          {"record epoch=1 owner=3"},
                                          {"commit", "decline->2"},
                                          {"data", "request->2"}});
}

TEST(Awarded, OrphanCommitFailsIfThePreviousOwnerHasRegisteredAgain) {
  expect_transcript(owner_configuration, {{"record epoch=1 owner=3"},
                                          {"evict id=3"},
                                          {"award", "propose epoch=2 owner=1 no_notice, accept->2"},
                                          {"peer id=3 seed=50"},
                                          {"commit", "decline->2"}});
}

TEST(Awarded, StallAwardOfAStaleRecordReplacesOnlyTheStalledEpoch) {
  expect_transcript(owner_configuration, {{"record epoch=1 owner=3"},
                                          {"record epoch=1 owner=3"},
                                          {"award stall stale", "propose epoch=2 owner=1, accept->2"},
                                          {"commit", "propose epoch=2 owner=1"},
                                          {"record epoch=2 owner=4"},
                                          {"commit", "decline->2"}});
}

TEST(Awarded, SiteIsToldIfTheCommitWaitsForAQuorum) {
  expect_transcript("seed=default coordinators=1,2", {{"record epoch=1 owner=3"},
                                                      {"award stall", "propose epoch=2 owner=1, accept->2"},
                                                      {"quorum lost"},
                                                      {"stall epoch=1", "request->2, no_quorum->4"}});
}

TEST(Awarded, HandoverOfAPlannedMoveReachesTheWorker) {
  expect_transcript(owner_configuration, {{"record epoch=1 owner=2"},
                                          {"award planned", "propose epoch=2 owner=1, accept->2"},
                                          {"commit", "install epoch=2 handover"}});
}

TEST(Serving, SiteWithAnEarlierTermGetsTheAnnouncement) {
  expect_owner_transcript({{"data", "announcement->4"},
                           {"join resume", "announcement->4"},
                           {"stall epoch=1", "announcement->4"},
                           {"data overdue", "announcement->4 relayed"}});
}

TEST(Serving, StallReportAboutItsOwnEpochGoesToTheCoordinator) {
  expect_owner_transcript({{"stall epoch=2", "request->2"}});
}

TEST(Serving, OnlyAConfirmationReplacesTheSession) {
  expect_owner_transcript({{"join", "acceptance->4"},
                           {"confirm", "propose epoch=3 owner=1"},
                           {"commit", "install epoch=3"},
                           {"worker claimed", "announcement->4"},
                           {"wait ms=300"},
                           {"confirm agent=0"}});
}

TEST(Serving, UnconfirmedSessionIsCommittedAsPending) {
  expect_owner_transcript(
      {{"join", "acceptance->4"}, {"wait ms=300", "+200 propose epoch=2 owner=1 pending"}, {"commit"}});
}

TEST(Serving, WithoutAQuorumOnlyTheSessionResumes) {
  expect_owner_transcript(
      {{"quorum lost"}, {"join agent=1", "no_quorum->4"}, {"join agent=2 resume", "announcement->4"}});
}

TEST(Serving, SiteThatKeepsRestartingGetsOneSessionPerSecond) {
  std::vector<TranscriptStep> steps;
  for (int agent = 1; agent <= 8; ++agent) {
    steps.insert(steps.end(),
                 {{fmt::format("join agent={}", agent), "acceptance->4"},
                  {fmt::format("confirm agent={}", agent), fmt::format("propose epoch={} owner=1", agent + 2)},
                  {"commit", fmt::format("install epoch={}", agent + 2)},
                  {"worker claimed", "announcement->4"}});
  }
  steps.insert(steps.end(), {{"join agent=9", "acceptance->4"},
                             {"confirm agent=9"},
                             {"wait ms=1000", "+200 propose epoch=10 owner=1 pending"},
                             {"commit"},
                             {"confirm agent=9", "propose epoch=11 owner=1"}});
  expect_owner_transcript(steps);
}

TEST(Serving, EvictionDropsTheBundle) { expect_owner_transcript({{"evict id=1", "remove"}}); }

TEST(Fenced, OwnerResignsInCaseTheLedgerStillNamesIt) {
  expect_owner_transcript({{"worker fenced", "propose epoch=2 owner=0 resigned, remove"}});
}

TEST(Fenced, OwnNextEpochEndsNothing) {
  expect_owner_transcript({{"join", "acceptance->4"},
                           {"confirm", "propose epoch=3 owner=1"},
                           {"worker fenced"},
                           {"commit", "install epoch=3"}});
}

TEST(Fenced, CommitOfTheSameEpochEndsTheOwnership) {
  expect_owner_transcript({{"join", "acceptance->4"},
                           {"wait ms=200", "+200 propose epoch=2 owner=1 pending"},
                           {"worker fenced"},
                           {"data"},
                           {"commit", "propose epoch=2 owner=0 pending resigned, remove"}});
}

TEST(Fenced, ResignationIsRepeatedAfterAConcurrentChange) {
  expect_owner_transcript({{"worker fenced", "propose epoch=2 owner=0 resigned, remove"},
                           {"record epoch=2 owner=1"},
                           {"commit", "propose epoch=2 owner=0 resigned"},
                           {"record epoch=3 owner=3"},
                           {"commit"}});
}

TEST(Fenced, RequestRepairsARecordThatNamesAServerWithoutTheBundle) {
  expect_transcript("seed=default coordinators=1,2",
                    {{"record epoch=1 owner=1"}, {"data", "propose epoch=1 owner=0 resigned"}});
}

TEST(Releasing, IdleBundleLeavesTheWorkerBeforeItsRelease) {
  expect_owner_transcript({{"worker idle", "propose epoch=2 owner=1"},
                           {"data", "announcement->4"},
                           {"commit", "remove_if_idle"},
                           {"worker removed_idle", "propose epoch=2 owner=0, remove"}});
}

TEST(Releasing, SiteThatReturnsDuringTheCommitKeepsItsOwner) {
  expect_owner_transcript({{"worker idle", "propose epoch=2 owner=1"},
                           {"join resume", "announcement->4"},
                           {"commit"},
                           {"data", "announcement->4"}});
}

TEST(Releasing, ConflictReturnsToServing) {
  expect_owner_transcript({{"worker idle", "propose epoch=2 owner=1"},
                           {"record epoch=2 owner=1"},
                           {"commit"},
                           {"worker idle", "propose epoch=2 owner=1"}});
}

TEST(Releasing, DoesNotStartAfterAJoinOrWithoutAQuorum) {
  expect_owner_transcript({{"join resume", "announcement->4"},
                           {"worker idle"},
                           {"wait ms=5000"},
                           {"quorum lost"},
                           {"worker idle"},
                           {"quorum"},
                           {"worker idle", "propose epoch=2 owner=1"}});
}

TEST(Moving, AwardFollowsTheFlushAndIsRepeated) {
  expect_owner_transcript({{"drain id=1", "flush"},
                           {"wait ms=200"},
                           {"worker flushed", "planned_award->2"},
                           {"wait ms=160", "+50 planned_award->2, +100 planned_award->2, +150 planned_award->3"},
                           {"receive from=3 accepted"},
                           {"record epoch=3 owner=3"},
                           {"worker fenced", "propose epoch=2 owner=0 resigned, remove"}});
}

TEST(Moving, IsCancelledIfNoFenceFollows) {
  expect_owner_transcript({{"drain id=1", "flush"},
                           {"worker flushed", "planned_award->2"},
                           {"receive from=2 accepted"},
                           {"wait ms=2010", "+1000 cancel_flush, +2000 flush"}});
}

TEST(Moving, DoesNotStartWithoutASuitableBidder) {
  expect_owner_transcript({{"peer id=2 is_demoted=true"},
                           {"peer id=3 bundle_count=1000"},
                           {"peer id=4 no_gateway"},
                           {"drain id=1"},
                           {"wait ms=1000"}});
}

TEST(StalledTrunk, OwnerReportsUntilItIsReplaced) {
  expect_owner_transcript({{"worker trunk=0"},
                           {"wait ms=540", "+450 stalled->2"},
                           {"receive from=2 replaced epoch=1"},
                           {"data", "announcement->4"},
                           {"receive from=2 replaced epoch=2", "remove"},
                           {"wait ms=1000"}});
}

TEST(StalledTrunk, ShortStallsCountOnlyIfTheyAreFrequent) {
  expect_owner_transcript({{"worker trunk=0"},
                           {"wait ms=300"},
                           {"worker trunk=1"},
                           {"wait ms=2000"},
                           {"worker trunk=0"},
                           {"wait ms=300"},
                           {"worker trunk=1"},
                           {"wait ms=200"},
                           {"worker trunk=0"},
                           {"wait ms=250", "+200 stalled->2"}});
}

TEST(StalledTrunk, LateTrunkIsStalled) {
  expect_owner_transcript({{"worker late"}, {"wait ms=500", "+450 stalled->2"}});
}

TEST(StalledTrunk, TrunkToAHolderWithoutALeaseIsStalled) {
  expect_owner_transcript({{"worker unleased"}, {"wait ms=500", "+450 stalled->2"}});
}

TEST(StalledTrunk, BesideAnOverloadedPeerOnlyATrunkThatIsDownIsStalled) {
  expect_owner_transcript({{"peer id=3 is_overloaded=true"},
                           {"wait ms=50"},
                           {"worker late"},
                           {"wait ms=3000"},
                           {"worker trunk=0"},
                           {"wait ms=500", "+450 stalled->2"}});
}

TEST(StalledTrunk, FailureOfTheGatewayIsNoStall) {
  expect_owner_transcript({{"worker trunk=0"},
                           {"peer id=2 no_gateway"},
                           {"peer id=3 no_gateway"},
                           {"peer id=4 no_gateway"},
                           {"wait ms=3000"}});
}

TEST(StalledTrunk, OverloadIsNoStall) { expect_owner_transcript({{"worker trunk=0 cpu=95"}, {"wait ms=3000"}}); }

}  // namespace
}  // namespace stackbond
