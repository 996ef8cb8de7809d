#pragma once

// The plaintext of a data datagram: one flags byte and a list of frames. docs/frames.md describes every field.

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "wire/site_report.h"

namespace stackbond {

inline constexpr size_t max_data_frame_count = 32;
inline constexpr size_t max_missing_range_count = 6;
inline constexpr size_t max_undelivered_range_count = 6;
inline constexpr size_t max_fragment_header_size = 8;
inline constexpr size_t binding_frame_size = 9;
inline constexpr size_t parity_header_size = 3;
inline constexpr size_t max_agent_version_size = 32;
inline constexpr size_t max_document_size = 6144;
// Fits a datagram of the smallest size.
inline constexpr size_t max_document_part_size = 480;
// The most datagram numbers that one receipt describes for one channel.
inline constexpr uint32_t max_receipt_span = 16383;
// A receiver rejects a datagram whose number is this far below the largest one of its channel.
inline constexpr size_t datagram_replay_window_size = 1024;

// The low 24 bits of a sequence number, payload identifier or datagram number.
enum class TruncatedNumber : uint32_t {};

constexpr TruncatedNumber truncate_number(uint64_t number) { return static_cast<TruncatedNumber>(number & 0xffffff); }

// Returns the non-negative number with the low bits `truncated` that is closest to `reference`.
constexpr uint64_t expand_number(TruncatedNumber truncated, uint64_t reference) {
  constexpr uint64_t modulus = 1 << 24;
  const uint64_t distance = (to_underlying(truncated) - reference) % modulus;
  const uint64_t above = reference + distance;
  return distance >= modulus / 2 && above >= modulus ? above - modulus : above;
}

// Bit i stands for channel i.
using ChannelMask = uint8_t;

constexpr ChannelMask get_channel_bit(size_t channel) { return static_cast<ChannelMask>(1U << channel); }

// How soon the peer must send a receipt for a datagram.
enum class ReceiptMode : uint8_t { none, lazy, relaxed, normal, immediate };

inline constexpr uint8_t max_batch_level = 3;

struct DatagramFlags {
  ReceiptMode receipt_mode = ReceiptMode::none;
  // Requests an answer on the same channel.
  bool is_probe = false;
  bool is_answer = false;
  // From an owner, and only after SettingsFrame::accepts_batch_level. See BatchTimer.
  uint8_t batch_level = 0;
};

struct FragmentFrame {
  // The type byte is base_type plus these three bits.
  static constexpr uint8_t base_type = 0x10;
  static constexpr uint8_t begin_bit = 0x01;
  static constexpr uint8_t end_bit = 0x02;
  static constexpr uint8_t payload_bit = 0x04;

  // If set, `number` is a payload identifier. Otherwise it is a sequence number.
  bool is_payload = false;
  TruncatedNumber number{};
  uint16_t offset = 0;
  bool is_last = false;
  ByteView data;
};

// Gives `count` consecutive payloads consecutive sequence numbers.
struct BindingFrame {
  TruncatedNumber sequence{};
  TruncatedNumber payload_id{};
  uint16_t count = 0;
};

// The datagrams whose distance below ChannelReceipt::largest is in [distance, distance + count).
struct MissingRange {
  uint32_t distance = 0;
  uint32_t count = 0;
};

// The `span` datagram numbers that end with `largest` were accepted, except those in `missing`.
struct ChannelReceipt {
  ChannelIndex channel = 0;
  TruncatedNumber largest{};
  // The time from the arrival of `largest` to ReceiptFrame::timestamp.
  Duration age{};
  uint32_t span = 0;
  // How late the channel has recently delivered a reordered datagram.
  Duration reorder_delay{};
  // In ascending order of distance.
  boost::container::static_vector<MissingRange, max_missing_range_count> missing;
};

struct ReceiptFrame {
  // The low 32 bits of the sender's monotonic clock, in microseconds.
  uint32_t timestamp = 0;
  TruncatedNumber next_sequence{};
  // The packet memory that the receiver can spend, in bytes. Encoding rounds it down by less than 13%.
  size_t window = 0;
  // In ascending order of channel.
  boost::container::static_vector<ChannelReceipt, max_channel_count> channels;
};

// Every packet below `settled_below` that the agent still retains was delivered, except those in `undelivered`.
struct AcknowledgementFrame {
  SequenceNumber settled_below = 0;
  boost::container::static_vector<SequenceRange, max_undelivered_range_count> undelivered;
};

// What an owner has measured on the downstream direction of a channel. 0 means unknown.
struct PathHint {
  uint32_t kilobits_per_second = 0;
  uint16_t max_datagram_size = 0;
};

struct HintsFrame {
  std::array<PathHint, max_channel_count> channels{};
};

struct ChannelSettings {
  // The value of a ChannelPolicy.
  uint8_t policy = 0;
  // 0 means unknown.
  uint16_t rtt_ms = 0;
  PathHint hint;
};

// What an agent tells each new owner.
struct SettingsFrame {
  // Rises with each change, so that a reordered frame is ignored.
  uint64_t version = 0;
  bool is_fifo = false;
  bool uses_late_binding = false;
  // An agent of release 0.3.0 rejects a datagram with DatagramFlags::batch_level.
  bool accepts_batch_level = false;
  bool accepts_parity = false;
  // The packets that the agent had numbered and that were not acknowledged when the term began.
  SequenceRange retained;
  // Some of them were numbered after one of the TermStarts, which follow in the attachment.
  bool has_term_start_in_retained = false;
  // Set for each open channel.
  std::array<std::optional<ChannelSettings>, max_channel_count> channels;
};

// What an agent has sent and received on one channel in its session. Encoding rounds both down to KiB.
struct ChannelUsage {
  uint64_t up_bytes = 0;
  uint64_t down_bytes = 0;
};

// Lets a new owner continue the byte counters of its predecessors.
struct UsageFrame {
  std::array<ChannelUsage, max_channel_count> channels{};
};

struct OwnerLoad {
  // An owner may omit the packet rate of its share. The site then uses the whole rate limit.
  static constexpr uint32_t unknown_packet_rate = UINT32_MAX;

  // Datagrams wait at the servers, so the timeouts of both ends must be longer.
  bool is_late = false;
  // If the upstream rate limit is a fair share, the packets per second that it is meant for. Otherwise 0.
  uint32_t share_packet_rate = 0;

  friend bool operator==(const OwnerLoad&, const OwnerLoad&) = default;
};

// The last frame of a datagram. Release 0.2.0 takes it for padding.
struct AttachmentFrame {
  // Rises with each change, so that a reordered frame is ignored.
  uint64_t version = 0;
  // From an agent, the result of encode_channel_report(). From an owner, the upstream rate limit in kbit/s.
  ByteView value;
  // Only from an agent. Earlier releases take it for padding.
  std::optional<SiteTotals> site_totals;
  // Likewise. The text of the agent's software version, of at most max_agent_version_size bytes, or empty.
  ByteView agent_version;
  // Likewise.
  TermStarts term_starts;
  // Only from an owner, and padding for release 0.3.0.
  OwnerLoad owner_load;
};

// A part of a document of site_documents.h. It is the last frame of a datagram, and release 0.3.0 takes it for padding.
struct DocumentFrame {
  // Rises with each change of the document.
  uint64_t version = 0;
  uint16_t document_size = 0;
  uint16_t offset = 0;
  ByteView data;
};

// The XOR of the frames of the `count` previous datagrams on its channel. It is the last frame of a datagram, and
// release 0.3.0 takes it for padding.
struct ParityFrame {
  uint8_t count = 0;
  ByteView data;
};

struct Frames {
  DatagramFlags flags;
  std::optional<ReceiptFrame> receipt;
  std::optional<AcknowledgementFrame> acknowledgement;
  std::optional<SiteReport> report;
  std::optional<SettingsFrame> settings;
  std::optional<HintsFrame> hints;
  std::optional<UsageFrame> usage;
  std::optional<AttachmentFrame> attachment;
  std::optional<DocumentFrame> document;
  std::optional<ParityFrame> parity;
  // The sender will not send or repair any lower sequence number.
  std::optional<TruncatedNumber> floor;
  // The sender will not bind any lower payload identifier.
  std::optional<TruncatedNumber> payload_floor;
  // The channels on which the owner asks the agent to send a probe.
  ChannelMask probe_request = 0;
  boost::container::static_vector<FragmentFrame, max_data_frame_count> fragments;
  boost::container::static_vector<BindingFrame, max_data_frame_count> bindings;
};

// Fills a default-constructed `frames`, whose fragments then point into `plaintext`. Returns false if it is malformed.
[[nodiscard]] bool parse_frames(ByteView plaintext, Frames& frames);

uint8_t encode_flags(DatagramFlags flags);
void write_frame(const BindingFrame& frame, ByteWriter& writer);
void write_frame(const ReceiptFrame& frame, ByteWriter& writer);
void write_frame(const AcknowledgementFrame& frame, ByteWriter& writer);
void write_frame(const SiteReport& report, ByteWriter& writer);
void write_frame(const SettingsFrame& frame, ByteWriter& writer);
void write_frame(const HintsFrame& frame, ByteWriter& writer);
void write_frame(const UsageFrame& frame, ByteWriter& writer);
void write_frame(const AttachmentFrame& frame, ByteWriter& writer);
void write_frame(const DocumentFrame& frame, ByteWriter& writer);
void write_frame(const ParityFrame& frame, ByteWriter& writer);
void write_floor_frame(TruncatedNumber floor, ByteWriter& writer);
void write_payload_floor_frame(TruncatedNumber floor, ByteWriter& writer);
void write_probe_request_frame(ChannelMask channels, ByteWriter& writer);
// Ends the plaintext with `size` bytes of padding.
void write_padding(size_t size, ByteWriter& writer);

constexpr size_t get_fragment_header_size(size_t offset) { return max_fragment_header_size - (offset == 0 ? 2 : 0); }

inline void write_frame(const FragmentFrame& frame, ByteWriter& writer) {
  const size_t header_size = get_fragment_header_size(frame.offset);
  const MutableByteView output = writer.reserve(header_size + frame.data.size());
  const uint32_t type = FragmentFrame::base_type | (frame.offset == 0 ? FragmentFrame::begin_bit : 0) |
                        (frame.is_last ? FragmentFrame::end_bit : 0) |
                        (frame.is_payload ? FragmentFrame::payload_bit : 0);
  boost::endian::store_big_u32(output.data(), type << 24 | to_underlying(frame.number));
  // A first fragment has its size in place of the offset.
  boost::endian::store_big_u16(&output[4], frame.offset);
  boost::endian::store_big_u16(&output[header_size - 2], static_cast<uint16_t>(frame.data.size()));
  copy_bytes(frame.data, output.subspan(header_size));
}

}  // namespace stackbond
