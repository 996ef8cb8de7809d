#include "ledger/etcd/page_range.h"

#include <algorithm>

namespace stackbond::etcd {

std::string make_range_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return prefix;
}

bool PageRange::advance(std::span<const KeyValue> page, bool has_more) {
  if (has_more && !page.empty()) {
    const std::string& last_key = page.back().key;
    const size_t common_size = std::ranges::mismatch(last_key, page.front().key).in1 - last_key.begin();
    // One byte more than the page's keys share gives the subtree in which the page has ended.
    shared_size_ = std::min(common_size + 1, last_key.size());
    start_ = last_key + '\0';
    return true;
  }
  start_ = get_end();
  if (shared_size_ == prefix_size_ || start_.size() <= prefix_size_) return false;
  shared_size_ = std::min(shared_size_, start_.size());
  if (page.size() < max_key_count / 16) --shared_size_;
  return true;
}

}  // namespace stackbond::etcd
