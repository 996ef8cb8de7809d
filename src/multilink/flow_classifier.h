#pragma once

#include <array>
#include <vector>

#include "multilink/ip_packet.h"

namespace stackbond {

// Identifies the flows of packets. Only the first fragment of an IP datagram has ports, so it remembers the flows of
// the latest first fragments for the fragments that follow them. It allocates nothing before the first fragment.
class FlowClassifier {
 public:
  // The pairs of addresses share `bucket_count` buckets.
  explicit FlowClassifier(size_t bucket_count) : bucket_count_(bucket_count) {}

  // With `may_guess`, a fragment whose first one is unknown gets the latest fragmented flow between its addresses.
  FlowIdentity classify_packet(ByteView packet, bool may_guess = true) {
    FlowIdentity identity = identify_flow(packet);
    if (identity.fragment_address_hash != 0) [[unlikely]]
      identity = classify_fragment(identity, may_guess);
    return identity;
  }
  // Call it for a packet whose flow is not needed.
  void observe_packet(ByteView packet) {
    if (may_be_ip_fragment(packet)) classify_packet(packet);
  }

 private:
  // The latest first fragments, newest first.
  using Bucket = std::array<FlowIdentity, 32>;

  FlowIdentity classify_fragment(const FlowIdentity& fragment, bool may_guess);

  size_t bucket_count_;
  std::vector<Bucket> buckets_;
};

}  // namespace stackbond
