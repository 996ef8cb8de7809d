#include "crypto/openssl_gcm.h"

#include <openssl/evp.h>

namespace stackbond {
namespace {

// Fetches each algorithm once. EVP_aes_256_gcm() would repeat the provider lookup for every context.
const EVP_CIPHER* get_cipher(size_t key_size) {
  static const EVP_CIPHER* const aes_128 = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  static const EVP_CIPHER* const aes_256 = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  STACKBOND_CHECK(key_size == 16 || key_size == 32);
  return key_size == 16 ? aes_128 : aes_256;
}

}  // namespace

OpensslGcm::OpensslGcm(ByteView key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  STACKBOND_CHECK(context_ != nullptr);
  STACKBOND_CHECK(EVP_EncryptInit_ex2(context_.get(), get_cipher(key.size()), key.data(), nullptr, nullptr) == 1);
}

void OpensslGcm::seal(Nonce nonce, ByteView associated_data, ByteView plaintext, MutableByteView output) {
  STACKBOND_CHECK(output.size() == plaintext.size() + aead_tag_size);
  transform_message(true, nonce, associated_data, plaintext, output.data());
  STACKBOND_CHECK(finish_message());
  uint8_t* tag = &output[plaintext.size()];
  STACKBOND_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, aead_tag_size, tag) == 1);
}

bool OpensslGcm::open(Nonce nonce, ByteView associated_data, ByteView sealed, MutableByteView output) {
  if (sealed.size() < aead_tag_size) return false;
  STACKBOND_CHECK(output.size() == sealed.size() - aead_tag_size);
  auto tag = ByteReader(sealed.last(aead_tag_size)).read_array<aead_tag_size>();
  transform_message(false, nonce, associated_data, sealed.first(output.size()), output.data());
  STACKBOND_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, aead_tag_size, tag.data()) == 1);
  return finish_message();
}

void OpensslGcm::transform_message(bool is_encrypting, Nonce nonce, ByteView associated_data, ByteView input,
                                   uint8_t* output) {
  const auto update = [this](ByteView bytes, uint8_t* destination) {
    int size = 0;
    return bytes.empty() ||
           EVP_CipherUpdate(context_.get(), destination, &size, bytes.data(), static_cast<int>(bytes.size())) == 1;
  };
  const auto iv = nonce.to_bytes();
  STACKBOND_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, iv.data(), is_encrypting, nullptr) == 1);
  STACKBOND_CHECK(update(associated_data, nullptr) && update(input, output));
}

bool OpensslGcm::finish_message() {
  std::array<uint8_t, EVP_MAX_BLOCK_LENGTH> unused_output{};
  int size = 0;
  return EVP_CipherFinal_ex(context_.get(), unused_output.data(), &size) == 1;
}

}  // namespace stackbond
