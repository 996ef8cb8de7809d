#pragma once

#include <initializer_list>
#include <optional>

#include "base/bytes.h"
#include "crypto/keys.h"

namespace stackbond {

// Selects libsodium's implementations for this CPU. Idempotent and thread-safe.
void initialize_sodium();

// Both hash the concatenation of `parts`.
Key compute_sha256(std::initializer_list<ByteView> parts);
Key compute_hmac(const Key& secret, std::initializer_list<ByteView> parts);

// X25519. Returns nothing if `public_key` has low order.
std::optional<Key> compute_shared_secret(const Key& private_key, const Key& public_key);

}  // namespace stackbond
