#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/random.h"

namespace stackbond {

// A symmetric secret, an X25519 private key or an X25519 public key.
using Key = std::array<uint8_t, 32>;
using Mac = std::array<uint8_t, 16>;

struct KeyPair {
  Key private_key{};
  Key public_key{};

  static KeyPair from_private_key(const Key& private_key);
};

// The operating system's generator. Thread-safe.
class SystemRandom final : public RandomSource {
 public:
  void fill_bytes(MutableByteView output) override;
};

// Returns HMAC-SHA256(secret, label || 0x00 || context).
Key derive_key(const Key& secret, std::string_view label, ByteView context = {});

// Returns the first 16 bytes of derive_key(secret, label, message).
Mac compute_mac(const Key& secret, std::string_view label, ByteView message);
// Compares in constant time.
bool verify_mac(const Key& secret, std::string_view label, ByteView message, ByteView mac);

// Encrypts `secret` for storage with XChaCha20-Poly1305 and a random nonce, bound to `context`.
Bytes wrap_secret(const Key& wrapping_key, const Key& secret, ByteView context, RandomSource& random);
std::optional<Key> unwrap_secret(const Key& wrapping_key, ByteView wrapped, ByteView context);

// The text form of a key is base64. Decoding ignores surrounding white space.
std::string encode_key(const Key& key);
std::optional<Key> decode_key(std::string_view text);

// These throw std::runtime_error with the path and the cause. Writing uses mode 0600 and never overwrites.
std::string read_key_text(const std::filesystem::path& path);
Key read_key_file(const std::filesystem::path& path);
void write_key_file(const std::filesystem::path& path, const Key& key);

}  // namespace stackbond
