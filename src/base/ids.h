#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace stackbond {

// Identifies a subscriber and its one bundle. Starts at 1 and is never reused.
enum class BundleId : uint32_t {};
// Starts at 1; no_server means that a bundle has no owner.
enum class ServerId : uint16_t {};
enum class GatewayId : uint16_t {};
// A part of the address space with its bundles, which one gateway serves at a time.
enum class ShardId : uint16_t {};
// A random number that a server draws each time it enters the group.
enum class Incarnation : uint64_t {};
enum class Epoch : uint32_t {};
// Identifies the result of one handshake. 0 means no session.
enum class SessionId : uint64_t {};

using ChannelIndex = uint8_t;
// The multilink sequence number. It counts whole packets.
using SequenceNumber = uint64_t;

inline constexpr ServerId no_server{};
inline constexpr size_t max_channel_count = 8;
inline constexpr size_t max_packet_size = 1500;

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// One claim of a bundle at its gateway. Each term has its own traffic keys and channel state. An epoch has more than
// one term only if its owner had to reconnect to the gateway.
struct Term {
  Epoch epoch{};
  uint32_t claim_index = 0;

  friend bool operator==(const Term&, const Term&) = default;
  friend std::strong_ordering operator<=>(const Term&, const Term&) = default;
};

// The half-open range [begin, end).
struct SequenceRange {
  SequenceNumber begin = 0;
  SequenceNumber end = 0;

  [[nodiscard]] uint64_t size() const { return end - begin; }
  friend bool operator==(const SequenceRange&, const SequenceRange&) = default;
};

}  // namespace stackbond
