#pragma once

#include <openssl/types.h>

#include <memory>

#include "crypto/aead.h"

namespace stackbond {

// AES-GCM through OpenSSL, with the contract of Aead. The handshake uses it on every CPU.
class OpensslGcm {
 public:
  // `key` has 16 or 32 bytes.
  explicit OpensslGcm(ByteView key);

  void seal(Nonce nonce, ByteView associated_data, ByteView plaintext, MutableByteView output);
  [[nodiscard]] bool open(Nonce nonce, ByteView associated_data, ByteView sealed, MutableByteView output);

 private:
  void transform_message(bool is_encrypting, Nonce nonce, ByteView associated_data, ByteView input, uint8_t* output);
  [[nodiscard]] bool finish_message();

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

}  // namespace stackbond
