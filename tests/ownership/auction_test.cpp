// Server 1 is a coordinator that owns nothing. Server 2 has the most headroom, then server 3, then server 4, at which
// the site's requests enter.

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include "tests/ownership/transcript.h"

namespace stackbond {
namespace {

TEST(JoinAuction, BestBidderGetsTheAwardAndThenTheRequests) {
  expect_transcript("", {{"join", "award->2"},
                         {"receive from=2 accepted"},
                         {"join", "request->2"},
                         {"record epoch=1 owner=2"},
                         {"wait ms=2000"}});
}

TEST(JoinAuction, RequestThatTheAwardHasNotCarriedFollowsItsAcceptance) {
  expect_transcript("", {{"join", "award->2"}, {"join"}, {"receive from=2 accepted", "request->2"}});
}

TEST(JoinAuction, SeedCountsForMoreThanHeadroom) {
  expect_transcript("", {{"peer id=4 seed=51"}, {"join", "award->4"}});
}

TEST(JoinAuction, DemotedServerWinsOnlyIfNoOtherCan) {
  expect_transcript("", {{"peer id=2 is_demoted=true seed=9999"},
                         {"join", "award->3"},
                         {"receive from=3 declined", "award->4"},
                         {"receive from=4 declined", "award->2"}});
}

TEST(JoinAuction, UnansweredAwardGoesToTheNextBidder) {
  expect_transcript("", {{"join", "award->2"}, {"wait ms=60", "+50 award->3"}, {"receive from=2 accepted"}});
}

TEST(JoinAuction, RoundClosesWithoutASilentMember) {
  expect_transcript("", {{"peer id=2 silent"}, {"join"}, {"wait ms=60", "+50 award->3"}});
}

TEST(JoinAuction, RefusalNamesItsCause) {
  expect_transcript("", {{"peer id=2 bundle_count=900"},
                         {"peer id=3 bundle_count=900"},
                         {"peer id=4 bundle_count=0 no_gateway"},
                         {"join", "no_gateway->4"},
                         {"peer id=4 bundle_count=900"},
                         {"wait ms=100"},
                         {"join", "server_full->4"},
                         {"quorum lost"},
                         {"join", "request->2, no_quorum->4"}});
}

TEST(JoinAuction, OnlyTheSessionOfAnIdleBundleMayUseTheReserve) {
  expect_transcript("", {{"record epoch=1"},
                         {"peer id=2 bundle_count=900"},
                         {"peer id=3 bundle_count=1000"},
                         {"peer id=4 bundle_count=1000"},
                         {"join agent=1", "server_full->4"},
                         {"join agent=2 resume", "award->2"}});
}

TEST(JoinAuction, EmptyServerTakesNoNewBundleWhileTheOthersFillTheReserve) {
  expect_transcript("", {{"peer id=2 bundle_count=0"},
                         {"peer id=3 bundle_count=1000"},
                         {"peer id=4 bundle_count=1000"},
                         {"join", "server_full->4"}});
}

TEST(JoinAuction, ReserveCoversTheLargestServer) {
  expect_transcript("", {{"peer id=2 max_bundles=9000 bundle_count=1650"}, {"join", "server_full->4"}});
  expect_transcript("", {{"peer id=2 max_bundles=9000 bundle_count=1649"}, {"join", "award->3"}});
}

TEST(JoinAuction, IdleBundleResumesAtADrainedServerIfTheOthersAreFull) {
  expect_transcript("", {{"record epoch=1"},
                         {"peer id=2 max_bundles=0 max_fallback_bundles=1000"},
                         {"peer id=3 bundle_count=1000"},
                         {"peer id=4 bundle_count=1000"},
                         {"join resume", "award->2"}});
}

TEST(JoinAuction, SampleOfALargeGroupIncludesTheHighestSeed) {
  expect_transcript("servers=200 coordinators=1", {{"peer id=177 seed=5000"}, {"join", "award->177"}});
}

// The second auction uses the round of the first one, which asks neither ingress server with a probability of 70%.
TEST(JoinAuction, LaterAuctionOfARoundAsksItsIngressServer) {
  expect_transcript("servers=200 coordinators=1", {{"peer id=150 bundle_count=0"},
                                                   {"peer id=151 bundle_count=0"},
                                                   {"join ingress=150", "award->150"},
                                                   {"record epoch=1 owner=150", "request->150"},
                                                   {"record epoch=1"},
                                                   {"join agent=2 ingress=151", "award->151"}});
}

TEST(OrphanAuction, FirstCoordinatorStartsAtTheEviction) {
  expect_transcript("coordinators=1,3", {{"record epoch=1 owner=2"}, {"evict id=2", "award->3"}});
}

TEST(OrphanAuction, SecondCoordinatorWaitsForTheFirst) {
  expect_transcript("coordinators=3,1", {{"record epoch=1 owner=2"}, {"evict id=2"}, {"wait ms=410", "+400 award->3"}});
}

TEST(OrphanAuction, InABacklogTheSecondCoordinatorWaitsWhileAnyOtherPlacesOrphans) {
  expect_transcript("coordinators=3,1", {{"record epoch=1 owner=2"},
                                         {"others coordinators=4,1 count=300 owner=2"},
                                         {"evict id=2"},
                                         {"data", "request->3"},
                                         {"wait ms=300"},
                                         {"others coordinators=4,1 count=1 owner=4"},
                                         {"wait ms=410", "+400 award->3"}});
}

TEST(OrphanAuction, WinnerOfABurstHasLongerToAnswer) {
  expect_transcript("coordinators=1,3", {{"record epoch=1 owner=2"},
                                         {"others coordinators=3,1 count=400 owner=2"},
                                         {"evict id=2", "award->3"},
                                         {"wait ms=160", "+150 award->4"}});
}

TEST(OrphanAuction, ThreadThatIsBehindDropsSearchesAndKeepsJoins) {
  const auto list_requests = [](size_t count) {
    return absl::StrJoin(std::vector<std::string>(count, "request->2"), ", ");
  };
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"data count=600", list_requests(512)},
                         {"data", "request->2"},
                         {"join count=600", list_requests(600)}});
}

TEST(OrphanAuction, RepeatsIfTheWinnerIsEvictedOrDoesNotCommit) {
  expect_transcript("coordinators=1,4", {{"record epoch=1 owner=2"},
                                         {"evict id=2", "award->3"},
                                         {"receive from=3 accepted"},
                                         {"wait ms=1010", "+1000 award->3"},
                                         {"receive from=3 accepted"},
                                         {"evict id=3", "award->4"}});
}

TEST(OrphanAuction, SiteIsToldThatNoServerHasASlotAndTheOrphanTakesTheNextOne) {
  expect_transcript("coordinators=1,3", {{"record epoch=1 owner=2"},
                                         {"peer id=3 bundle_count=1000"},
                                         {"peer id=4 bundle_count=1000"},
                                         {"evict id=2"},
                                         {"stall epoch=1", "challenge->4, server_full->4"},
                                         {"peer id=3 bundle_count=999"},
                                         {"wait ms=110", "+100 award->3"}});
}

TEST(OrphanAuction, DrainedServerWinsAfterThreeAttempts) {
  expect_transcript("coordinators=1,3", {{"record epoch=1 owner=2"},
                                         {"peer id=3 max_bundles=0 max_fallback_bundles=1000"},
                                         {"peer id=4 bundle_count=1000"},
                                         {"evict id=2"},
                                         {"wait ms=310", "+300 award->3"}});
}

TEST(StallAuction, SiteReportMovesTheBundleToItsIngressServerAndTellsTheOwner) {
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"stall epoch=1", "challenge->4"},
                         {"stall epoch=1 ms=750", "challenge->4, stall_award->4"},
                         {"receive from=4 accepted", "request->4"},
                         {"record epoch=2 owner=4 stall_move", "replaced->2, replaced->2 relayed"},
                         {"wait ms=2000"}});
}

TEST(StallAuction, ShortForgedOrReplayedReportMovesNothing) {
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"stall epoch=1 ms=750", "challenge->4"},
                         {"stall epoch=1 ms=749", "challenge->4"},
                         {"stall epoch=1 ms=750 forged"},
                         {"wait ms=1300"},
                         {"stall epoch=1 ms=750", "challenge->4"}});
}

TEST(StallAuction, ReportOfAnEarlierEpochGoesToTheOwner) {
  expect_transcript("", {{"record epoch=2 owner=3"}, {"stall epoch=1 ms=750", "request->3"}});
}

TEST(StallAuction, OverloadedOwnerKeepsItsBundle) {
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"peer id=2 is_overloaded=true"},
                         {"stall epoch=1", "challenge->4"},
                         {"stall epoch=1 ms=5000", "challenge->4, timeout->4"}});
}

TEST(StallAuction, OwnerThatHasLostItsGatewayJudgesTheStallItself) {
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"peer id=2 unsteady_shard_ids=1"},
                         {"stall epoch=1", "challenge->4"},
                         {"stall epoch=1 ms=5000", "challenge->4, no_gateway->4"},
                         {"receive from=2 stalled epoch=1", "stall_award->3"}});
}

TEST(StallAuction, EndsWhenTheReportsDo) {
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"peer id=3 no_gateway"},
                         {"peer id=4 no_gateway"},
                         {"receive from=2 stalled epoch=1"},
                         {"wait ms=500"},
                         {"peer id=3 shard_ids=1"},
                         {"wait ms=1000"}});
}

TEST(StallAuction, OwnerThatKeepsReportingIsToldOfItsReplacement) {
  expect_transcript("", {{"record epoch=2 owner=3"},
                         {"receive from=2 stalled epoch=1", "replaced->2, replaced->2 relayed"},
                         {"receive from=4 stalled epoch=2"}});
}

TEST(StallAuction, BundleMovesThreeTimesInTenSeconds) {
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"receive from=2 stalled epoch=1", "stall_award->3"},
                         {"record epoch=2 owner=3"},
                         {"receive from=3 stalled epoch=2", "stall_award->2"},
                         {"record epoch=3 owner=2"},
                         {"receive from=2 stalled epoch=3", "stall_award->3"},
                         {"record epoch=4 owner=3"},
                         {"wait ms=9999"},
                         {"receive from=3 stalled epoch=4"},
                         {"wait ms=1"},
                         {"receive from=3 stalled epoch=4", "stall_award->2"}});
}

TEST(StallAuction, CoordinatorNeedsNoQuorumOfItsOwn) {
  expect_transcript("", {{"record epoch=1 owner=3"},
                         {"quorum lost"},
                         {"peer id=3 silent"},
                         {"stall epoch=1", "request->2, no_quorum->4"},
                         {"stall epoch=1 ms=750", "request->2, no_quorum->4"},
                         {"wait ms=60", "+50 stall_award->4"}});
}

TEST(RequestRouting, UnacknowledgedRequestGoesToTheSecondCoordinator) {
  expect_transcript("coordinators=2,3", {{"data", "request->2"},
                                         {"wait ms=100"},
                                         {"peer id=2 silent"},
                                         {"data", "request->2"},
                                         {"wait ms=200", "+50 request->2, +50 request->3"},
                                         {"data", "request->2, request->3"}});
}

TEST(RequestRouting, RequestForASilentOwnerAlsoTakesADetour) {
  expect_transcript("", {{"record epoch=1 owner=2"},
                         {"peer id=2 silent"},
                         {"data", "request->2"},
                         {"wait ms=50"},
                         {"data", "request->2, request->2 relayed"}});
}

}  // namespace
}  // namespace stackbond
