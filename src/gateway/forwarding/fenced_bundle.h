#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/io.h"
#include "base/prefetch.h"
#include "gateway/forwarding/change_log.h"
#include "gateway/forwarding/flood_limit.h"
#include "gateway/forwarding/record_backlog.h"
#include "wire/trunk.h"

namespace stackbond {

class BundleQueue;
struct GatewayTrunk;

// The figures of an account that bills use.
struct AccountUsage {
  AccountUsage() = default;
  explicit AccountUsage(const BundleAccount& account)
      : down_bytes(account.get_downstream_bytes()),
        up_bytes(account.get_upstream_bytes()),
        down_packets(account.get_downstream_counts().delivered),
        up_packets(account.get_upstream_counts().delivered) {}
  bool operator==(const AccountUsage&) const = default;

  uint64_t down_bytes = 0;
  uint64_t up_bytes = 0;
  uint64_t down_packets = 0;
  uint64_t up_packets = 0;
};

// A term whose owner may still report downstream bytes.
struct EndedTerm {
  Epoch epoch{};
  StreamId stream_id{};
  // The account's total at the start of the term, and with the owner's latest report.
  uint64_t start_bytes = 0;
  uint64_t reported_bytes = 0;
};

// What a gateway knows of one bundle. A downstream packet uses only the cache line that starts at `id`, and an upstream
// packet also the lines before and after it.
struct alignas(cache_line_size) FencedBundle {
  // Null unless the owner's records wait. It ends with the term.
  std::unique_ptr<RecordBacklog> backlog;
  // The account's position plus the unsettled upstream packets.
  std::optional<SequenceNumber> expected_sequence;
  SubscriberAddresses addresses;
  alignas(cache_line_size) BundleId id{};
  // The highest epoch seen in the ledger or in a claim. It never decreases.
  Epoch epoch{};
  ShardId shard_id{};
  uint8_t change_flags = 0;
  // The bundle has no owner and will get none until its site dials.
  bool is_released = false;
  // Its entries in the UpstreamWriter.
  uint32_t unsettled_count = 0;
  // The trunk of the current term, or null.
  GatewayTrunk* trunk = nullptr;
  // Null unless downstream packets wait or are held. The DownstreamSender owns it.
  BundleQueue* queue = nullptr;
  // The downstream packets that the shard's holders have read since its first_tenure began.
  uint64_t read_count = 0;
  BundleAccount account;
  // Its packets may pass a full trunk's queues from this time on.
  TimePoint priority_time = distant_past;
  // The shard's.
  ChangeLog<FencedBundle>* changes = nullptr;
  // The only incarnation that may claim `epoch`, or 0.
  Incarnation incarnation{};
  uint32_t min_claim_index = 0;
  // The argument of the latest Replicator::start_recovery() since the import.
  std::optional<Incarnation> recovered_tenure;
  // After a takeover: the downstream packets of the account that the failed holders had not read themselves, if known.
  std::optional<uint64_t> inherited_count;
  std::optional<EndedTerm> ended_term;
  // What the ledger's checkpoint has.
  AccountUsage saved_usage;
  // The attachment of the latest accepted claim, until the epoch rises.
  trunk::Token trunk_token{};
  // Separated by spaces.
  std::string routed_prefixes;
  // In a replica: the packets in the holder's queue.
  uint64_t replica_held_count = 0;
  uint64_t sequence_error_count = 0;
  FloodLimit flood_limit;
  uint32_t packet_rate_limit = CorePort::max_bundle_packet_rate;
  // The site's skipped sequence numbers take until then at the highest packet rate.
  TimePoint skip_end_time = distant_past;
  // When the account last got its downstream bytes from the owner.
  TimePoint checkpoint_time = distant_past;
  // Of the latest upstream packet with a wrong source address.
  IpAddress rejected_source;
  TimePoint rejection_time = distant_past;

  void mark_changed() {
    if (!ChangeLog<FencedBundle>::is_marked(*this)) [[unlikely]]
      changes->mark_changed(*this);
  }
  // For a change that the owner has no copy of.
  void mark_urgent() { changes->mark_urgent(*this); }

  void record_event(GatewayEvent event, uint64_t count = 1) {
    account.record_event(event, count);
    mark_urgent();
  }

  // `total_bytes` is the downstream total that the owner of `ended_term` has reached. Returns whether it has risen.
  bool record_final_bytes(uint64_t total_bytes) {
    if (total_bytes <= ended_term->reported_bytes) return false;
    account.record_earlier_bytes(total_bytes - std::exchange(ended_term->reported_bytes, total_bytes));
    mark_urgent();
    return true;
  }
};

}  // namespace stackbond
