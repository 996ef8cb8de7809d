#pragma once

// The records of a trunk between a worker and a gateway thread. A SecureStream message is a series of records
// (wire/record_list.h). A message that starts with signal_type is one Signal. An empty message is a
// heartbeat. The gateway answers each one of the worker, which thereby measures the trunk's round trip.

#include <variant>

#include "base/timing.h"
#include "wire/reasons.h"
#include "wire/record_list.h"
#include "wire/secure_stream.h"
#include "wire/upstream_position.h"

namespace stackbond::trunk {

// The worker sends its next heartbeat only after it has received one.
inline constexpr Duration silence_timeout = timing::progress_timeout;
inline constexpr Duration heartbeat_interval = silence_timeout / 4;
// The gateway always sends this many bytes of records beyond the latest Credit.
inline constexpr size_t min_window_size = size_t{64} << 10;

// Names an owner's attachment to a shard, also across a handover. The owner draws it at random.
enum class Token : uint64_t {};

// open     The owner attaches to the shard. The gateway repeats it once it accepts claims.
// resume   The same after `detach`. The gateway repeats it if the terms continue, or answers `open`.
// suspend  The gateway is about to hand over the shard. The owner repeats it, and then holds the shard's records.
// detach   The gateway's last word on the shard. The owner resumes at the shard's next holder.
// close    From either side: the attachment and its terms have ended.
// padding  The first message of the owner, which the gateway repeats. It fills a jumbo frame, so that no shard opens
//          over a path that drops large packets. With a token from the gateway, it asks the owner to send it again.
// progress From the gateway: the owner's records arrive, while its heartbeat waits behind them. With a shard and
//          the token of its attachment, it precedes the answer to a heartbeat while that shard's lease has expired.
// starved  Answers a heartbeat while the trunk is too slow to give each bundle's queue a turn.
// auxiliary From the owner, with a token: other gateways may lack such a trunk, so it does not count when they compare
//          their health. Without a token it counts again.
STACKBOND_NAMED_ENUM(SignalKind, open, resume, suspend, detach, close, padding, progress, starved, auxiliary);

struct Signal {
  SignalKind kind{};
  ShardId shard_id{};
  Token token{};
  STACKBOND_FIELDS(kind, shard_id, token);
};

inline constexpr uint8_t signal_type = 0xff;

inline Bytes encode_signal(const Signal& signal) {
  constexpr size_t padded_size = 10'000;
  Bytes message = encode_to_bytes(signal);
  message.insert(message.begin(), signal_type);
  if (signal.kind == SignalKind::padding) message.resize(padded_size);
  return message;
}

inline std::optional<Signal> parse_signal(ByteView message) {
  return !message.empty() && message[0] == signal_type ? decode_from_bytes<Signal>(message.subspan(1)) : std::nullopt;
}

// From either side, whenever its values change. It is a message of its own, which passes the records that wait at a
// gateway.
struct LoadReport {
  // The sender's FairShare for the packets that it receives on the trunk.
  uint32_t packet_rate = 0;
  // From the gateway: the cost of the packets that wait for the trunk's window.
  uint64_t queued_cost = 0;
  STACKBOND_FIELDS(packet_rate, queued_cost);

  friend bool operator==(const LoadReport&, const LoadReport&) = default;
};

// A report that only changes its values waits for this long after the previous one.
inline constexpr Duration load_report_interval = 20ms;
inline constexpr uint8_t load_report_type = 0xfe;

// The result is framed as a record.
inline Bytes encode_load_report(const LoadReport& report) {
  const auto header =
      static_cast<uint32_t>(size_t{load_report_type} << record_size_bit_count | get_encoded_size(report));
  Bytes message = encode_to_bytes(header);
  std::ranges::copy(encode_to_bytes(report), std::back_inserter(message));
  return message;
}

inline std::optional<LoadReport> parse_load_report(ByteView message) {
  if (message.size() < record_header_size || message[0] != load_report_type) return std::nullopt;
  return decode_from_bytes<LoadReport>(message.subspan(record_header_size));
}

// Sends one side's LoadReport on one trunk.
class LoadReporter {
 public:
  void update_report(const LoadReport& report, SecureStream& stream, TimePoint now) {
    const bool is_cut =
        report.packet_rate != 0 && (sent_.packet_rate == 0 || report.packet_rate < sent_.packet_rate / 2);
    if (report == sent_ || (now < send_time_ + load_report_interval && !is_cut)) return;
    send_time_ = now;
    stream.send_message(encode_load_report(sent_ = report));
  }

 private:
  LoadReport sent_;
  TimePoint send_time_ = distant_past;
};

// For a term without a position. No earlier holder has written an upstream packet from `bound` on.
// From the gateway: it precedes ClaimAccepted, and a lower bound may follow within `timeout_ms`.
// From the owner: it waits for that, and `bound` is the end of what the site retained at the start of the term.
struct WriteBound {
  BundleId bundle_id{};
  Epoch epoch{};
  std::optional<SequenceNumber> bound;
  uint32_t timeout_ms = 0;
  STACKBOND_FIELDS(bundle_id, epoch, bound, timeout_ms);
};

struct Claim {
  BundleId bundle_id{};
  Term term;
  Incarnation incarnation{};
  SessionId session_id{};
  SubscriberAddresses addresses;
  // The owner's copy from an earlier term of this epoch, or from the session before it. Only the successor of a failed
  // gateway uses it.
  std::optional<UpstreamPosition> position;
  ShardId shard_id{};
  // The owner's copy of the bundle's Account.
  Bytes account;
  // The revision of the owner's member record under which it has committed the epoch.
  ServerId owner_id{};
  uint64_t member_revision = 0;
  STACKBOND_FIELDS(bundle_id, term, incarnation, session_id, addresses, position, shard_id, account, owner_id,
                   member_revision);
};

// The copy of the Account of an owner that has lost the bundle, or has added to an earlier term. Any gateway thread of
// the shard takes it, in any role.
struct FinalAccount {
  ShardId shard_id{};
  BundleId bundle_id{};
  Bytes account;
  STACKBOND_FIELDS(shard_id, bundle_id, account);
};

struct UpstreamPacket {
  BundleId bundle_id{};
  Epoch epoch{};
  SequenceNumber sequence = 0;
  ByteView packet;
  STACKBOND_FIELDS(bundle_id, epoch, sequence, packet);
};

// From the owner: reassembly skipped `range`. From the gateway: `range` is settled and did not reach the core.
struct Skip {
  BundleId bundle_id{};
  Epoch epoch{};
  SequenceRange range;
  LossReason reason{};
  STACKBOND_FIELDS(bundle_id, epoch, range, reason);
};

// An owner sends a Checkpoint this often while its values change, and one without a report when sent_bytes changes.
inline constexpr Duration checkpoint_interval = 500ms;

// See OwnerCounts.
struct Checkpoint {
  BundleId bundle_id{};
  Epoch epoch{};
  uint64_t queue_dropped_count = 0;
  std::optional<SiteReport> report;
  uint64_t sent_bytes = 0;
  std::optional<SiteTotals> earlier_totals;
  uint32_t claim_index = 0;
  STACKBOND_FIELDS(bundle_id, epoch, queue_dropped_count, report, sent_bytes, earlier_totals, claim_index);
};

struct ClaimAccepted {
  BundleId bundle_id{};
  Term term;
  UpstreamPosition position;
  // The bundle's Account, with a row for `term` in `generation`.
  Bytes account;
  uint64_t generation = 0;
  STACKBOND_FIELDS(bundle_id, term, position, account, generation);
};

// The gateway accepts nothing more for `epoch` from this owner.
struct Fenced {
  BundleId bundle_id{};
  Epoch epoch{};
  STACKBOND_FIELDS(bundle_id, epoch);
};

// From the owner: it returns a packet that it has not sent to the site, during a Hold.
struct DownstreamPacket {
  BundleId bundle_id{};
  Epoch epoch{};
  ByteView packet;
  STACKBOND_FIELDS(bundle_id, epoch, packet);
};

// Every lower upstream packet has reached the core or was named in a Skip.
struct Confirmation {
  BundleId bundle_id{};
  Epoch epoch{};
  SequenceNumber next_sequence = 0;
  // The term's total.
  uint64_t delivered_bytes = 0;
  STACKBOND_FIELDS(bundle_id, epoch, next_sequence, delivered_bytes);
};

// From the owner: keep the bundle's downstream packets until the next claim, or stop keeping them. From the gateway:
// the answer to a Hold with `is_held`. The gateway has applied every earlier record, and no DownstreamPacket follows.
struct Hold {
  BundleId bundle_id{};
  Epoch epoch{};
  bool is_held = false;
  STACKBOND_FIELDS(bundle_id, epoch, is_held);
};

// The owner has handled this many bytes of the gateway's records since the start of the trunk.
struct Credit {
  uint64_t handled_bytes = 0;
  // The worker has had no idle time since its previous Credit.
  bool is_saturated = false;
  STACKBOND_FIELDS(handled_bytes, is_saturated);
};

// The bundle's upstream packets include a call, so they go first if the thread has a backlog. The owner repeats it
// while that lasts, and tells the bundle's ingress servers too.
struct CallNotice {
  BundleId bundle_id{};
  STACKBOND_FIELDS(bundle_id);
};

inline constexpr Duration call_notice_interval = 1s;
inline constexpr Duration call_notice_lifetime = 3 * call_notice_interval;

using OwnerRecords = RecordList<Claim, UpstreamPacket, Skip, Checkpoint, Hold, DownstreamPacket, Credit, WriteBound,
                                FinalAccount, CallNotice>;
using GatewayRecords = RecordList<ClaimAccepted, Fenced, DownstreamPacket, Skip, Confirmation, Hold, WriteBound>;

}  // namespace stackbond::trunk
