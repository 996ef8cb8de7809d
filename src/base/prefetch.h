#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <utility>

namespace stackbond {

inline constexpr size_t cache_line_size = 64;

// Starts to load a line into the cache. With thousands of bundles per thread, each bundle's state is cold when its next
// packet arrives, and loading it all at once is faster than one cache miss after another.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  // Keeps g++ from removing a loop or a call whose only effect is a prefetch.
  asm volatile("");
}

inline void prefetch_memory(const void* address, size_t size) {
  const auto* const begin = static_cast<const char*>(address);
#pragma GCC unroll 4
  for (size_t offset = 0; offset < size; offset += cache_line_size) prefetch_line(begin + offset);
  // An unaligned range can end in one more line.
  if (size > alignof(std::max_align_t)) prefetch_line(begin + size - 1);
}

// For the hash tables of Abseil. Inlining keeps g++ from removing the call.
template <typename Table, typename Key>
[[gnu::flatten]] void prefetch_table_entry(const Table& table, const Key& key) {
  table.prefetch(key);
  asm volatile("");
}

// `begin` and `end` point into the same object.
inline void prefetch_range(const void* begin, const void* end) {
  prefetch_memory(begin, static_cast<const char*>(end) - static_cast<const char*>(begin));
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_memory(&object, sizeof object);
}

// Prefetches for a sequence of items whose state is a tree of pointers. Level N of the tree can be prefetched only once
// level N - 1 has arrived, so each level of an item is requested `distance` items after the previous level. Handling
// that many items should take at least as long as a load from memory. They form a group, whose prefetches are adjacent:
// one that misses the TLB blocks the later instructions, and only adjacent misses overlap.
// Calls handle_item(index) for each item, after prefetch_item(index, level) for each of its levels.
template <int LevelCount, typename Prefetcher, typename Handler>
void run_prefetch_pipeline(size_t item_count, size_t distance, Prefetcher prefetch_item, Handler handle_item) {
  if (item_count == 0) return;
  // Before the first item, `begin` has wrapped around.
  const auto visit_group = [=](size_t begin, auto visit_item) {
    if (begin >= item_count) return;
    for (size_t index = begin; index < std::min(begin + distance, item_count); ++index) visit_item(index);
  };
  for (size_t step = 0; step < item_count + LevelCount * distance; step += distance) {
    // With a constant level, inlining leaves only the prefetch instructions of that level.
    [&]<int... Levels>(std::integer_sequence<int, Levels...>) __attribute__((flatten)) {
      (visit_group(step - Levels * distance, [&](size_t index) { prefetch_item(index, Levels); }), ...);
    }
    (std::make_integer_sequence<int, LevelCount>());
    visit_group(step - LevelCount * distance, std::ref(handle_item));
  }
}

}  // namespace stackbond
