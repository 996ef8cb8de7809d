#pragma once

// The records between a gateway thread and a server's control thread, in the encoding of a trunk. The gateway connects.
// The server is a *witness* of the thread's shards: it votes on the holder's lease, and passes the gateways' counts
// on to the holder.

#include "wire/trunk.h"

namespace stackbond::witness {

inline constexpr Duration heartbeat_interval = 2 * timing::heartbeat_interval;

// A shard whose record names the sender, which asks for a lease.
struct HeldShard {
  ShardId shard_id{};
  Incarnation tenure{};
  // Until then, every packet from the core is counted or within a listed outage. 0 means unknown.
  uint64_t accounted_unix_ms = 0;
  STACKBOND_FIELDS(shard_id, tenure, accounted_unix_ms);
};

struct Heartbeat {
  // The sender's clock in microseconds.
  uint64_t send_time = 0;
  // A random number that the thread draws at its start.
  Incarnation sender{};
  std::vector<HeldShard> shards;
  // The thread has no trunk or no path to the core.
  bool is_unusable = false;
  // They tell which shards the sender could hold.
  uint32_t thread_index = 0;
  uint32_t thread_count = 1;
  // `send_time` on the sender's wall clock, or 0. The hosts' wall clocks may differ.
  AppendedField<uint64_t> send_unix_ms;
  STACKBOND_FIELDS(send_time, sender, shards, is_unusable, thread_index, thread_count, send_unix_ms);
};

// The two ages are in microseconds.
struct Vote {
  ShardId shard_id{};
  // The latest that the witness knows from the ledger or a TenureNotice. It grants no lease to any other.
  Incarnation tenure{};
  // Of its latest grant to that tenure, and to any earlier one.
  uint64_t grant_age = 0;
  uint64_t earlier_grant_age = 0;
  // The latest that any holder has reported, on the wall clock of the gateway that gets this vote.
  uint64_t accounted_unix_ms = 0;
  STACKBOND_FIELDS(shard_id, tenure, grant_age, earlier_grant_age, accounted_unix_ms);
};

// A tenure that the gateway has read in the ledger, for a witness that cannot reach it.
struct TenureNotice {
  ShardId shard_id{};
  Incarnation tenure{};
  // See Store::get_cluster_id().
  uint64_t cluster_id = 0;
  // Of the shard's record.
  uint64_t revision = 0;
  STACKBOND_FIELDS(shard_id, tenure, cluster_id, revision);
};

struct Answer {
  // That of the answered Heartbeat.
  uint64_t send_time = 0;
  // For the shards of that Heartbeat whose record the witness has read, and for the sender's other ones whose holder
  // has been silent for timing::silence_timeout.
  std::vector<Vote> votes;
  // The witness has refused a lease, and asks for a TenureNotice.
  bool needs_tenure_notice = false;
  STACKBOND_FIELDS(send_time, votes, needs_tenure_notice);
};

// A witness keeps a source's counts for this long after it has passed them on, in case that holder fails too.
inline constexpr Duration count_retention_time = std::chrono::minutes(5);

struct AccountCopy {
  BundleId bundle_id{};
  // An encoded Account.
  Bytes account;
  STACKBOND_FIELDS(bundle_id, account);
};

// From a gateway thread to a witness, and from there to the shard's holder.
struct Counts {
  ShardId shard_id{};
  // That thread's Heartbeat::sender.
  Incarnation source{};
  // The source's copy of an account includes those that it has sent with a lower number.
  uint64_t number = 0;
  std::vector<AccountCopy> accounts;
  STACKBOND_FIELDS(shard_id, source, number, accounts);
};

using Records = RecordList<Heartbeat, Answer, Counts, TenureNotice>;

// Sends accounts in Counts records that are far below max_stream_message_size. `Stream` has send_message(ByteView).
template <typename Stream>
class CountWriter {
 public:
  CountWriter(ShardId shard_id, Incarnation source, uint64_t number, Stream& stream)
      : record_{shard_id, source, number}, stream_(stream) {}

  void add_account(BundleId bundle_id, Bytes account) {
    constexpr size_t max_size = size_t{32} << 10;
    size_ += sizeof(AccountCopy) + account.size();
    record_.accounts.push_back({bundle_id, std::move(account)});
    if (size_ >= max_size) flush();
  }
  void flush() {
    if (std::exchange(size_, 0) > 0) stream_.send_message(Records::encode_message(record_));
    record_.accounts.clear();
  }

 private:
  Counts record_;
  Stream& stream_;
  size_t size_ = 0;
};

}  // namespace stackbond::witness
