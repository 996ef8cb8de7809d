#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>

namespace stackbond {

// Maps mostly consecutive numbers to pointers. Neighbouring keys share a page, so the table of pages stays in the cache
// and a lookup has at most one miss.
template <typename Value>
class DenseMap {
 public:
  // Returns null for an unknown key.
  [[nodiscard]] Value* find(uint64_t key) const { return *find_entry(key); }
  // Returns the address of that result without loading it. It is valid until the next erase().
  [[nodiscard]] Value* const* find_entry(uint64_t key) const {
    const auto page = pages_.find(key / page_size);
    return page == pages_.end() ? &null_entry : &(*page->second)[key % page_size];
  }

  static constexpr Value* null_entry = nullptr;

  void assign(uint64_t key, Value& value) {
    std::unique_ptr<Page>& page = pages_[key / page_size];
    if (!page) page = std::make_unique<Page>();
    (*page)[key % page_size] = &value;
  }

  // Requires a known key.
  void erase(uint64_t key) {
    Page& page = *pages_.at(key / page_size);
    page[key % page_size] = nullptr;
    if (page == Page{}) pages_.erase(key / page_size);
  }

  [[nodiscard]] bool empty() const { return pages_.empty(); }

 private:
  static constexpr size_t page_size = 32;
  using Page = std::array<Value*, page_size>;

  absl::flat_hash_map<uint64_t, std::unique_ptr<Page>> pages_;
};

}  // namespace stackbond
