#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace stackbond {

// The only source of randomness in protocol logic: the system's generator in daemons, a seeded one in simulation.
class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual void fill_bytes(MutableByteView output) = 0;

  template <size_t Size>
  std::array<uint8_t, Size> generate_array() {
    std::array<uint8_t, Size> result{};
    fill_bytes(result);
    return result;
  }

  uint64_t generate_uint64() { return boost::endian::load_big_u64(generate_array<8>().data()); }
};

// The SplitMix64 finalizer: a bijection that is the same in every process and release.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Reproducible and not cryptographic. For tests and simulation.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(uint64_t seed) : state_(mix_bits(seed)) {}

  void fill_bytes(MutableByteView output) override {
    for (size_t offset = 0; offset < output.size(); offset += sizeof(uint64_t)) {
      const uint64_t value = mix_bits(state_ += 0x9e3779b97f4a7c15);
      std::memcpy(&output[offset], &value, std::min(sizeof value, output.size() - offset));
    }
  }

 private:
  uint64_t state_;
};

}  // namespace stackbond
