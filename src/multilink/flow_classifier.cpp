#include "multilink/flow_classifier.h"

#include <algorithm>

namespace stackbond {

FlowIdentity FlowClassifier::classify_fragment(const FlowIdentity& fragment, bool may_guess) {
  buckets_.resize(bucket_count_);
  Bucket& bucket = buckets_[(fragment.fragment_address_hash >> 1) % bucket_count_];
  if (!fragment.is_unmatched_fragment) {
    std::shift_right(bucket.begin(), bucket.end(), 1);
    return bucket.front() = fragment;
  }
  // A fragment that has overtaken its first one probably belongs to the latest fragmented flow between its addresses.
  const FlowIdentity* match = nullptr;
  for (const FlowIdentity& first : bucket) {
    if (first.fragment_address_hash != fragment.fragment_address_hash) continue;
    if (first.identification == fragment.identification) return first;
    if (may_guess && match == nullptr) match = &first;
  }
  return match != nullptr ? *match : fragment;
}

}  // namespace stackbond
