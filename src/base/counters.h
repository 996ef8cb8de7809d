#pragma once

#include <array>
#include <boost/preprocessor/seq/enum.hpp>
#include <boost/preprocessor/seq/transform.hpp>
#include <boost/preprocessor/stringize.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <cstdint>
#include <numeric>
#include <string>
#include <string_view>

#define STACKBOND_QUOTE_ENUMERATOR(step, data, name) std::string_view(BOOST_PP_STRINGIZE(name))

// Defines `enum class Name : uint8_t` with values from 0, and the names that get_name() and Counters report.
#define STACKBOND_NAMED_ENUM(Name, ...)                                                                 \
  enum class Name : uint8_t { __VA_ARGS__ };                                                            \
  constexpr auto get_enumerator_names(Name) {                                                           \
    return std::array{BOOST_PP_SEQ_ENUM(                                                                \
        BOOST_PP_SEQ_TRANSFORM(STACKBOND_QUOTE_ENUMERATOR, _, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)))}; \
  }                                                                                                     \
  static_assert(true)

namespace stackbond {

template <typename Enum>
inline constexpr size_t enumerator_count = get_enumerator_names(Enum{}).size();

template <typename Enum>
constexpr bool is_valid_enumerator(Enum value) {
  return static_cast<size_t>(value) < enumerator_count<Enum>;
}

template <typename Enum>
constexpr std::string_view get_name(Enum value) {
  return is_valid_enumerator(value) ? get_enumerator_names(Enum{})[static_cast<size_t>(value)] : "unknown";
}

// One counter per enumerator of a named enumeration.
template <typename Enum>
struct Counters {
  std::array<uint64_t, enumerator_count<Enum>> values{};

  uint64_t& operator[](Enum index) { return values[static_cast<size_t>(index)]; }
  uint64_t operator[](Enum index) const { return values[static_cast<size_t>(index)]; }

  Counters& operator+=(const Counters& other) {
    for (size_t index = 0; index < values.size(); ++index) values[index] += other.values[index];
    return *this;
  }

  [[nodiscard]] uint64_t get_total() const { return std::accumulate(values.begin(), values.end(), uint64_t{0}); }

  // Adds each counter to `map` under its name.
  template <typename Map>
  void add_to_map(Map& map) const {
    for (size_t index = 0; index < values.size(); ++index) {
      map[std::string(get_name(static_cast<Enum>(index)))] += values[index];
    }
  }

  friend bool operator==(const Counters&, const Counters&) = default;
};

}  // namespace stackbond
