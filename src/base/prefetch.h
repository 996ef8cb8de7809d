#pragma once

#include <cstddef>

namespace stackbond {

// Starts to load memory into the cache. With thousands of bundles per thread, each bundle's state is cold when its next
// packet arrives, and loading it all at once is faster than one cache miss after another.
inline void prefetch_memory(const void* address, size_t size) {
  constexpr size_t cache_line_size = 64;
  for (size_t offset = 0; offset < size; offset += cache_line_size) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
  // Keeps g++ from removing a loop whose only effect is the prefetches.
  asm volatile("");
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_memory(&object, sizeof object);
}

}  // namespace stackbond
