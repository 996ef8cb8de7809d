#include "wire/frames.h"

#include <bit>
#include <limits>

#include "wire/channel_report.h"
#include "wire/varint.h"

namespace stackbond {
namespace {

enum class FrameType : uint8_t {
  padding,
  receipt,
  binding,
  floor,
  payload_floor,
  acknowledgement,
  report,
  settings,
  hints,
  probe_request,
  usage,
};

// One of these follows the type of padding, whose other bytes are 0.
constexpr uint8_t attachment_marker = 1;
constexpr uint8_t document_marker = 4;
constexpr uint8_t parity_marker = 5;
// These may follow an attachment, in ascending order.
constexpr uint8_t site_totals_marker = 2;
constexpr uint8_t term_starts_marker = 3;
constexpr uint8_t agent_version_marker = 16;
constexpr uint8_t owner_load_marker = 17;
constexpr uint8_t late_bit = 0x01;
constexpr uint8_t fair_share_bit = 0x02;

constexpr uint64_t usage_unit = 1024;
// Five bytes of a varint.
constexpr uint64_t max_usage_units = (uint64_t{1} << 35) - 1;

constexpr uint8_t receipt_mode_mask = 0x07;
constexpr uint8_t probe_bit = 0x08;
constexpr uint8_t answer_bit = 0x10;
constexpr int batch_level_shift = 5;

constexpr uint8_t fifo_bit = 0x01;
constexpr uint8_t late_binding_bit = 0x02;
constexpr uint8_t batch_level_bit = 0x10;
constexpr uint8_t parity_bit = 0x08;
constexpr uint8_t term_start_bit = 0x80;

constexpr uint64_t max_age_us = (1 << 28) - 1;
constexpr uint8_t max_policy = 2;
// Leaves room for arithmetic on sequence numbers.
constexpr uint64_t max_sequence = uint64_t{1} << 62;

void write_number(TruncatedNumber number, ByteWriter& writer) {
  boost::endian::store_big_u24(writer.reserve(3).data(), to_underlying(number));
}

TruncatedNumber read_number(ByteReader& reader) {
  return TruncatedNumber{boost::endian::load_big_u24(reader.read_array<3>().data())};
}

// A window is (8 + mantissa) << exponent bytes, with the exponent in the high 5 bits of one byte.
uint8_t encode_window(size_t window) {
  const auto clamped = static_cast<uint32_t>(std::clamp<size_t>(window, 8, std::numeric_limits<uint32_t>::max()));
  const int exponent = 28 - std::countl_zero(clamped);
  return static_cast<uint8_t>(static_cast<uint32_t>(exponent) << 3 | ((clamped >> exponent) & 7));
}

size_t decode_window(uint8_t code) { return size_t{8U + (code & 7U)} << std::min(code >> 3, 28); }

void write_hint(PathHint hint, ByteWriter& writer) {
  write_varint(hint.kilobits_per_second, writer);
  write_varint(hint.max_datagram_size, writer);
}

PathHint read_hint(ByteReader& reader) {
  return {.kilobits_per_second = static_cast<uint32_t>(read_varint(reader, std::numeric_limits<uint32_t>::max())),
          .max_datagram_size = static_cast<uint16_t>(read_varint(reader, std::numeric_limits<uint16_t>::max()))};
}

void read_fragment(uint8_t type, ByteReader& reader, Frames& frames) {
  FragmentFrame frame{.is_payload = (type & FragmentFrame::payload_bit) != 0,
                      .is_last = (type & FragmentFrame::end_bit) != 0};
  frame.number = read_number(reader);
  if ((type & FragmentFrame::begin_bit) == 0) frame.offset = reader.read<uint16_t>();
  frame.data = reader.read_bytes(reader.read<uint16_t>());
  if (frame.data.empty() || frame.offset + frame.data.size() > max_packet_size ||
      frames.fragments.size() == max_data_frame_count) {
    reader.invalidate();
    return;
  }
  frames.fragments.push_back(frame);
}

void read_binding(ByteReader& reader, Frames& frames) {
  const BindingFrame frame{read_number(reader), read_number(reader), reader.read<uint16_t>()};
  if (frame.count == 0 || frames.bindings.size() == max_data_frame_count) {
    reader.invalidate();
    return;
  }
  frames.bindings.push_back(frame);
}

void read_channel_receipt(ByteReader& reader, ChannelReceipt& receipt) {
  receipt.largest = read_number(reader);
  receipt.age = Duration(read_varint(reader, max_age_us));
  receipt.span = static_cast<uint32_t>(read_varint(reader, max_receipt_span));
  receipt.reorder_delay = std::chrono::milliseconds(reader.read<uint8_t>());
  uint32_t distance = 0;
  for (uint64_t count = read_varint(reader, max_missing_range_count); count > 0; --count) {
    distance += static_cast<uint32_t>(read_varint(reader, max_receipt_span));
    receipt.missing.push_back({distance, static_cast<uint32_t>(read_varint(reader, max_receipt_span))});
    distance += receipt.missing.back().count;
  }
  if (distance > receipt.span) reader.invalidate();
}

void read_receipt(ByteReader& reader, ReceiptFrame& frame) {
  frame.timestamp = reader.read<uint32_t>();
  frame.next_sequence = read_number(reader);
  frame.window = decode_window(reader.read<uint8_t>());
  const auto mask = reader.read<ChannelMask>();
  for (ChannelIndex channel = 0; channel < max_channel_count; ++channel) {
    if ((mask & get_channel_bit(channel)) == 0) continue;
    frame.channels.emplace_back().channel = channel;
    read_channel_receipt(reader, frame.channels.back());
  }
}

// Ranges are encoded from the highest to the lowest, each relative to the one above it.
AcknowledgementFrame read_acknowledgement(ByteReader& reader) {
  AcknowledgementFrame frame{.settled_below = read_varint(reader, max_sequence)};
  SequenceNumber position = frame.settled_below;
  for (uint64_t count = read_varint(reader, max_undelivered_range_count); count > 0; --count) {
    const SequenceNumber end = position - read_varint(reader, position);
    position = end - read_varint(reader, end);
    frame.undelivered.push_back({position, end});
  }
  std::ranges::reverse(frame.undelivered);
  return frame;
}

SiteReport read_report(ByteReader& reader) {
  return {read_varint(reader), read_varint(reader), read_varint(reader),
          read_varint(reader), read_varint(reader), read_varint(reader, max_sequence)};
}

SettingsFrame read_settings(ByteReader& reader) {
  SettingsFrame frame{.version = read_varint(reader)};
  const auto bits = reader.read<uint8_t>();
  frame.is_fifo = (bits & fifo_bit) != 0;
  frame.uses_late_binding = (bits & late_binding_bit) != 0;
  frame.accepts_batch_level = (bits & batch_level_bit) != 0;
  frame.accepts_parity = (bits & parity_bit) != 0;
  frame.has_term_start_in_retained = (bits & term_start_bit) != 0;
  frame.retained.begin = read_varint(reader, max_sequence);
  frame.retained.end = frame.retained.begin + read_varint(reader, max_sequence - frame.retained.begin);
  const auto mask = reader.read<ChannelMask>();
  for (size_t channel = 0; channel < max_channel_count; ++channel) {
    if ((mask & get_channel_bit(channel)) == 0) continue;
    frame.channels[channel] = ChannelSettings{static_cast<uint8_t>(read_varint(reader, max_policy)),
                                              reader.read<uint16_t>(), read_hint(reader)};
  }
  return frame;
}

HintsFrame read_hints(ByteReader& reader) {
  HintsFrame frame;
  for (PathHint& hint : frame.channels) hint = read_hint(reader);
  return frame;
}

UsageFrame read_usage(ByteReader& reader) {
  UsageFrame frame;
  for (ChannelUsage& usage : frame.channels) {
    usage = {read_varint(reader, max_usage_units) * usage_unit, read_varint(reader, max_usage_units) * usage_unit};
  }
  return frame;
}

uint8_t read_marker(ByteReader& reader) { return reader.get_remaining_size() > 0 ? reader.read<uint8_t>() : 0; }

AttachmentFrame read_attachment(ByteReader& reader) {
  AttachmentFrame frame{read_varint(reader), reader.read_bytes(read_varint(reader, max_channel_report_size))};
  uint8_t marker = read_marker(reader);
  if (marker == site_totals_marker) {
    frame.site_totals = {read_varint(reader), read_varint(reader), read_varint(reader)};
    marker = read_marker(reader);
  }
  if (marker == term_starts_marker) {
    for (uint64_t count = read_varint(reader, TermStarts::capacity()); count > 0 && reader.is_valid(); --count) {
      const auto read_uint32 = [&] { return static_cast<uint32_t>(read_varint(reader, UINT32_MAX)); };
      frame.term_starts.push_back({{Epoch{read_uint32()}, read_uint32()}, read_varint(reader), read_varint(reader)});
    }
    marker = read_marker(reader);
  }
  if (marker == agent_version_marker)
    frame.agent_version = reader.read_bytes(read_varint(reader, max_agent_version_size));
  if (marker == owner_load_marker) {
    const auto bits = reader.read<uint8_t>();
    frame.owner_load.is_late = (bits & late_bit) != 0;
    if ((bits & fair_share_bit) != 0) {
      const auto rate = static_cast<uint32_t>(reader.get_remaining_size() > 0 ? read_varint(reader, UINT32_MAX) : 0);
      frame.owner_load.share_packet_rate = rate != 0 ? rate : OwnerLoad::unknown_packet_rate;
    }
  }
  return frame;
}

DocumentFrame read_document(ByteReader& reader) {
  DocumentFrame frame{read_varint(reader), static_cast<uint16_t>(read_varint(reader, max_document_size))};
  frame.offset = static_cast<uint16_t>(read_varint(reader, frame.document_size));
  frame.data = reader.read_bytes(read_varint(reader, frame.document_size - frame.offset));
  return frame;
}

void read_padding(ByteReader& reader, Frames& frames) {
  const uint8_t marker = read_marker(reader);
  if (marker == attachment_marker) frames.attachment = read_attachment(reader);
  if (marker == document_marker) frames.document = read_document(reader);
  if (marker == parity_marker) frames.parity = {reader.read<uint8_t>(), reader.read_remaining()};
  reader.read_remaining();
}

void read_control_frame(FrameType type, ByteReader& reader, Frames& frames) {
  switch (type) {
    case FrameType::padding:
      read_padding(reader, frames);
      return;
    case FrameType::receipt:
      read_receipt(reader, frames.receipt.emplace());
      return;
    case FrameType::binding:
      read_binding(reader, frames);
      return;
    case FrameType::floor:
      frames.floor = read_number(reader);
      return;
    case FrameType::payload_floor:
      frames.payload_floor = read_number(reader);
      return;
    case FrameType::acknowledgement:
      frames.acknowledgement = read_acknowledgement(reader);
      return;
    case FrameType::report:
      frames.report = read_report(reader);
      return;
    case FrameType::settings:
      frames.settings = read_settings(reader);
      return;
    case FrameType::hints:
      frames.hints = read_hints(reader);
      return;
    case FrameType::usage:
      frames.usage = read_usage(reader);
      return;
    case FrameType::probe_request:
      frames.probe_request = reader.read<ChannelMask>();
      return;
  }
  reader.invalidate();
}

void write_channel_receipt(const ChannelReceipt& receipt, ByteWriter& writer) {
  write_number(receipt.largest, writer);
  write_varint(std::min(static_cast<uint64_t>(receipt.age.count()), max_age_us), writer);
  write_varint(receipt.span, writer);
  const auto reorder_delay_ms = std::chrono::ceil<std::chrono::milliseconds>(receipt.reorder_delay).count();
  writer.write(static_cast<uint8_t>(std::min<int64_t>(reorder_delay_ms, 255)));
  write_varint(receipt.missing.size(), writer);
  uint32_t distance = 0;
  for (const MissingRange& range : receipt.missing) {
    write_varint(range.distance - distance, writer);
    write_varint(range.count, writer);
    distance = range.distance + range.count;
  }
}

}  // namespace

bool parse_frames(ByteView plaintext, Frames& frames) {
  ByteReader reader(plaintext);
  const auto flags = reader.read<uint8_t>();
  const auto batch_level = static_cast<uint8_t>(flags >> batch_level_shift);
  if (batch_level > max_batch_level || (flags & receipt_mode_mask) > to_underlying(ReceiptMode::immediate))
    return false;
  frames.flags = {static_cast<ReceiptMode>(flags & receipt_mode_mask), (flags & probe_bit) != 0,
                  (flags & answer_bit) != 0, batch_level};
  while (reader.get_remaining_size() > 0) {
    const auto type = reader.read<uint8_t>();
    if ((type & ~(FragmentFrame::begin_bit | FragmentFrame::end_bit | FragmentFrame::payload_bit)) ==
        FragmentFrame::base_type) {
      read_fragment(type, reader, frames);
    } else {
      read_control_frame(static_cast<FrameType>(type), reader, frames);
    }
  }
  return reader.is_valid();
}

uint8_t encode_flags(DatagramFlags flags) {
  return static_cast<uint8_t>(to_underlying(flags.receipt_mode) | (flags.is_probe ? probe_bit : 0) |
                              (flags.is_answer ? answer_bit : 0) | flags.batch_level << batch_level_shift);
}

void write_frame(const BindingFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::binding);
  write_number(frame.sequence, writer);
  write_number(frame.payload_id, writer);
  writer.write(frame.count);
}

void write_frame(const ReceiptFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::receipt);
  writer.write(frame.timestamp);
  write_number(frame.next_sequence, writer);
  writer.write(encode_window(frame.window));
  ChannelMask mask = 0;
  for (const ChannelReceipt& receipt : frame.channels) mask |= get_channel_bit(receipt.channel);
  writer.write(mask);
  for (const ChannelReceipt& receipt : frame.channels) write_channel_receipt(receipt, writer);
}

void write_frame(const AcknowledgementFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::acknowledgement);
  write_varint(frame.settled_below, writer);
  write_varint(frame.undelivered.size(), writer);
  SequenceNumber position = frame.settled_below;
  for (size_t index = frame.undelivered.size(); index-- > 0;) {
    const SequenceRange range = frame.undelivered[index];
    write_varint(position - range.end, writer);
    write_varint(range.size(), writer);
    position = range.begin;
  }
}

void write_frame(const SiteReport& report, ByteWriter& writer) {
  writer.write(FrameType::report);
  for (const uint64_t value : {report.delivered_count, report.passed_count, report.gap_timeout_count,
                               report.settled_before_term, report.queue_dropped_count, report.acknowledged_below}) {
    write_varint(value, writer);
  }
}

void write_frame(const SettingsFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::settings);
  write_varint(frame.version, writer);
  writer.write(static_cast<uint8_t>((frame.is_fifo ? fifo_bit : 0) | (frame.uses_late_binding ? late_binding_bit : 0) |
                                    (frame.accepts_batch_level ? batch_level_bit : 0) |
                                    (frame.accepts_parity ? parity_bit : 0) |
                                    (frame.has_term_start_in_retained ? term_start_bit : 0)));
  write_varint(frame.retained.begin, writer);
  write_varint(frame.retained.size(), writer);
  ChannelMask mask = 0;
  for (size_t channel = 0; channel < max_channel_count; ++channel) {
    if (frame.channels[channel]) mask |= get_channel_bit(channel);
  }
  writer.write(mask);
  for (const auto& channel : frame.channels) {
    if (!channel) continue;
    write_varint(channel->policy, writer);
    writer.write(channel->rtt_ms);
    write_hint(channel->hint, writer);
  }
}

void write_frame(const HintsFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::hints);
  for (const PathHint& hint : frame.channels) write_hint(hint, writer);
}

void write_frame(const UsageFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::usage);
  for (const ChannelUsage& usage : frame.channels) {
    for (const uint64_t bytes : {usage.up_bytes, usage.down_bytes}) {
      write_varint(std::min(bytes / usage_unit, max_usage_units), writer);
    }
  }
}

void write_frame(const AttachmentFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::padding);
  writer.write(attachment_marker);
  write_varint(frame.version, writer);
  write_varint(frame.value.size(), writer);
  writer.write_bytes(frame.value);
  if (frame.site_totals) {
    writer.write(site_totals_marker);
    const auto& [delivered_bytes, acknowledged_count, acknowledged_bytes] = *frame.site_totals;
    for (const uint64_t value : {delivered_bytes, acknowledged_count, acknowledged_bytes}) write_varint(value, writer);
  }
  if (!frame.term_starts.empty()) {
    writer.write(term_starts_marker);
    write_varint(frame.term_starts.size(), writer);
    for (const auto& [term, next_sequence, settled_count] : frame.term_starts) {
      for (const uint64_t value :
           {uint64_t{to_underlying(term.epoch)}, uint64_t{term.claim_index}, next_sequence, settled_count})
        write_varint(value, writer);
    }
  }
  if (const OwnerLoad load = frame.owner_load; load != OwnerLoad()) {
    writer.write(owner_load_marker);
    writer.write(
        static_cast<uint8_t>((load.is_late ? late_bit : 0) | (load.share_packet_rate != 0 ? fair_share_bit : 0)));
    if (load.share_packet_rate != 0) write_varint(load.share_packet_rate, writer);
  }
  if (frame.agent_version.empty()) return;
  writer.write(agent_version_marker);
  write_varint(frame.agent_version.size(), writer);
  writer.write_bytes(frame.agent_version);
}

void write_frame(const DocumentFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::padding);
  writer.write(document_marker);
  for (const uint64_t value : {frame.version, uint64_t{frame.document_size}, uint64_t{frame.offset}})
    write_varint(value, writer);
  write_varint(frame.data.size(), writer);
  writer.write_bytes(frame.data);
}

void write_frame(const ParityFrame& frame, ByteWriter& writer) {
  writer.write(FrameType::padding);
  writer.write(parity_marker);
  writer.write(frame.count);
  writer.write_bytes(frame.data);
}

void write_floor_frame(TruncatedNumber floor, ByteWriter& writer) {
  writer.write(FrameType::floor);
  write_number(floor, writer);
}

void write_payload_floor_frame(TruncatedNumber floor, ByteWriter& writer) {
  writer.write(FrameType::payload_floor);
  write_number(floor, writer);
}

void write_probe_request_frame(ChannelMask channels, ByteWriter& writer) {
  writer.write(FrameType::probe_request);
  writer.write(channels);
}

void write_padding(size_t size, ByteWriter& writer) {
  std::ranges::fill(writer.reserve(size), to_underlying(FrameType::padding));
}

}  // namespace stackbond
