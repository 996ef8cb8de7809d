#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/io.h"
#include "base/prefetch.h"
#include "gateway/counters/bundle_counters.h"
#include "gateway/forwarding/change_log.h"
#include "gateway/forwarding/flood_limit.h"
#include "gateway/forwarding/record_backlog.h"
#include "wire/trunk.h"

namespace stackbond {

class BundleQueue;
struct GatewayTrunk;

// What a gateway knows of one bundle. A downstream packet uses only the cache line that starts at `id`, and an upstream
// packet also the lines before and after it.
struct alignas(cache_line_size) FencedBundle {
  // Null unless the owner's records wait. It ends with the term.
  std::unique_ptr<RecordBacklog> backlog;
  // The position plus the unsettled upstream packets.
  std::optional<SequenceNumber> expected_sequence;
  SubscriberAddresses addresses;
  UpstreamPosition position;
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
  BundleCounters counters;
  // Its packets may pass a full trunk's queues from this time on.
  TimePoint priority_time = distant_past;
  // Its late packets from the core have used its FairShare until this time.
  TimePoint share_time = distant_past;
  // See trunk::CallNotice.
  TimePoint call_end_time = distant_past;
  // The shard's.
  ChangeLog<FencedBundle>* changes = nullptr;
  // The only incarnation that may claim `epoch`, or 0.
  Incarnation incarnation{};
  uint32_t min_claim_index = 0;
  // See EpochFence::inherit_addresses().
  bool has_inherited_addresses = false;
  // What the ledger's checkpoint has.
  AccountUsage saved_usage;
  // The highest values that a scan has reported of the counts that a late copy can lower.
  struct {
    uint64_t up_unconfirmed = 0;
    uint64_t down_unconfirmed = 0;
    uint64_t owner_failure = 0;
  } scanned_counts;
  // The attachment of the latest accepted claim, until the epoch rises.
  trunk::Token trunk_token{};
  // Separated by spaces.
  std::string routed_prefixes;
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

  void count_queue_drops(uint64_t count = 1) {
    counters.count_queue_drops(count);
    mark_urgent();
  }
  void count_ownerless_packet() {
    counters.count_ownerless_packet();
    mark_urgent();
  }
  // Returns whether the encoded Account has added anything.
  bool merge_account(ByteView bytes) {
    const std::optional<Account> copy = Account::decode_bytes(bytes);
    if (!copy || !counters.merge_account(*copy)) return false;
    changes->get_replica_queue().mark_urgent(*this);
    changes->mark_for_ledger(*this);
    return true;
  }
  // For a copy that the witnesses need too.
  void take_account(ByteView bytes) {
    if (!merge_account(bytes)) return;
    counters.mark_own_counts();
    mark_urgent();
  }
};

}  // namespace stackbond
