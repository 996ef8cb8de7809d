#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace stackbond {

// The low bits of two totals of a bundle's account. An agent learns from them how many packets of its previous session
// are in no counter.
struct CountMark {
  static constexpr uint32_t packet_count_modulus = 1 << 20;
  static constexpr uint32_t failover_count_modulus = 16;
  static constexpr size_t encoded_size = 3;

  // The upstream packets of all earlier sessions that are counted as delivered, lost or dropped.
  uint32_t packet_count = 0;
  // A gateway's failover can lose counts, so marks are comparable only if this is equal.
  uint32_t failover_count = 0;

  static CountMark from_totals(uint64_t packet_total, uint64_t failover_total) {
    return {static_cast<uint32_t>(packet_total % packet_count_modulus),
            static_cast<uint32_t>(failover_total % failover_count_modulus)};
  }

  // Requires that `bytes` has encoded_size.
  static CountMark decode_bytes(ByteView bytes) {
    const uint32_t value = uint32_t{bytes[0]} << 16 | uint32_t{bytes[1]} << 8 | bytes[2];
    return from_totals(value, value / packet_count_modulus);
  }

  void append_bytes(Bytes& output) const {
    const uint32_t value = failover_count * packet_count_modulus + packet_count;
    for (const int shift : {16, 8, 0}) output.push_back(static_cast<uint8_t>(value >> shift));
  }

  friend bool operator==(const CountMark&, const CountMark&) = default;
};

}  // namespace stackbond
