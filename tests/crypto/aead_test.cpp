#include "crypto/aead.h"

#include <gtest/gtest.h>

#include "crypto/openssl_gcm.h"
#include "tests/crypto/hex.h"

namespace stackbond {
namespace {

// Test case 2 of the GCM specification.
TEST(Aead, MatchesKnownAnswer) {
  Bytes sealed(16 + aead_tag_size);
  Aead(Key{}).seal({}, {}, Bytes(16), sealed);
  EXPECT_EQ(sealed, decode_hex("0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf"));
}

TEST(Aead, InteroperatesWithOpensslInPlace) {
  SeededRandom random(1);
  const Key key = random.generate_array<32>();
  const Aead aead(key);
  OpensslGcm reference(ByteView(key).first(16));
  for (size_t size = 0; size <= 1600; ++size) {
    Bytes plaintext(size);
    Bytes associated_data(size % 40);
    random.fill_bytes(plaintext);
    random.fill_bytes(associated_data);
    const Nonce nonce{static_cast<uint32_t>(size), random.generate_uint64()};
    Bytes expected(size + aead_tag_size);
    reference.seal(nonce, associated_data, plaintext, expected);

    Bytes buffer = plaintext;
    buffer.resize(size + aead_tag_size);
    const MutableByteView text = MutableByteView(buffer).first(size);
    aead.seal(nonce, associated_data, text, buffer);
    ASSERT_EQ(buffer, expected) << "size=" << size;
    ASSERT_TRUE(aead.open(nonce, associated_data, buffer, text));
    ASSERT_TRUE(std::ranges::equal(text, plaintext));
    ASSERT_TRUE(reference.open(nonce, associated_data, expected, text));
  }
}

TEST(Aead, RejectsEveryModification) {
  const Aead aead(Key{1});
  const Bytes associated_data{1, 2, 3};
  Bytes plaintext(20, 7);
  Bytes sealed(plaintext.size() + aead_tag_size);
  aead.seal({1, 2}, associated_data, plaintext, sealed);
  for (size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    Bytes modified = sealed;
    modified[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(aead.open({1, 2}, associated_data, modified, plaintext)) << "bit=" << bit;
  }
  EXPECT_FALSE(aead.open({2, 2}, associated_data, sealed, plaintext));
  EXPECT_FALSE(aead.open({1, 3}, associated_data, sealed, plaintext));
  EXPECT_FALSE(aead.open({1, 2}, {}, sealed, plaintext));
  EXPECT_FALSE(aead.open({1, 2}, associated_data, ByteView(sealed).first(aead_tag_size - 1), {}));
  EXPECT_TRUE(aead.open({1, 2}, associated_data, sealed, plaintext));
}

TEST(Aead, AuthenticatesEmptyMessage) {
  const Aead aead(Key{1});
  Bytes sealed(aead_tag_size);
  EXPECT_FALSE(aead.open({}, {}, sealed, {}));
  aead.seal({}, {}, {}, sealed);
  EXPECT_TRUE(aead.open({}, {}, sealed, {}));
}

}  // namespace
}  // namespace stackbond
