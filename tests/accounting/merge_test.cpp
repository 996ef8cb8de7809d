// Random histories of one bundle, with failures of owners and holders, new sessions and restores. A reference model
// counts each packet directly.

#include <gtest/gtest.h>

#include <random>

#include "accounting/account.h"

namespace stackbond {
namespace {

// The environment variable raises the number for a long run.
uint64_t get_history_count() {
  const char* const text = std::getenv("STACKBOND_SEED_COUNT");
  return text != nullptr ? std::stoull(text) : 1000;
}

Account merge_accounts(Account first, const Account& second) {
  first.merge_account(second);
  return first;
}

uint64_t count_downstream_packets(const AccountTotals& totals) {
  return totals.down.count_packets() + totals.pending_count + totals.queued_count;
}

void expect_at_most(const AccountUsage& usage, const AccountUsage& limit) {
  EXPECT_LE(usage.down_bytes, limit.down_bytes);
  EXPECT_LE(usage.up_bytes, limit.up_bytes);
  EXPECT_LE(usage.down_packets, limit.down_packets);
  EXPECT_LE(usage.up_packets, limit.up_packets);
}

class History {
 public:
  explicit History(uint64_t seed) : random_(seed) {
    start_term();
    for (int step = 0; step < 80; ++step) run_step();
    end_term(/*has_holder_failed=*/false);
    copies.push_back(complete);
  }

  uint64_t draw_number(uint64_t end) { return random_() % end; }
  const Account& draw_copy() { return copies[draw_number(copies.size())]; }

  // Folds any prefix of the rows of each generation.
  Account fold_copy(Account account) {
    for (uint64_t generation = 1; generation <= to_underlying(generation_); ++generation) {
      account.fold_rows(Generation{generation}, draw_number(holder_.tenure_index + 1),
                        {Epoch{static_cast<uint32_t>(draw_number(to_underlying(term_.key.epoch) + 2))}, 0}, {});
    }
    return account;
  }

  // Every row with its last values.
  Account complete;
  // What one process knew at some time.
  std::vector<Account> copies{Account()};
  AccountUsage usage;
  uint64_t read_count = 0;
  uint64_t settled_up_count = 0;

 private:
  void run_step() {
    const uint64_t action = draw_number(20);
    if (action < 6) return send_downstream_packet();
    if (action < 10) return send_upstream_packet();
    if (action < 11) return forward_packet();
    if (action < 14) return report_counts();
    if (action < 17) return store_copy();
    const bool has_holder_failed = draw_number(2) == 0;
    end_term(has_holder_failed);
    if (has_holder_failed) {
      holder_ = {holder_.tenure_index + 1, Incarnation{random_()}};
      if (draw_number(3) == 0) generation_ = Generation{to_underlying(generation_) + 1};
      holder_copy_ = draw_copy();
    }
    if (draw_number(4) == 0) {
      term_.session_id = SessionId{random_()};
      report_ = {};
      site_totals_ = {};
      position_ = 0;
    }
    start_term();
  }

  void start_term() {
    term_ = {.key = {Epoch{to_underlying(term_.key.epoch) + 1}, 0},
             .session_id = term_.session_id,
             .holder = {.position = position_, .writer = holder_}};
    report_.settled_before_term = report_.count_settled_packets();
    earlier_totals_ = site_totals_;
    write_rows();
  }

  void end_term(bool has_holder_failed) {
    report_counts();
    term_.holder.is_final = !has_holder_failed;
    term_.owner.is_final = draw_number(2) == 0;
    write_rows();
  }

  void send_downstream_packet() {
    ++read_count;
    ++get_holder_row().entered_count;
    hand_packet();
  }

  // From a gateway whose copy of the account has only its own row.
  void forward_packet() {
    ++read_count;
    const RowKey sender{holder_.tenure_index, Incarnation{1}};
    GatewayRow& row = complete.get_gateway_row(generation_, sender);
    ++row.entered_count;
    ++row.passed_count;
    copies.emplace_back(AccountSection{.key = generation_, .gateways = {row}});
    if (draw_number(4) == 0) return;
    complete.count_received_packet(generation_, {sender, holder_.process});
    holder_copy_.count_received_packet(generation_, {sender, holder_.process});
    ++get_holder_row().entered_count;
    hand_packet();
  }

  void hand_packet() {
    const uint64_t fate = draw_number(10);
    ++(fate == 0 ? get_holder_row().queue_dropped_count : get_holder_row().handed_count);
    term_.holder.handed_count += fate > 0 ? 1 : 0;
    term_.owner.received_count += fate > 1 ? 1 : 0;
    term_.owner.queue_dropped_count += fate == 2 ? 1 : 0;
    const uint64_t size = fate > 2 ? 1 + draw_number(1500) : 0;
    term_.owner.sent_count += fate > 2 ? 1 : 0;
    term_.owner.sent_bytes += size;
    usage.down_bytes += size;
    report_.passed_count += fate == 3 ? 1 : 0;
    if (fate > 4) {
      ++report_.delivered_count;
      ++usage.down_packets;
      site_totals_.delivered_bytes += size;
    }
    write_rows();
  }

  void send_upstream_packet() {
    ++settled_up_count;
    const SequenceRange range{position_, position_ + 1};
    term_.holder.position = ++position_;
    if (const uint64_t fate = draw_number(8); fate < 2) {
      term_.holder.count_undelivered(range, fate == 0 ? LossReason::passed : LossReason::unconfirmed, true);
    } else {
      const uint64_t size = 1 + draw_number(1500);
      for (uint64_t* count : {&term_.holder.up_delivered_count, &usage.up_packets, &site_totals_.acknowledged_count})
        ++*count;
      for (uint64_t* bytes : {&term_.holder.up_delivered_bytes, &usage.up_bytes, &site_totals_.acknowledged_bytes})
        *bytes += size;
    }
    write_rows();
  }

  void report_counts() {
    term_.owner.report = report_;
    term_.owner.earlier_totals = earlier_totals_;
    write_rows();
  }

  // The holder's copy, or the owner's, whose part of the holder's counts is as old as the term.
  void store_copy() {
    if (draw_number(2) == 0) return copies.push_back(holder_copy_);
    TermRow row = term_;
    row.holder.handed_count = 0;
    copies.emplace_back(AccountSection{.key = generation_, .terms = {row}, .gateways = {{.key = holder_}}});
  }

  GatewayRow& get_holder_row() { return holder_copy_.get_gateway_row(generation_, holder_); }

  void write_rows() {
    holder_copy_.merge_term(generation_, term_);
    complete.merge_account(Account({.key = generation_, .terms = {term_}, .gateways = {get_holder_row()}}));
  }

  std::mt19937_64 random_;
  Generation generation_{1};
  RowKey holder_{1, Incarnation{2}};
  Account holder_copy_;
  TermRow term_{.session_id = SessionId{1}};
  SiteReport report_;
  SiteTotals site_totals_;
  SiteTotals earlier_totals_;
  SequenceNumber position_ = 0;
};

template <typename Check>
void check_histories(const Check& check_history) {
  for (uint64_t seed = 1; seed <= get_history_count() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    History history(seed);
    check_history(history);
  }
}

TEST(AccountMergeTest, IsCommutativeAssociativeAndIdempotent) {
  check_histories([](History& history) {
    const auto draw_account = [&] {
      const Account account = merge_accounts(history.draw_copy(), history.draw_copy());
      return history.draw_number(2) == 0 ? account : history.fold_copy(account);
    };
    for (int round = 0; round < 5; ++round) {
      const std::array<Account, 3> accounts{draw_account(), draw_account(), draw_account()};
      const auto& [first, second, third] = accounts;
      Account merged = merge_accounts(first, second);
      EXPECT_EQ(merged, merge_accounts(second, first));
      EXPECT_EQ(merge_accounts(merged, third), merge_accounts(first, merge_accounts(second, third)));
      EXPECT_EQ(merge_accounts(first, first), first);
      EXPECT_FALSE(merged.merge_account(second));
      EXPECT_EQ(Account::decode_bytes(merged.encode_bytes()), merged);
    }
  });
}

TEST(AccountMergeTest, AllCopiesTogetherEqualTheReferenceModel) {
  check_histories([](History& history) {
    Account account;
    for (const Account& copy : history.copies) account.merge_account(copy);
    const AccountTotals totals = account.compute_totals();
    EXPECT_EQ(totals.get_usage(), history.usage);
    EXPECT_EQ(count_downstream_packets(totals), history.read_count);
    EXPECT_EQ(totals.up.count_packets(), history.settled_up_count);
  });
}

TEST(AccountMergeTest, NoCopyLowersTheUsageOrCountsAPacketTwice) {
  check_histories([](History& history) {
    Account account;
    for (int round = 0; round < 10; ++round) {
      const AccountUsage previous_usage = account.compute_totals().get_usage();
      account.merge_account(history.draw_copy());
      const AccountTotals totals = account.compute_totals();
      expect_at_most(previous_usage, totals.get_usage());
      expect_at_most(totals.get_usage(), history.usage);
      EXPECT_LE(count_downstream_packets(totals), history.read_count);
      EXPECT_LE(totals.up.count_packets(), history.settled_up_count);
    }
  });
}

TEST(AccountMergeTest, FoldChangesNoFigure) {
  check_histories([](History& history) {
    const Account account = merge_accounts(history.draw_copy(), history.draw_copy());
    EXPECT_EQ(history.fold_copy(history.fold_copy(account)).compute_totals(), account.compute_totals());
    EXPECT_EQ(history.fold_copy(history.complete).compute_totals(), history.complete.compute_totals());
  });
}

TEST(AccountMergeTest, CopiesOfFoldedRowsAreNotBilledAgain) {
  check_histories([](History& history) {
    Account account = history.fold_copy(history.draw_copy());
    account.merge_account(history.fold_copy(history.draw_copy()));
    account.merge_account(history.complete);
    expect_at_most(account.compute_totals().get_usage(), history.usage);
    account = history.fold_copy(history.complete);
    account.merge_account(history.draw_copy());
    EXPECT_EQ(account.compute_totals().get_usage(), history.usage);
  });
}

}  // namespace
}  // namespace stackbond
