#include <gtest/gtest.h>

#include <random>

#include "accounting/site_limiter.h"
#include "base/random.h"
#include "ledger/account_record.h"

namespace stackbond {
namespace {

constexpr Generation first_generation{1};
constexpr SessionId site_session{5};
constexpr RowKey first_holder{1, Incarnation{1}};
constexpr RowKey second_holder{2, Incarnation{2}};
constexpr uint64_t huge_count = uint64_t{1} << 62;

TermRow make_term(uint32_t epoch, const HolderCounts& holder = {}, const OwnerCounts& owner = {}) {
  return {{Epoch{epoch}, 0}, site_session, holder, owner};
}

Account make_account(std::vector<TermRow> terms, std::vector<GatewayRow> gateways = {}) {
  return Account({.key = first_generation, .terms = std::move(terms), .gateways = std::move(gateways)});
}

uint64_t count_explained_packets(const Account& account) {
  const AccountTotals totals = account.compute_totals();
  return totals.down.count_packets() + totals.pending_count;
}

uint64_t count_unconfirmed_packets(const Account& account) {
  return account.compute_totals().down.undelivered[LossReason::unconfirmed];
}

TEST(AccountTest, CountsNoPacketTwiceAfterTheLossOfHolderAndOwner) {
  const Account account =
      make_account({make_term(1, {.handed_count = 100, .writer = first_holder}),
                    make_term(2, {}, {.report = SiteReport{.delivered_count = 90, .settled_before_term = 90}})},
                   {{.key = first_holder, .entered_count = 105, .handed_count = 100}});
  EXPECT_EQ(count_explained_packets(account), 105);
  EXPECT_EQ(count_unconfirmed_packets(account), 15);
}

TEST(AccountTest, QueuedPacketsOfAFailedHolderMayHaveReachedTheOwnerOrTheSite) {
  const GatewayRow row{.key = first_holder, .entered_count = 105, .handed_count = 100};
  const HolderCounts holder{.handed_count = 100, .writer = first_holder};
  const Account with_owner = make_account({make_term(1, holder, {.received_count = 103, .is_final = true})}, {row});
  EXPECT_EQ(count_explained_packets(with_owner), 105);
  EXPECT_EQ(count_unconfirmed_packets(with_owner), 2);
  const SiteReport report{.delivered_count = 104, .settled_before_term = 104};
  EXPECT_EQ(
      count_unconfirmed_packets(make_account({make_term(1, holder), make_term(2, {}, {.report = report})}, {row})), 1);
}

TEST(AccountTest, PacketsThatAnOwnerReturnedToAFailedHolderAreUnconfirmed) {
  const Account account = make_account({make_term(1, {.handed_count = 10, .writer = first_holder},
                                                  {.received_count = 10, .returned_count = 4, .is_final = true})},
                                       {{.key = first_holder, .entered_count = 10, .handed_count = 10}});
  EXPECT_EQ(count_unconfirmed_packets(account), 4);
  EXPECT_EQ(count_explained_packets(account), 10);
}

// The first holder has passed 7 packets of which no copy has a receipt. The second has handed out 50 that no copy has.
TEST(AccountTest, LastDeliveriesOfAFailedHolderExplainOnlyPacketsThatItCanHaveReceived) {
  for (const uint64_t failover_count : {0, 1}) {
    const Account account =
        make_account({make_term(2, {.writer = second_holder}, {.received_count = 50, .is_final = true})},
                     {{.key = first_holder, .entered_count = 7, .passed_count = 7},
                      {.key = second_holder, .failover_count = failover_count}});
    EXPECT_EQ(count_unconfirmed_packets(account), failover_count > 0 ? 7 : 0);
  }
}

TEST(AccountTest, LastDeliveriesOfAFailedHolderExplainNoExpiredPacket) {
  Account account =
      make_account({}, {{.key = first_holder, .entered_count = 7, .passed_count = 7}, {.key = second_holder}});
  account.expire_passed_packets(first_generation, {second_holder.process});
  account.merge_account(
      make_account({make_term(2, {.writer = second_holder}, {.received_count = 50, .is_final = true})},
                   {{.key = first_holder, .entered_count = 9, .passed_count = 9}}));
  EXPECT_EQ(count_unconfirmed_packets(account), 7);
}

TEST(AccountTest, KernelCountsWhatAFailedProcessHasNotReported) {
  const RowKey later_key{2, first_holder.process};
  Account account = make_account({}, {{.key = first_holder, .read_total = 0, .arrived_total = 30}});
  account.merge_account(
      make_account({make_term(1, {.handed_count = 20, .writer = later_key}, {.received_count = 24, .is_final = true})},
                   {{.key = first_holder, .entered_count = 5, .handed_count = 5, .read_total = 5},
                    {.key = later_key, .entered_count = 15, .handed_count = 15, .read_total = 20}}));
  EXPECT_EQ(count_unconfirmed_packets(account), 6);
  EXPECT_EQ(count_explained_packets(account), 30);
}

TEST(AccountTest, ReturnedPacketsThatNoCopyOfTheHolderHasCountOnce) {
  for (const uint64_t regained_count : {0, 2}) {
    const OwnerCounts owner{
        .received_count = 2 + regained_count, .returned_count = 2, .is_final = true, .regained_count = regained_count};
    EXPECT_EQ(
        count_explained_packets(make_account({make_term(1, {.writer = first_holder}, owner)}, {{.key = first_holder}})),
        2);
  }
}

TEST(AccountTest, QueuedPacketsPassToTheRowOfTheNextTenure) {
  Account account;
  account.get_gateway_row(first_generation, first_holder).entered_count = 5;
  const GatewayRow& row = account.get_gateway_row(first_generation, {2, first_holder.process});
  EXPECT_EQ(row.key.tenure_index, 2);
  EXPECT_EQ(row.get_queued_count(), 5);
  EXPECT_EQ(count_unconfirmed_packets(account), 5);
}

TEST(AccountTest, PassedPacketsArePendingWhileTheirSenderIsActive) {
  Account account = make_account({}, {{.key = first_holder, .entered_count = 3, .passed_count = 3}});
  account.count_received_packet(first_generation, {first_holder, second_holder.process});
  const AccountTotals totals = account.compute_totals({second_holder.process, [](Incarnation) { return true; }});
  EXPECT_EQ(totals.queued_count, 2);
  EXPECT_EQ(totals.down.count_packets(), 0);
  EXPECT_EQ(count_unconfirmed_packets(account), 2);
}

TEST(AccountTest, DeliveriesOfAFailedTermHideNoPacketThatALaterOwnerNeverSent) {
  const Account account =
      make_account({make_term(1, {.handed_count = 42, .writer = first_holder}),
                    make_term(2, {.handed_count = 5, .is_final = true}, {.received_count = 5, .is_final = true}),
                    make_term(3, {}, {.report = SiteReport{.delivered_count = 45, .settled_before_term = 45}})});
  EXPECT_EQ(count_explained_packets(account), 50);
}

TEST(AccountTest, EndedSessionLeavesOnlyItsSentPacketsUnconfirmed) {
  TermRow next_term = make_term(2);
  next_term.session_id = SessionId{6};
  const Account account = make_account(
      {make_term(1, {.handed_count = 10, .is_final = true}, {.received_count = 9, .is_final = true, .sent_count = 3}),
       next_term});
  EXPECT_EQ(count_unconfirmed_packets(account), 3);
  EXPECT_EQ(account.compute_totals().down.undelivered[LossReason::owner_failure], 7);
}

TEST(AccountTest, SiteTotalsBillWhatOwnerAndHolderHaveLost) {
  Account account =
      make_account({make_term(1, {.up_delivered_count = 2, .up_delivered_bytes = 20}, {.sent_bytes = 100}),
                    make_term(2, {.position = 5}, {.sent_bytes = 7, .earlier_totals = {150, 4, 40}})});
  EXPECT_EQ(account.compute_totals().get_usage(), (AccountUsage{157, 40, 0, 4}));
  EXPECT_EQ(account.compute_totals().up.undelivered[LossReason::unconfirmed], 1);
  account.merge_term(first_generation,
                     make_term(1, {.up_delivered_count = 5, .up_delivered_bytes = 50}, {.sent_bytes = 160}));
  EXPECT_EQ(account.compute_totals().get_usage(), (AccountUsage{167, 50, 0, 5}));
}

TEST(AccountTest, RowsStayBoundedUnderEndlessFailovers) {
  Account account;
  for (uint32_t index = 1; index <= 1000; ++index) {
    const RowKey holder{index, Incarnation{index}};
    TermRow term = make_term(index, {.handed_count = 1, .writer = holder}, {.sent_bytes = 10});
    term.session_id = SessionId{index / 3};
    account.merge_term(first_generation, term);
    account.get_gateway_row(first_generation, holder) = {.key = holder, .entered_count = 2, .handed_count = 1};
    account.limit_rows(first_generation, holder.process);
    ASSERT_LT(account.encode_bytes().size(), 800);
  }
  EXPECT_EQ(account.compute_totals().down.delivered_bytes, 10'000);
  EXPECT_EQ(count_explained_packets(account), 2000);
}

// A record has a 16-bit length for an account.
TEST(AccountTest, RestoreAddsUnder200Bytes) {
  constexpr uint32_t restore_count = 200;
  constexpr uint32_t failover_count = 30;
  Account account;
  for (uint32_t index = 0; index < restore_count * failover_count; ++index) {
    const Generation generation{mix_bits(index / failover_count)};
    const RowKey holder{index % failover_count + 1, Incarnation{mix_bits(index + 1)}};
    account.merge_term(generation, make_term(index + 1, {.handed_count = 1, .writer = holder}, {.sent_bytes = 10}));
    account.get_gateway_row(generation, holder) = {.key = holder, .entered_count = 2, .handed_count = 1};
    account.limit_rows(generation, holder.process);
  }
  EXPECT_LT(account.encode_bytes().size(), 200 * restore_count);
  EXPECT_EQ(account.compute_totals().down.delivered_bytes, 10 * restore_count * failover_count);
  EXPECT_EQ(count_explained_packets(account), 2 * restore_count * failover_count);
}

TEST(AccountTest, LimitOfTheRowsKeepsWhatAFailedHolderHasHandedOut) {
  Account account = make_account({make_term(1, {.writer = first_holder}, {.received_count = 15, .is_final = true})},
                                 {{.key = first_holder, .entered_count = 24}});
  for (uint32_t epoch = 2; epoch < 30; ++epoch) {
    account.merge_term(first_generation, make_term(epoch, {.is_final = true, .writer = second_holder}));
    account.limit_rows(first_generation, second_holder.process);
    ASSERT_EQ(count_explained_packets(account), 24);
  }
}

// The paused holder had handed out 5 more packets, of which the site got 2, and has dropped 8 since.
TEST(AccountTest, LateRowOfAReplacedHolderCountsAfterItsTermWasFolded) {
  Account account = make_account({make_term(1, {.handed_count = 50, .writer = first_holder})},
                                 {{.key = first_holder, .entered_count = 50, .handed_count = 50}});
  for (uint32_t epoch = 2; epoch < 30; ++epoch) {
    account.merge_term(first_generation,
                       make_term(epoch, {.is_final = true, .writer = second_holder},
                                 {.report = SiteReport{.delivered_count = 52, .settled_before_term = 52}}));
    account.limit_rows(first_generation, second_holder.process);
    ASSERT_EQ(count_explained_packets(account), 52);
  }
  account.merge_account(
      make_account({make_term(1, {.handed_count = 55, .is_final = true, .writer = first_holder})},
                   {{.key = first_holder, .entered_count = 63, .handed_count = 55, .queue_dropped_count = 8}}));
  EXPECT_EQ(count_explained_packets(account), 63);
  EXPECT_EQ(count_unconfirmed_packets(account), 3);
  EXPECT_EQ(account.compute_totals({.process = first_holder.process}), account.compute_totals());
}

TEST(AccountTest, DecodesAnyInputWithoutFailing) {
  std::mt19937_64 random(1);
  const Bytes valid_bytes =
      make_account({make_term(1, {.handed_count = 300}, {.report = SiteReport{1, 2}}), make_term(2)},
                   {{.key = first_holder, .entered_count = 9}})
          .encode_bytes();
  size_t rejected_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    Bytes bytes = valid_bytes;
    bytes[random() % bytes.size()] = static_cast<uint8_t>(random());
    const std::optional<Account> account = Account::decode_bytes(bytes);
    rejected_count += account ? 0 : 1;
    if (!account) continue;
    EXPECT_EQ(Account::decode_bytes(account->encode_bytes()).value().compute_totals(), account->compute_totals());
  }
  EXPECT_GT(rejected_count, 0);
}

// An account of release 0.3.0 in its second session, with 6 pending packets.
ledger::Account make_stored_totals() {
  ledger::Account record;
  record.set_bundle_id(1);
  record.set_session_id(to_underlying(site_session));
  record.set_position(12);
  record.mutable_closed_up()->set_delivered(30);
  record.mutable_closed_up()->set_delivered_bytes(3000);
  record.mutable_closed_up()->add_undelivered(2);
  record.mutable_closed_down()->set_delivered(40);
  record.mutable_closed_down()->set_delivered_bytes(4000);
  for (const uint64_t count : {1, 2, 3, 4}) record.add_gateway_counts(count);
  record.set_handed_count(20);
  record.set_dropped_count(1);
  record.set_sent_bytes(500);
  record.set_owner_failure_count(2);
  record.set_site_delivered_count(10);
  record.set_site_passed_count(1);
  record.set_site_queue_dropped_count(8);
  return record;
}

TEST(StoredAccountTest, KeepsEveryFigureOfAnEarlierRelease) {
  AccountTotals expected{.up = {30, 3000, 8}, .down = {50, 4500, 3}, .pending_count = 6, .failover_count = 4};
  expected.up.undelivered[LossReason::passed] = 2;
  expected.down.undelivered.values = {1, 0, 2, 1, 0, 3};
  EXPECT_EQ(read_account(make_stored_totals()).compute_totals(), expected);
}

TEST(StoredAccountTest, SessionOfAnEarlierReleaseContinues) {
  Account account = read_account(make_stored_totals());
  const SiteReport report{
      .delivered_count = 19, .passed_count = 1, .settled_before_term = 17, .queue_dropped_count = 8};
  account.merge_term(
      first_generation,
      make_term(9, {.handed_count = 3, .up_delivered_count = 1, .up_delivered_bytes = 100, .position = 13},
                {.sent_bytes = 300, .report = report, .earlier_totals = {1600, 10, 1000}}));
  const AccountTotals totals = account.compute_totals();
  EXPECT_EQ(totals.get_usage(), (AccountUsage{4800, 3100, 59, 31}));
  EXPECT_EQ(totals.pending_count, 0);
  EXPECT_EQ(totals.down.undelivered[LossReason::unconfirmed], 3);
  EXPECT_EQ(totals.up.undelivered.get_total(), 2);
}

// The site's session has continued through a restore of an old backup.
TEST(StoredAccountTest, SecondRestoreAddsTheUsageOfBothGenerations) {
  const auto make_backup = [](uint64_t count) {
    return make_account(
        {make_term(1, {.handed_count = count}, {.sent_bytes = 10 * count, .report = SiteReport{count}})});
  };
  Account running = make_backup(100);
  running.merge_term(
      Generation{2},
      make_term(1001, {.handed_count = 600},
                {.sent_bytes = 6000, .report = SiteReport{.delivered_count = 1100, .settled_before_term = 500}}));
  running.merge_term(Generation{2}, make_term(1002));
  running.fold_rows(Generation{2}, 0, {Epoch{1002}, 0}, {});
  ledger::AccountChunk chunk;
  for (const Account& copy : {make_backup(500), running}) merge_account(make_account_record(BundleId{1}, copy), chunk);
  ASSERT_EQ(chunk.accounts_size(), 1);
  EXPECT_EQ(read_account(chunk.accounts(0)).compute_totals().get_usage(), (AccountUsage{11'000, 0, 1100, 0}));
}

TEST(SiteLimiterTest, SiteExplainsNoMorePacketsThanItWasSent) {
  SiteLimiter limiter(make_account({make_term(1)}), first_generation);
  const SiteReport report = limiter.limit_report({0, huge_count, huge_count, huge_count, huge_count}, 1);
  EXPECT_EQ(report.count_settled_packets(), 1);
  EXPECT_LT(report.queue_dropped_count, uint64_t{1} << 32);
  EXPECT_EQ(limiter.limit_totals({huge_count, huge_count, huge_count}), SiteTotals());
}

// The first owner is cut off, and the next ones' terms end before a report.
TEST(SiteLimiterTest, SiteTotalsBillAFailedTermThatWasFolded) {
  Account account = make_account({make_term(1, {}, {.sent_bytes = 1000, .report = SiteReport()})});
  for (uint32_t epoch = 2; epoch <= 30; ++epoch) {
    account.merge_term(first_generation, make_term(epoch, {.is_final = true}, {.is_final = true}));
    account.limit_rows(first_generation, {});
  }
  EXPECT_EQ(SiteLimiter(account, first_generation).limit_totals({.delivered_bytes = 5000}).delivered_bytes, 5000);
  account.merge_term(first_generation, make_term(30, {}, {.report = SiteReport()}));
  EXPECT_EQ(SiteLimiter(account, first_generation).limit_totals({.delivered_bytes = 5000}).delivered_bytes, 0);
}

TEST(SiteLimiterTest, ReportAfterATakeoverIsBounded) {
  SiteLimiter limiter(make_account({make_term(1, {.handed_count = 1}), make_term(2, {.follows_takeover = true})}),
                      first_generation);
  const SiteReport report = limiter.limit_report({.passed_count = huge_count, .settled_before_term = huge_count}, 0);
  EXPECT_EQ(report.passed_count, max_uncopied_packet_count + 1);
  EXPECT_EQ(limiter.limit_totals({100, 2, 30}), (SiteTotals{100, 2, 30}));
  EXPECT_LT(limiter.limit_totals({huge_count}).delivered_bytes, uint64_t{1} << 33);
}

// The second owner has reported nothing. Each case has the site's start of that term, and the packets that were lost.
TEST(SiteLimiterTest, TermStartsTellWhichFailedTermHasDeliveredThePackets) {
  const auto make_starts = [](uint64_t count) { return TermStarts{{{Epoch{1}, 0}}, {{Epoch{2}, 0}, 0, count}}; };
  const std::array<std::pair<TermStarts, uint64_t>, 5> cases{{
      {make_starts(10), 2},
      {make_starts(13), 5},
      {make_starts(0), 2},
      {make_starts(huge_count), 6},
      {TermStarts{{{Epoch{1}, 0}}}, 6},
  }};
  for (const auto& [starts, lost_count] : cases) {
    Account account = make_account(
        {make_term(1, {.handed_count = 10, .writer = first_holder}, {.report = SiteReport{.delivered_count = 10}}),
         make_term(2, {.handed_count = 6, .is_final = true, .follows_takeover = true}), make_term(3)});
    SiteLimiter limiter(account, first_generation);
    limiter.limit_report({.delivered_count = 14, .settled_before_term = 14}, 0);
    for (const TermRow& row : limiter.take_missing_reports(starts)) account.merge_term(first_generation, row);
    EXPECT_EQ(count_explained_packets(account), 14 + lost_count);
    EXPECT_FALSE(limiter.has_missing_reports());
  }
}

TEST(SiteLimiterTest, RandomReportsLowerNoCounterAndInventNoPacket) {
  std::mt19937_64 random(7);
  const auto draw_count = [&] { return random() >> (random() % 64); };
  Account account;
  uint64_t handed_count = 0;
  for (uint32_t epoch = 1; epoch <= 200; ++epoch) {
    TermRow term = make_term(epoch, {.is_final = true});
    account.merge_term(first_generation, term);
    account.limit_rows(first_generation, {});
    SiteLimiter limiter(account, first_generation);
    for (uint64_t step = random() % 10; step > 0; --step) {
      const PacketCounts before = account.compute_totals().down;
      const uint64_t count = random() % 4;
      handed_count += count;
      term.holder.handed_count += count;
      term.owner.report =
          limiter.limit_report({draw_count(), draw_count(), draw_count(), draw_count()}, term.holder.handed_count);
      account.merge_term(first_generation, term);
      const PacketCounts after = account.compute_totals().down;
      ASSERT_GE(after.delivered, before.delivered);
      for (size_t index = 0; index < enumerator_count<LossReason>; ++index)
        ASSERT_GE(after.undelivered.values[index], before.undelivered.values[index]);
      ASSERT_EQ(count_explained_packets(account), handed_count);
    }
  }
}

}  // namespace
}  // namespace stackbond
