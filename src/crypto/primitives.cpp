#include "crypto/primitives.h"

#include <sodium.h>

namespace stackbond {

void initialize_sodium() {
  static const int status = sodium_init();
  STACKBOND_CHECK(status >= 0);
}

Key compute_sha256(std::initializer_list<ByteView> parts) {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  for (const ByteView part : parts) crypto_hash_sha256_update(&state, part.data(), part.size());
  Key digest{};
  crypto_hash_sha256_final(&state, digest.data());
  return digest;
}

Key compute_hmac(const Key& secret, std::initializer_list<ByteView> parts) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, secret.data(), secret.size());
  for (const ByteView part : parts) crypto_auth_hmacsha256_update(&state, part.data(), part.size());
  Key digest{};
  crypto_auth_hmacsha256_final(&state, digest.data());
  return digest;
}

std::optional<Key> compute_shared_secret(const Key& private_key, const Key& public_key) {
  initialize_sodium();
  Key secret{};
  if (crypto_scalarmult(secret.data(), private_key.data(), public_key.data()) != 0) return std::nullopt;
  return secret;
}

}  // namespace stackbond
