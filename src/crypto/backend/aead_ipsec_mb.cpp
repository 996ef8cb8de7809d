#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <utility>

#include "base/prefetch.h"
#include "crypto/aead.h"
#include "crypto/openssl_gcm.h"

namespace stackbond {
namespace {

// Returns null on a CPU that the library does not support, such as one without AES-NI. The GCM functions read only the
// manager's function table, so all threads share one.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* result = alloc_mb_mgr(0);
    STACKBOND_CHECK(result != nullptr);
    init_mb_mgr_auto(result, nullptr);
    if (imb_get_errno(result) != 0) free_mb_mgr(std::exchange(result, nullptr));
    return result;
  }();
  return manager;
}

bool are_tags_equal(const uint8_t* first, const uint8_t* second) {
  using boost::endian::load_little_u64;
  // One branch on the combined difference: the time does not depend on the position of a mismatch.
  return ((load_little_u64(first) ^ load_little_u64(second)) |
          (load_little_u64(first + 8) ^ load_little_u64(second + 8))) == 0;
}

}  // namespace

struct Aead::State {
  alignas(64) gcm_key_data key_schedule{};
  // Takes its place without a manager.
  std::unique_ptr<OpensslGcm> portable_cipher;

  ~State() { sodium_memzero(&key_schedule, sizeof key_schedule); }
};

Aead::Aead(const Key& key) : state_(std::make_unique<State>()) {
  if (get_manager() == nullptr) {
    state_->portable_cipher = std::make_unique<OpensslGcm>(ByteView(key).first(16));
  } else {
    IMB_AES128_GCM_PRE(get_manager(), key.data(), &state_->key_schedule);
  }
}

Aead::Aead(Aead&& other) noexcept = default;
Aead& Aead::operator=(Aead&& other) noexcept = default;
Aead::~Aead() = default;

// A short message needs only the 11 round keys, and the lowest powers of the hash key, which come last.
void Aead::prefetch_key(size_t message_size) const {
  constexpr size_t part_size = 3 * cache_line_size;
  const size_t power_size = std::clamp(message_size, part_size, sizeof(gcm_key_data) - part_size);
  const auto* const bytes = reinterpret_cast<const uint8_t*>(&state_->key_schedule);
  prefetch_memory(bytes, part_size);
  prefetch_memory(bytes + sizeof(gcm_key_data) - power_size, power_size);
}

void Aead::seal(Nonce nonce, ByteView associated_data, ByteView plaintext, MutableByteView output) const {
  if (get_manager() == nullptr) return state_->portable_cipher->seal(nonce, associated_data, plaintext, output);
  STACKBOND_CHECK(output.size() == plaintext.size() + aead_tag_size);
  gcm_context_data context;
  IMB_AES128_GCM_ENC(get_manager(), &state_->key_schedule, &context, output.data(), plaintext.data(), plaintext.size(),
                     nonce.to_bytes().data(), associated_data.data(), associated_data.size(), &output[plaintext.size()],
                     aead_tag_size);
}

bool Aead::open(Nonce nonce, ByteView associated_data, ByteView sealed, MutableByteView output) const {
  if (get_manager() == nullptr) return state_->portable_cipher->open(nonce, associated_data, sealed, output);
  if (sealed.size() < aead_tag_size) return false;
  STACKBOND_CHECK(output.size() == sealed.size() - aead_tag_size);
  gcm_context_data context;
  std::array<uint8_t, aead_tag_size> tag{};
  IMB_AES128_GCM_DEC(get_manager(), &state_->key_schedule, &context, output.data(), sealed.data(), output.size(),
                     nonce.to_bytes().data(), associated_data.data(), associated_data.size(), tag.data(), tag.size());
  return are_tags_equal(tag.data(), &sealed[output.size()]);
}

}  // namespace stackbond
