#pragma once

// Big-endian encoding of plain structures. A structure lists its fields once, with STACKBOND_FIELDS.

#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/counters.h"
#include "base/ids.h"
#include "wire/site_report.h"

#define STACKBOND_FIELDS(...)                                             \
  auto tie_fields() { return std::tie(__VA_ARGS__); }                     \
  [[nodiscard]] auto tie_fields() const { return std::tie(__VA_ARGS__); } \
  static_assert(true)

namespace stackbond {

// A field that was added to the end of a released record. `value` keeps its default if the record lacks it.
template <typename T>
struct AppendedField {
  T value{};
  STACKBOND_FIELDS(value);
};

namespace codec_detail {

template <typename T, typename Expected>
concept Is = std::is_same_v<std::remove_const_t<T>, Expected>;

template <typename T>
concept Optional = std::is_same_v<T, std::optional<typename T::value_type>>;
template <typename T>
concept Vector = std::is_same_v<T, std::vector<typename T::value_type>>;
template <typename T>
concept Appended = std::is_same_v<T, AppendedField<decltype(T::value)>>;
template <typename T>
concept NamedEnum = requires(T value) {
  get_enumerator_names(value);
};

template <typename T>
auto tie_fields(T& value) {
  if constexpr (Is<T, Term>) {
    return std::tie(value.epoch, value.claim_index);
  } else if constexpr (Is<T, SequenceRange>) {
    return std::tie(value.begin, value.end);
  } else if constexpr (Is<T, SubscriberAddresses>) {
    return std::tie(value.ipv4_address, value.ipv6_prefix);
  } else if constexpr (Is<T, SocketAddress>) {
    return std::tie(value.address, value.port);
  } else if constexpr (Is<T, DatagramPath>) {
    return std::tie(value.local, value.remote);
  } else if constexpr (Is<T, SiteReport>) {
    return std::tie(value.delivered_count, value.passed_count, value.gap_timeout_count, value.settled_before_term,
                    value.queue_dropped_count, value.acknowledged_below);
  } else if constexpr (Is<T, SiteTotals>) {
    return std::tie(value.delivered_bytes, value.acknowledged_count, value.acknowledged_bytes);
  } else if constexpr (requires { value.values; }) {
    return std::tie(value.values);
  } else {
    return value.tie_fields();
  }
}

// Has the interface of ByteWriter and only counts.
struct SizeCounter {
  size_t size = 0;

  template <typename T>
  void write(T /*value*/) {
    size += sizeof(T);
  }
  void write_bytes(ByteView bytes) { size += bytes.size(); }
};

}  // namespace codec_detail

// A ByteView, a string or a vector has a 16-bit count, an optional an 8-bit flag, and an IP address an 8-bit size.
template <typename Writer, typename T>
void encode_value(Writer& writer, const T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    writer.write(static_cast<uint8_t>(value));
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    writer.write(value);
  } else if constexpr (std::is_same_v<T, ByteView> || std::is_same_v<T, Bytes>) {
    writer.write(static_cast<uint16_t>(value.size()));
    writer.write_bytes(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.write(static_cast<uint16_t>(value.size()));
    writer.write_bytes(view_bytes(value));
  } else if constexpr (std::is_same_v<T, IpAddress>) {
    writer.write(static_cast<uint8_t>(value.get_bytes().size()));
    writer.write_bytes(value.get_bytes());
  } else if constexpr (codec_detail::Optional<T>) {
    encode_value(writer, value.has_value());
    if (value) encode_value(writer, *value);
  } else if constexpr (std::ranges::range<T>) {
    if constexpr (codec_detail::Vector<T>) writer.write(static_cast<uint16_t>(value.size()));
    for (const auto& element : value) encode_value(writer, element);
  } else {
    std::apply([&](const auto&... fields) { (encode_value(writer, fields), ...); }, codec_detail::tie_fields(value));
  }
}

// Invalidates `reader` on truncated input or an unknown value of a named enumeration.
template <typename T>
void decode_value(ByteReader& reader, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    value = reader.read<uint8_t>() != 0;
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    value = reader.read<T>();
    if constexpr (codec_detail::NamedEnum<T>) {
      if (!is_valid_enumerator(value)) reader.invalidate();
    }
  } else if constexpr (std::is_same_v<T, ByteView>) {
    value = reader.read_bytes(reader.read<uint16_t>());
  } else if constexpr (std::is_same_v<T, Bytes>) {
    const ByteView bytes = reader.read_bytes(reader.read<uint16_t>());
    value.assign(bytes.begin(), bytes.end());
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = to_byte_string(reader.read_bytes(reader.read<uint16_t>()));
  } else if constexpr (std::is_same_v<T, IpAddress>) {
    value = IpAddress::from_bytes(reader.read_bytes(reader.read<uint8_t>()));
  } else if constexpr (codec_detail::Appended<T>) {
    if (reader.get_remaining_size() > 0) decode_value(reader, value.value);
  } else if constexpr (codec_detail::Optional<T>) {
    if (reader.read<uint8_t>() != 0) decode_value(reader, value.emplace());
  } else if constexpr (std::ranges::range<T>) {
    if constexpr (codec_detail::Vector<T>) value.resize(reader.read<uint16_t>());
    for (auto& element : value) decode_value(reader, element);
  } else {
    std::apply([&](auto&... fields) { (decode_value(reader, fields), ...); }, codec_detail::tie_fields(value));
  }
}

template <typename T>
size_t get_encoded_size(const T& value) {
  codec_detail::SizeCounter counter;
  encode_value(counter, value);
  return counter.size;
}

template <typename T>
Bytes encode_to_bytes(const T& value) {
  Bytes result(get_encoded_size(value));
  ByteWriter writer(result);
  encode_value(writer, value);
  return result;
}

// Ignores bytes after the value, which leaves room for padding and later fields.
template <typename T>
std::optional<T> decode_from_bytes(ByteView bytes) {
  ByteReader reader(bytes);
  T value{};
  decode_value(reader, value);
  return reader.is_valid() ? std::optional<T>(std::move(value)) : std::nullopt;
}

}  // namespace stackbond
