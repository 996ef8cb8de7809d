#include "crypto/group_keyring.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace stackbond {

void GroupKeyring::set_keys(std::vector<Key> keys) {
  STACKBOND_CHECK(!keys.empty() && keys.size() <= max_key_count);
  const std::scoped_lock lock(state_->mutex);
  state_->keys = std::move(keys);
  ++state_->version;
}

std::vector<Key> GroupKeyring::get_keys() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->keys;
}

std::vector<Key> read_group_key_file(const std::filesystem::path& path) {
  const std::vector<std::string> lines = absl::StrSplit(read_key_text(path), '\n', absl::SkipWhitespace());
  std::vector<Key> keys;
  for (const std::string& line : lines) {
    if (const auto key = decode_key(line)) keys.push_back(*key);
  }
  if (keys.empty() || keys.size() != lines.size() || keys.size() > GroupKeyring::max_key_count) {
    throw std::runtime_error(fmt::format("key file {} does not hold 32 bytes in base64 on each of 1 to {} lines",
                                         path.string(), GroupKeyring::max_key_count));
  }
  return keys;
}

void GroupCipher::seal(Nonce nonce, ByteView associated_data, ByteView plaintext, MutableByteView output) {
  if (keyring_.get_version() != keyring_version_) derive_ciphers();
  ciphers_.front().seal(nonce, associated_data, plaintext, output);
}

bool GroupCipher::open(Nonce nonce, ByteView associated_data, ByteView sealed, MutableByteView output) {
  if (keyring_.get_version() != keyring_version_) derive_ciphers();
  for (size_t attempt = 0; attempt < ciphers_.size(); ++attempt) {
    if (ciphers_[open_index_].open(nonce, associated_data, sealed, output)) return true;
    open_index_ = (open_index_ + 1) % ciphers_.size();
  }
  return false;
}

void GroupCipher::derive_ciphers() {
  keyring_version_ = keyring_.get_version();
  ciphers_.clear();
  open_index_ = 0;
  for (const Key& key : keyring_.get_keys()) ciphers_.emplace_back(derive_key(key, label_, context_));
}

}  // namespace stackbond
