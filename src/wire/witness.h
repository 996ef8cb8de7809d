#pragma once

// The records between a gateway thread and a server's control thread, in the encoding of a trunk. The gateway connects.
// The server is a *witness* of every shard: it votes on the holder's lease, and keeps packet counts that would
// otherwise end with a gateway.

#include "wire/trunk.h"

namespace stackbond::witness {

inline constexpr Duration heartbeat_interval = 2 * timing::heartbeat_interval;

// A shard whose record names the sender, which asks for a lease.
struct HeldShard {
  ShardId shard_id{};
  Incarnation tenure{};
  // See ledger::ShardRecord. It is 0 until the sender serves the shard.
  Incarnation first_tenure{};
  // Until then, every packet from the core is counted or within a listed outage. 0 means unknown.
  uint64_t accounted_unix_ms = 0;
  STACKBOND_FIELDS(shard_id, tenure, first_tenure, accounted_unix_ms);
};

struct Heartbeat {
  // The sender's clock in microseconds.
  uint64_t send_time = 0;
  // A random number that the thread draws at its start.
  Incarnation sender{};
  // False if other witnesses keep the sender's `unreported` counts.
  bool is_count_keeper = false;
  std::vector<HeldShard> shards;
  STACKBOND_FIELDS(send_time, sender, is_count_keeper, shards);
};

// The two ages are in microseconds.
struct Vote {
  ShardId shard_id{};
  // The latest that the witness knows from the ledger or a TenureNotice. It grants no lease to any other.
  Incarnation tenure{};
  // Of its latest grant to that tenure, and to any earlier one.
  uint64_t grant_age = 0;
  uint64_t earlier_grant_age = 0;
  // The latest that any holder has reported.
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
  // For the shards of that Heartbeat whose record the witness has read, and for those whose holder has been silent for
  // timing::silence_timeout.
  std::vector<Vote> votes;
  // The witness has refused a lease, and asks for a TenureNotice.
  bool needs_tenure_notice = false;
  STACKBOND_FIELDS(send_time, votes, needs_tenure_notice);
};

struct BundleCount {
  BundleId bundle_id{};
  uint64_t packet_count = 0;
  STACKBOND_FIELDS(bundle_id, packet_count);
};

// total       One TotalKind of the bundle's account. The source is the holder's `first_tenure`.
// unreported  The downstream packets that have reached a thread and no account. The source is that `sender`.
STACKBOND_NAMED_ENUM(CountKind, total, unreported);

// The two highest bits of a total's `bundle_id`. Earlier releases keep an entry that has one of them, and ignore it as
// that of an unknown bundle.
enum class TotalKind : uint8_t {
  // All downstream packets in the bundle's account.
  downstream = 0,
  // Those that the source's holders have read themselves.
  read = 1,
  // Like `downstream`, from a replaced holder that started no term. No owner's copy has the packets that it has read.
  unclaimed = 2,
  // BundleAccount::encode_upstream_total().
  upstream = 3,
};
inline constexpr int total_kind_shift = 30;

constexpr BundleId make_total_key(BundleId bundle_id, TotalKind kind) {
  return BundleId{to_underlying(bundle_id) | uint32_t{to_underlying(kind)} << total_kind_shift};
}

constexpr std::pair<BundleId, TotalKind> parse_total_key(BundleId key) {
  return {BundleId{to_underlying(key) % (uint32_t{1} << total_kind_shift)},
          static_cast<TotalKind>(to_underlying(key) >> total_kind_shift)};
}

// From a gateway: keep these counts. From a witness to the shard's holder: their source has fallen silent.
struct Counts {
  ShardId shard_id{};
  CountKind kind{};
  Incarnation source{};
  // A higher version replaces the source's counts, and records with the same version merge by the maximum.
  uint64_t version = 0;
  std::vector<BundleCount> counts;
  STACKBOND_FIELDS(shard_id, kind, source, version, counts);
};

using Records = RecordList<Heartbeat, Answer, Counts, TenureNotice>;

// Keeps a message far below max_stream_message_size.
inline constexpr size_t max_counts_per_record = 4096;

// Sends at least one record. `counts` has pairs of a BundleId and a packet count, and `record.counts` is ignored.
template <typename Range, typename Stream>
void send_counts(Counts record, const Range& counts, Stream& stream) {
  auto position = counts.begin();
  do {
    record.counts.clear();
    for (; position != counts.end() && record.counts.size() < max_counts_per_record; ++position) {
      const auto& [bundle_id, packet_count] = *position;
      record.counts.push_back({bundle_id, packet_count});
    }
    stream.send_message(Records::encode_message(record));
  } while (position != counts.end());
}

}  // namespace stackbond::witness
