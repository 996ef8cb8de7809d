#pragma once

// The records of a trunk between a worker and a gateway thread. A SecureStream message is a series of records, each an
// 8-bit type followed by its fields. A message that starts with signal_type is one Signal. An empty message is a
// heartbeat. The gateway answers each one of the worker, which thereby measures the trunk's round trip.

#include <variant>

#include "base/timing.h"
#include "wire/codec.h"
#include "wire/secure_stream.h"
#include "wire/trunk_account.h"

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
//          From either side, it can be the header of a WriteBound.
// starved  Answers a heartbeat while the trunk is too slow to give each bundle's queue a turn.
STACKBOND_NAMED_ENUM(SignalKind, open, resume, suspend, detach, close, padding, progress, starved);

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

// For a term whose account has no position. No earlier holder has written an upstream packet from `bound` on.
// From the gateway: it precedes ClaimAccepted, and a lower bound may follow within `timeout_ms`.
// From the owner: it waits for that, and `bound` is the end of what the site retained at the start of the term.
struct WriteBound {
  BundleId bundle_id{};
  Epoch epoch{};
  std::optional<SequenceNumber> bound;
  uint32_t timeout_ms = 0;
  STACKBOND_FIELDS(bundle_id, epoch, bound, timeout_ms);
};

// Earlier releases ignore what follows a `progress` signal in its message.
inline Bytes encode_write_bound(const WriteBound& record) {
  Bytes message = encode_signal({SignalKind::progress});
  std::ranges::copy(encode_to_bytes(record), std::back_inserter(message));
  return message;
}

inline std::optional<WriteBound> parse_write_bound(ByteView message) {
  const std::optional<Signal> signal = parse_signal(message);
  if (!signal || signal->kind != SignalKind::progress) return std::nullopt;
  return decode_from_bytes<WriteBound>(message.subspan(1 + get_encoded_size(*signal)));
}

struct Claim {
  BundleId bundle_id{};
  Term term;
  Incarnation incarnation{};
  SessionId session_id{};
  SubscriberAddresses addresses;
  // The owner's copy from an earlier term of this epoch, or from the session before it. Only the successor of a failed
  // gateway uses it.
  std::optional<BundleAccount> account;
  ShardId shard_id{};
  STACKBOND_FIELDS(bundle_id, term, incarnation, session_id, addresses, account, shard_id);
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

struct Checkpoint {
  BundleId bundle_id{};
  Epoch epoch{};
  uint64_t queue_dropped_count = 0;
  std::optional<SiteReport> report;
  // The bytes of the downstream packets that have received a sequence number in this term.
  uint64_t sent_bytes = 0;
  STACKBOND_FIELDS(bundle_id, epoch, queue_dropped_count, report, sent_bytes);
};

// The gateway repeats it during the term if the previous owner reports more bytes. Earlier releases ignore a repeat.
struct ClaimAccepted {
  BundleId bundle_id{};
  Term term;
  BundleAccount account;
  STACKBOND_FIELDS(bundle_id, term, account);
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
  // The bundle's total.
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
  STACKBOND_FIELDS(handled_bytes);
};

// The type of a record is its index in the list for its direction.
template <typename... Records>
struct RecordList {
  template <typename Record>
  static constexpr uint8_t get_type() {
    constexpr std::array matches{std::is_same_v<Record, Records>...};
    static_assert((std::is_same_v<Record, Records> || ...), "Record does not travel in this direction");
    return static_cast<uint8_t>(std::ranges::find(matches, true) - matches.begin());
  }

  // Returns a message that consists of `record`.
  template <typename Record>
  static Bytes encode_message(const Record& record) {
    Bytes message = encode_to_bytes(record);
    message.insert(message.begin(), get_type<Record>());
    return message;
  }

  // Calls `handle_record` for each record of `message`. Returns false at the first malformed one.
  template <typename Handler>
  static bool parse_message(ByteView message, Handler&& handle_record) {
    ByteReader reader(message);
    while (reader.get_remaining_size() > 0) {
      const auto type = reader.read<uint8_t>();
      if (!((type == get_type<Records>() && parse_record<Records>(reader, handle_record)) || ...)) return false;
    }
    return true;
  }

 private:
  template <typename Record, typename Handler>
  static bool parse_record(ByteReader& reader, Handler& handle_record) {
    Record record;
    decode_value(reader, record);
    if (reader.is_valid()) handle_record(record);
    return reader.is_valid();
  }
};

using OwnerRecords = RecordList<Claim, UpstreamPacket, Skip, Checkpoint, Hold, DownstreamPacket, Credit>;
using GatewayRecords = RecordList<ClaimAccepted, Fenced, DownstreamPacket, Skip, Confirmation, Hold>;

// Collects records into messages. `Stream` has send_message(ByteView), like SecureStream.
template <typename Records>
class MessageWriter {
 public:
  template <typename Record, typename Stream>
  void append_record(const Record& record, Stream& stream) {
    const size_t record_size = 1 + get_encoded_size(record);
    if (size_ + record_size > max_message_size) flush(stream);
    if (size_ + record_size > buffer_.size()) buffer_.resize(size_ + record_size);
    ByteWriter writer(MutableByteView(buffer_).subspan(size_));
    writer.write(Records::template get_type<Record>());
    encode_value(writer, record);
    size_ += record_size;
  }

  [[nodiscard]] bool empty() const { return size_ == 0; }
  // Totals over the life of the writer.
  [[nodiscard]] uint64_t get_flushed_bytes() const { return flushed_bytes_; }
  [[nodiscard]] uint64_t get_appended_bytes() const { return flushed_bytes_ + size_; }

  template <typename Stream>
  void flush(Stream& stream) {
    flushed_bytes_ += size_;
    if (size_ > 0) stream.send_message(ByteView(buffer_).first(std::exchange(size_, 0)));
  }

 private:
  // Small enough to stay in the L2 cache between encryption and the copy to the kernel.
  static constexpr size_t max_message_size = size_t{60} << 10;

  Bytes buffer_;
  size_t size_ = 0;
  uint64_t flushed_bytes_ = 0;
};

}  // namespace stackbond::trunk
