#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "base/time.h"

namespace stackbond::lab {

// The end that sends.
enum class Side { owner, agent };

constexpr Side get_peer(Side side) { return side == Side::owner ? Side::agent : Side::owner; }

// Carries the packets of modelled flows in virtual time.
class FlowNetwork {
 public:
  using PacketHandler = std::function<void(ByteView packet)>;

  virtual ~FlowNetwork() = default;
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  virtual void schedule_action(TimePoint time, std::function<void()> action) = 0;
  virtual void send_packet(Side sender, ByteView packet) = 0;
  // Returns a new UDP or TCP source port. Delivered IPv4 packets that have it go to `handler`.
  virtual uint16_t add_flow(PacketHandler handler) = 0;
};

}  // namespace stackbond::lab
