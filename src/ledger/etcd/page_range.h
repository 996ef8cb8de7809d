#pragma once

#include <span>
#include <string>

#include "ledger/store.h"

namespace stackbond::etcd {

// Returns the first key after all keys that start with `prefix`, or etcd's notation for the end of the key space.
std::string make_range_end(std::string prefix);

// The key range of the next page of a prefix. etcd counts every key of a requested range, whatever the limit, so pages
// that all extend to the end of the prefix take quadratic time. This range instead covers only the keys that share
// some leading bytes with its start. It narrows after a full page, and widens after a sparse one.
class PageRange {
 public:
  static constexpr size_t max_key_count = 10'000;

  explicit PageRange(const std::string& prefix)
      : start_(prefix), prefix_size_(prefix.size()), shared_size_(prefix.size()) {}

  [[nodiscard]] const std::string& get_start() const { return start_; }
  [[nodiscard]] std::string get_end() const { return make_range_end(start_.substr(0, shared_size_)); }
  // `has_more` says that the range has keys after `page`. Returns false if the whole prefix has been read.
  bool advance(std::span<const KeyValue> page, bool has_more);

 private:
  std::string start_;
  size_t prefix_size_;
  size_t shared_size_;
};

}  // namespace stackbond::etcd
