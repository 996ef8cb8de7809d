#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "crypto/aead.h"

namespace stackbond {

// The group keys of one process. The first, primary key encrypts, and every key decrypts. Copies share their keys, so
// set_keys() reaches every user of the keyring. Thread-safe.
class GroupKeyring {
 public:
  // Bounds the work that a forged message causes.
  static constexpr size_t max_key_count = 2;

  GroupKeyring() : GroupKeyring(Key{}) {}
  GroupKeyring(const Key& key) : GroupKeyring(std::vector{key}) {}  // NOLINT(google-explicit-constructor)
  // Here and in set_keys(), `keys` has 1 to max_key_count elements.
  explicit GroupKeyring(std::vector<Key> keys) : state_(std::make_shared<State>()) { set_keys(std::move(keys)); }

  void set_keys(std::vector<Key> keys);
  [[nodiscard]] std::vector<Key> get_keys() const;
  // Rises with each set_keys(). Lock-free.
  [[nodiscard]] uint64_t get_version() const { return state_->version.load(std::memory_order_acquire); }

  friend bool operator==(const GroupKeyring& first, const GroupKeyring& second) {
    return first.get_keys() == second.get_keys();
  }

 private:
  struct State {
    std::atomic<uint64_t> version = 0;
    std::mutex mutex;
    std::vector<Key> keys;
  };

  std::shared_ptr<State> state_;
};

// Reads one key per line, the primary key first. Throws std::runtime_error with the path and the cause.
std::vector<Key> read_group_key_file(const std::filesystem::path& path);

// An Aead under derive_key(group key, label, context) that follows the changes of a keyring. One thread uses an
// instance at a time.
class GroupCipher {
 public:
  // A sender changes `context` after this many bytes, which is below the AES-GCM limit of RFC 8446, section 5.5.
  static constexpr uint64_t max_usage_bytes = uint64_t{1} << 37;
  // Returns what a message of `size` bytes counts towards max_usage_bytes, including its partial and its tag block.
  static constexpr uint64_t get_usage_bytes(size_t size) { return size + 2 * aead_tag_size; }

  // `label` must outlive the cipher.
  GroupCipher(GroupKeyring keyring, std::string_view label, ByteView context)
      : keyring_(std::move(keyring)), label_(label), context_(context.begin(), context.end()) {}

  // Like the functions of Aead, except that the output of open() must not overlap `sealed`.
  void seal(Nonce nonce, ByteView associated_data, ByteView plaintext, MutableByteView output);
  [[nodiscard]] bool open(Nonce nonce, ByteView associated_data, ByteView sealed, MutableByteView output);

 private:
  void derive_ciphers();

  GroupKeyring keyring_;
  std::string_view label_;
  Bytes context_;
  uint64_t keyring_version_ = 0;
  // In the order of the keyring.
  std::vector<Aead> ciphers_;
  // The cipher that opened the latest message, which open() tries first.
  size_t open_index_ = 0;
};

}  // namespace stackbond
