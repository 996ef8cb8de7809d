#include "multilink/packet.h"

namespace stackbond {

bool FragmentSet::insert(uint16_t begin, uint16_t end) {
  std::array<Range, max_range_count + 1> merged{};
  size_t count = 0;
  size_t index = 0;
  for (; index < count_ && ranges_[index].end < begin; ++index) merged[count++] = ranges_[index];
  for (; index < count_ && ranges_[index].begin <= end; ++index) {
    begin = std::min(begin, ranges_[index].begin);
    end = std::max(end, ranges_[index].end);
  }
  merged[count++] = {begin, end};
  for (; index < count_; ++index) merged[count++] = ranges_[index];
  if (count > max_range_count) return false;
  std::copy_n(merged.begin(), max_range_count, ranges_.begin());
  count_ = static_cast<uint8_t>(count);
  return true;
}

}  // namespace stackbond
