#pragma once

#include <map>
#include <span>
#include <string>

#include "lab/deployment/fabric.h"

namespace stackbond::lab {

// Applies packet filters with nftables where the packets arrive, so that no sender learns of a drop. Only the core
// drops its own.
class FaultFilter {
 public:
  // Replaces the filters of the previous call. Throws std::runtime_error if `nft` or `ip` fails.
  void set_filters(const Fabric& fabric, std::span<const PacketFilter> filters);

 private:
  struct HostSettings {
    std::string rules;
    std::string egress_rules;
    // A segmentation-offload buffer crosses the fabric whole, and a filter would judge it as one packet.
    bool is_segmenting = false;

    friend bool operator==(const HostSettings&, const HostSettings&) = default;
  };

  std::map<FabricHost, HostSettings> settings_;
};

}  // namespace stackbond::lab
