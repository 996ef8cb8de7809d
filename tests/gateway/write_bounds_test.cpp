#include "tests/gateway/forwarder_fixture.h"

namespace stackbond {
namespace {

// The replaced holder has confirmed the packets below 10, and the owner has sent it those below 20.
class WriteBoundsTest : public ForwarderTest {
 protected:
  static constexpr Incarnation replaced_tenure{7};
  static constexpr BundleId reported_bundle_id{1};
  static constexpr SessionId claimed_session_id{1};

  WriteBoundsTest() {
    owner_copy_.start_term(claimed_session_id, std::nullopt);
    Replicator& replicator = forwarder_.get_replicator(first_shard);
    replicator.import_bundle({.bundle_id = reported_bundle_id, .position = owner_copy_});
    replicator.start_recovery(/*is_exact=*/false);
    forwarder_.get_write_bounds(first_shard) = WriteBounds(replaced_tenure);
    owner_copy_.record_delivered(10);
    owner_copy_.record_unanswered(20);
    owned_[1] = {first_shard};
  }

  bool report_position(Incarnation tenure, SessionId reported_session_id, SequenceNumber position) {
    return forwarder_.apply_position_report(
        {first_shard, tenure, {{reported_bundle_id, reported_session_id, position}}, /*is_last=*/true});
  }

  // Returns the position of the new term.
  std::optional<SequenceNumber> claim_with_copy() {
    const TermRow term{
        {Epoch{1}, 0}, claimed_session_id, {.up_delivered_count = 10, .position = 10}, {.forwarded_position = 20}};
    send_record(trunk::Claim{reported_bundle_id,
                             {Epoch{1}, claim_count_++},
                             Incarnation{1},
                             claimed_session_id,
                             {get_address(1).to_ipv4()},
                             owner_copy_,
                             first_shard,
                             Account({.key = Generation{1}, .terms = {term}}).encode_bytes()});
    run_for(10ms);
    return owned_[1].accepted_position;
  }

  UpstreamPosition owner_copy_;
  uint32_t claim_count_ = 1;
};

TEST_F(WriteBoundsTest, TermStartsAtTheReportedPosition) {
  EXPECT_TRUE(report_position(replaced_tenure, claimed_session_id, 13));
  EXPECT_EQ(claim_with_copy(), 13);
  EXPECT_EQ(get_totals(1).up.delivered, 10);
  EXPECT_EQ(get_totals(1).up.undelivered.get_total(), 3);
}

TEST_F(WriteBoundsTest, IgnoresTheReportOfAnEarlierTenure) {
  EXPECT_FALSE(report_position(Incarnation{5}, claimed_session_id, 13));
  EXPECT_EQ(claim_with_copy(), 20);
}

TEST_F(WriteBoundsTest, IgnoresThePositionOfAnotherSession) {
  EXPECT_TRUE(report_position(replaced_tenure, SessionId{2}, 13));
  EXPECT_EQ(claim_with_copy(), 20);
}

// The site may have freed the skipped packets.
TEST_F(WriteBoundsTest, ReportAfterTheFirstTermChangesNoPosition) {
  EXPECT_EQ(claim_with_copy(), 20);
  EXPECT_TRUE(report_position(replaced_tenure, claimed_session_id, 13));
  EXPECT_EQ(claim_with_copy(), 20);
}

TEST_F(WriteBoundsTest, ClosedShardExpectsNoReport) {
  forwarder_.close_shard(first_shard);
  EXPECT_FALSE(report_position(replaced_tenure, claimed_session_id, 13));
}

}  // namespace
}  // namespace stackbond
