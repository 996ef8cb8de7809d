#include "ctl/setup/secrets_backup.h"

#include <fmt/core.h>
#include <sodium.h>

#include "backup/backup.pb.h"
#include "base/bounded_file.h"
#include "crypto/keys.h"
#include "net/files.h"

namespace stackbond {
namespace {

// A salt, a nonce and a secret box follow. The box holds a backup.Block with an entry for each file.
constexpr std::string_view secrets_header = "stackbond secrets backup 1\n";
constexpr size_t nonce_offset = secrets_header.size() + crypto_pwhash_argon2id_SALTBYTES;
constexpr size_t box_offset = nonce_offset + crypto_secretbox_NONCEBYTES;
// Part of the format. libsodium calls them moderate.
constexpr uint64_t argon2_pass_count = 3;
constexpr size_t argon2_memory_size = 256 << 20;
constexpr size_t min_passphrase_size = 16;

// `bytes` begins with the header and the salt.
Key derive_passphrase_key(const std::string& passphrase, ByteView bytes) {
  static_assert(sizeof(Key) == crypto_secretbox_KEYBYTES);
  Key key{};
  if (sodium_init() < 0 || crypto_pwhash_argon2id(key.data(), key.size(), passphrase.data(), passphrase.size(),
                                                  &bytes[secrets_header.size()], argon2_pass_count, argon2_memory_size,
                                                  crypto_pwhash_argon2id_ALG_ARGON2ID13) != 0) {
    throw std::runtime_error(
        fmt::format("cannot allocate {} MiB to derive the passphrase's key", argon2_memory_size >> 20));
  }
  return key;
}

bool is_safe_relative_path(const std::filesystem::path& path) {
  const std::filesystem::path name = path.filename();
  return !name.empty() && name != "." && name != ".." && (path == name || path.parent_path() == "secrets");
}

}  // namespace

std::string read_passphrase(const std::filesystem::path& path) {
  const std::string text = read_bounded_file(path, max_config_file_size);
  std::string passphrase = text.substr(0, text.find_first_of("\r\n"));
  if (passphrase.size() < min_passphrase_size) {
    throw std::invalid_argument(fmt::format("the passphrase in the first line of {} has {} bytes: expected at least {}",
                                            path.string(), passphrase.size(), min_passphrase_size));
  }
  return passphrase;
}

std::string encrypt_secrets(const SecretFiles& files, const std::string& passphrase) {
  backup::Block block;
  for (const auto& [path, content] : files) {
    backup::Block::Entry& entry = *block.add_entries();
    entry.set_key(path);
    entry.set_value(content);
  }
  const std::string plaintext = block.SerializeAsString();
  Bytes bytes(secrets_header.begin(), secrets_header.end());
  bytes.resize(box_offset + crypto_secretbox_MACBYTES + plaintext.size());
  SystemRandom().fill_bytes(MutableByteView(bytes).subspan(secrets_header.size(), box_offset - secrets_header.size()));
  crypto_secretbox_easy(&bytes[box_offset], view_bytes(plaintext).data(), plaintext.size(), &bytes[nonce_offset],
                        derive_passphrase_key(passphrase, bytes).data());
  return {bytes.begin(), bytes.end()};
}

SecretFiles decrypt_secrets(const std::string& bytes, const std::string& passphrase) {
  if (!bytes.starts_with(secrets_header))
    throw std::invalid_argument("the file was not written by `stackbondctl init --passphrase-file`");
  if (bytes.size() <= box_offset + crypto_secretbox_MACBYTES) throw std::invalid_argument("the file is truncated");
  const ByteView input = view_bytes(bytes);
  Bytes plaintext(bytes.size() - box_offset - crypto_secretbox_MACBYTES);
  backup::Block block;
  if (crypto_secretbox_open_easy(plaintext.data(), &input[box_offset], bytes.size() - box_offset, &input[nonce_offset],
                                 derive_passphrase_key(passphrase, input).data()) != 0 ||
      !block.ParseFromArray(plaintext.data(), static_cast<int>(plaintext.size()))) {
    throw std::invalid_argument("the passphrase is wrong, or the file is damaged");
  }
  SecretFiles files;
  for (const backup::Block::Entry& entry : block.entries()) {
    if (!is_safe_relative_path(entry.key()))
      throw std::invalid_argument("the file names a path outside the output directory");
    files[entry.key()] = entry.value();
  }
  return files;
}

SecretFiles read_secret_files(const std::filesystem::path& output_directory) {
  SecretFiles files;
  for (const std::filesystem::directory_entry& entry :
       std::filesystem::directory_iterator(output_directory / "secrets")) {
    if (entry.is_regular_file()) files["secrets" / entry.path().filename()] = read_whole_file(entry.path());
  }
  return files;
}

void write_secret_files(const SecretFiles& files, const std::filesystem::path& output_directory) {
  for (const auto& [path, content] : files) {
    if (exists(output_directory / path) && read_whole_file(output_directory / path) != content) {
      throw std::runtime_error(fmt::format("{} exists with other contents: choose another --output-directory",
                                           (output_directory / path).string()));
    }
  }
  // With this directory, `init` fails for a missing key instead of creating a new one.
  create_private_directory(output_directory);
  create_private_directory(output_directory / "secrets");
  for (const auto& [path, content] : files) write_file_atomically(output_directory / path, content);
}

}  // namespace stackbond
