#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/io.h"
#include "base/random.h"
#include "crypto/group_keyring.h"

namespace stackbond {

enum class StreamPurpose : uint8_t { trunk, management, standby, witness };

// Covers the messages of every purpose. It rises when two releases can no longer read each other's.
inline constexpr uint8_t stream_version = 4;
inline constexpr size_t max_stream_message_size = 1 << 20;

// Authenticated, encrypted messages over one TCP connection between holders of the group key. Each side first sends a
// version, the purpose and a random nonce. The keys derive from both nonces, so a recorded connection cannot be
// replayed.
class SecureStream {
 public:
  // Returns memory for the plaintext of one message, or nothing to let the stream use its own.
  using BufferAllocator = std::function<MutableByteView(size_t size)>;

  // The connecting side passes `purpose` and sends its hello at once. The accepting side passes nothing. Both pass
  // the same `max_usage_bytes`, after which a direction changes its key.
  SecureStream(const GroupKeyring& group_key, std::optional<StreamPurpose> purpose, StreamTransport& transport,
               StreamId stream_id, RandomSource& random, uint64_t max_usage_bytes = GroupCipher::max_usage_bytes);
  SecureStream(SecureStream&& other) noexcept;
  SecureStream& operator=(SecureStream&& other) noexcept;
  ~SecureStream();

  // Calls `handle_message` for each complete message; it may call send_message(). Returns false on a wrong version, a
  // wrong key, an oversized message or a false result of `handle_message`. The caller must then close the stream.
  [[nodiscard]] bool handle_data(ByteView data, const std::function<bool(ByteView)>& handle_message,
                                 const BufferAllocator& allocate_buffer = {});

  // True once the peer's hello has arrived. Only a message proves that the peer has the key.
  [[nodiscard]] bool is_ready() const;
  // Returns stream_version unless the peer's hello has named another.
  [[nodiscard]] uint8_t get_peer_version() const;
  // Requires is_ready(). An empty message is valid.
  void send_message(ByteView message);
  // Requires is_ready().
  [[nodiscard]] StreamPurpose get_purpose() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stackbond
