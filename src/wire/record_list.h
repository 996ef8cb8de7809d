#pragma once

// The framing of the records in a SecureStream message: an 8-bit type, a 24-bit size, and that many bytes of fields.
// A reader skips a record of an unknown type, and the bytes that follow the fields that it knows. A release can thus
// append record types without a new stream_version, and an earlier release still reads a record that has grown. A new
// field is an AppendedField, so that the new release also reads the earlier record.

#include <algorithm>
#include <array>
#include <utility>

#include "base/prefetch.h"
#include "wire/codec.h"

namespace stackbond {

inline constexpr size_t record_header_size = sizeof(uint32_t);
inline constexpr int record_size_bit_count = 24;

// Returns the size with the header.
template <typename Record>
size_t get_record_size(const Record& record) {
  return record_header_size + get_encoded_size(record);
}

struct EncodedRecord {
  uint8_t type = 0;
  ByteView fields;
};

// Invalidates `reader` if the record is truncated.
inline EncodedRecord read_record(ByteReader& reader) {
  const auto header = reader.read<uint32_t>();
  return {static_cast<uint8_t>(header >> record_size_bit_count),
          reader.read_bytes(header % (uint32_t{1} << record_size_bit_count))};
}

// The type of a record is its index in the list, so a released list can only grow at its end.
template <typename... Records>
struct RecordList {
  template <typename Record>
  static constexpr uint8_t get_type() {
    constexpr std::array matches{std::is_same_v<Record, Records>...};
    static_assert((std::is_same_v<Record, Records> || ...), "Record does not travel in this direction");
    return static_cast<uint8_t>(std::ranges::find(matches, true) - matches.begin());
  }

  // `output` must have get_record_size(record) bytes.
  template <typename Record>
  static void encode_record(const Record& record, MutableByteView output) {
    ByteWriter writer(output);
    writer.write(uint32_t{get_type<Record>()} << record_size_bit_count |
                 static_cast<uint32_t>(output.size() - record_header_size));
    encode_value(writer, record);
  }

  // Returns a message that consists of `record`.
  template <typename Record>
  static Bytes encode_message(const Record& record) {
    Bytes message(get_record_size(record));
    encode_record(record, message);
    return message;
  }

  // Calls `handle_record` for each record of `message` that has a known type. Returns false at the first malformed one.
  template <typename Handler>
  static bool parse_message(ByteView message, Handler&& handle_record) {
    ByteReader reader(message);
    while (reader.get_remaining_size() > 0) {
      const EncodedRecord record = read_record(reader);
      if (!reader.is_valid()) return false;
      if (record.type >= sizeof...(Records)) continue;
      if (!((record.type == get_type<Records>() && parse_record<Records>(record.fields, handle_record)) || ...))
        return false;
    }
    return true;
  }

 private:
  template <typename Record, typename Handler>
  static bool parse_record(ByteView fields, Handler& handle_record) {
    ByteReader reader(fields);
    Record record;
    decode_value(reader, record);
    if (reader.is_valid()) handle_record(record);
    return reader.is_valid();
  }
};

// Collects records into messages, and sends up to four of them together, because the kernel's cost per write is that of
// about 50 KiB (journal/trunk_writes.md). `Stream` has send_message(ByteView), like SecureStream.
template <typename Records>
class MessageWriter {
 public:
  template <typename Record, typename Stream>
  void append_record(const Record& record, Stream& stream) {
    const size_t record_size = get_record_size(record);
    if (size_ + record_size > message_offsets_[last_index_] + max_message_size) start_message(stream);
    if (size_ + record_size > buffer_.size()) buffer_.resize(size_ + record_size);
    // The buffers of a thread's many writers do not stay in the cache.
    const size_t prefetch_end = std::min(size_ + record_size + prefetch_distance, buffer_.size());
    for (size_t offset = size_ + prefetch_distance; offset < prefetch_end; offset += cache_line_size)
      prefetch_line(&buffer_[offset]);
    Records::encode_record(record, MutableByteView(buffer_).subspan(size_, record_size));
    size_ += record_size;
  }

  [[nodiscard]] bool empty() const { return size_ == 0; }
  // Totals over the life of the writer.
  [[nodiscard]] uint64_t get_flushed_bytes() const { return flushed_bytes_; }
  [[nodiscard]] uint64_t get_appended_bytes() const { return flushed_bytes_ + size_; }

  template <typename Stream>
  void flush(Stream& stream) {
    flushed_bytes_ += size_;
    const size_t message_count = std::exchange(last_index_, 0) + 1;
    message_offsets_[message_count] = std::exchange(size_, 0);
    for (size_t index = 0; index < message_count; ++index) {
      const size_t size = message_offsets_[index + 1] - message_offsets_[index];
      if (size > 0) stream.send_message(ByteView(buffer_).subspan(message_offsets_[index], size));
    }
  }

 private:
  // The receiver handles a message while its plaintext is in the L2 cache. Two fit into a chunk of a PayloadArena.
  static constexpr size_t max_message_size = size_t{60} << 10;
  static constexpr size_t max_message_count = 4;
  static constexpr size_t prefetch_distance = 2048;

  template <typename Stream>
  void start_message(Stream& stream) {
    if (last_index_ + 1 == max_message_count) return flush(stream);
    message_offsets_[++last_index_] = size_;
  }

  Bytes buffer_;
  size_t size_ = 0;
  uint64_t flushed_bytes_ = 0;
  // Of the message that takes the next record, and the start of each message in `buffer_`.
  size_t last_index_ = 0;
  std::array<size_t, max_message_count + 1> message_offsets_{};
};

}  // namespace stackbond
