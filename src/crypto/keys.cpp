#include "crypto/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <unistd.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>

#include "base/bounded_file.h"
#include "crypto/primitives.h"

namespace stackbond {
namespace {

constexpr size_t wrapping_nonce_size = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr size_t wrapped_secret_size = wrapping_nonce_size + sizeof(Key) + crypto_aead_xchacha20poly1305_ietf_ABYTES;

[[noreturn]] void throw_file_error(int error_number, std::string_view action, const std::filesystem::path& path) {
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("cannot {} key file {}", action, path.string()));
}

}  // namespace

KeyPair KeyPair::from_private_key(const Key& private_key) {
  initialize_sodium();
  KeyPair pair{.private_key = private_key};
  STACKBOND_CHECK(crypto_scalarmult_base(pair.public_key.data(), private_key.data()) == 0);
  return pair;
}

void SystemRandom::fill_bytes(MutableByteView output) {
  initialize_sodium();
  if (!output.empty()) randombytes_buf(output.data(), output.size());
}

Key derive_key(const Key& secret, std::string_view label, ByteView context) {
  constexpr std::array<uint8_t, 1> separator{0};
  return compute_hmac(secret, {view_bytes(label), separator, context});
}

Mac compute_mac(const Key& secret, std::string_view label, ByteView message) {
  const Key digest = derive_key(secret, label, message);
  return ByteReader(digest).read_array<sizeof(Mac)>();
}

bool verify_mac(const Key& secret, std::string_view label, ByteView message, ByteView mac) {
  return mac.size() == sizeof(Mac) && crypto_verify_16(compute_mac(secret, label, message).data(), mac.data()) == 0;
}

Bytes wrap_secret(const Key& wrapping_key, const Key& secret, ByteView context, RandomSource& random) {
  Bytes wrapped(wrapped_secret_size);
  random.fill_bytes(MutableByteView(wrapped).first(wrapping_nonce_size));
  crypto_aead_xchacha20poly1305_ietf_encrypt(&wrapped[wrapping_nonce_size], nullptr, secret.data(), secret.size(),
                                             context.data(), context.size(), nullptr, wrapped.data(),
                                             wrapping_key.data());
  return wrapped;
}

std::optional<Key> unwrap_secret(const Key& wrapping_key, ByteView wrapped, ByteView context) {
  if (wrapped.size() != wrapped_secret_size) return std::nullopt;
  const ByteView sealed = wrapped.subspan(wrapping_nonce_size);
  Key secret{};
  const int status =
      crypto_aead_xchacha20poly1305_ietf_decrypt(secret.data(), nullptr, nullptr, sealed.data(), sealed.size(),
                                                 context.data(), context.size(), wrapped.data(), wrapping_key.data());
  return status == 0 ? std::optional(secret) : std::nullopt;
}

std::string encode_key(const Key& key) { return absl::Base64Escape(to_byte_string(key)); }

std::optional<Key> decode_key(std::string_view text) {
  std::string bytes;
  const auto stripped_text = absl::StripAsciiWhitespace({text.data(), text.size()});
  if (!absl::Base64Unescape(stripped_text, &bytes) || bytes.size() != sizeof(Key)) return std::nullopt;
  return ByteReader(view_bytes(bytes)).read_array<sizeof(Key)>();
}

std::string read_key_text(const std::filesystem::path& path) { return read_bounded_file(path, max_config_file_size); }

Key read_key_file(const std::filesystem::path& path) {
  const std::optional<Key> key = decode_key(read_key_text(path));
  if (!key) throw std::runtime_error(fmt::format("key file {} does not hold 32 bytes in base64", path.string()));
  return *key;
}

void write_key_file(const std::filesystem::path& path, const Key& key) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0) throw_file_error(errno, "create", path);
  const std::string text = encode_key(key) + '\n';
  errno = ENOSPC;  // A short write sets no error number.
  const bool is_written = write(descriptor, text.data(), text.size()) == std::ssize(text) && fsync(descriptor) == 0;
  const int error_number = errno;
  close(descriptor);
  if (is_written) return;
  unlink(path.c_str());
  throw_file_error(error_number, "write", path);
}

}  // namespace stackbond
