#pragma once

#include <cstdint>
#include <memory>
#include <variant>

#include "base/ids.h"
#include "base/random.h"
#include "crypto/group_keyring.h"
#include "wire/reasons.h"

namespace stackbond {

// One thread of a server. `worker_index` is control_thread_index for the control thread.
struct PeerThread {
  ServerId server_id{};
  uint16_t worker_index = 0;

  friend bool operator==(const PeerThread&, const PeerThread&) = default;
};

inline constexpr uint16_t control_thread_index = 0xffff;
inline constexpr size_t peer_envelope_overhead = 48;
// Beyond this many sending threads, a receiver discards the key and replay window of the least recently heard one.
inline constexpr size_t max_peer_sender_count = 8192;

// Seals and opens the UDP datagrams between servers. Each thread has one instance, whose key derives from the group key
// and a random salt. The destination's worker index is the 32-bit value at worker_selector_offset.
class PeerEnvelope {
 public:
  struct Message {
    ServerId sender{};
    // Valid until the next call of open().
    ByteView payload;
    uint16_t sender_worker_index = 0;
  };

  // `random` must outlive the envelope, which draws a new salt after each `max_usage_bytes`.
  PeerEnvelope(const GroupKeyring& group_key, PeerThread self, RandomSource& random,
               uint64_t max_usage_bytes = GroupCipher::max_usage_bytes);
  ~PeerEnvelope();

  // `output` has payload.size() + peer_envelope_overhead bytes.
  void seal(PeerThread destination, ByteView payload, MutableByteView output);
  // Rejects a datagram that is malformed, forged, replayed or addressed to another thread.
  std::variant<Message, DropReason> open(ByteView datagram);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stackbond
