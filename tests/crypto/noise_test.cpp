#include "crypto/noise.h"

#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "crypto/openssl_gcm.h"
#include "tests/crypto/hex.h"

namespace stackbond {
namespace {

void expect_transport_messages(const nlohmann::json& messages, const NoiseResult& result) {
  for (size_t index = 2; index < messages.size(); ++index) {
    const Bytes payload = decode_hex(messages[index]["payload"]);
    Bytes sealed(payload.size() + aead_tag_size);
    OpensslGcm(index % 2 == 0 ? result.initiator_key : result.responder_key)
        .seal({.counter = index / 2 - 1}, {}, payload, sealed);
    EXPECT_EQ(sealed, decode_hex(messages[index]["ciphertext"])) << "index=" << index;
  }
}

TEST(Noise, MatchesPublishedVector) {
  const std::string path = STACKBOND_SOURCE_DIRECTORY "/../shared/data/noise_ik_vectors.json";
  std::ifstream file(path);
  ASSERT_TRUE(file) << path << " is absent";
  const nlohmann::json vector = nlohmann::json::parse(file)["vectors"][0];
  ASSERT_EQ(vector["protocol_name"], "Noise_IK_25519_AESGCM_SHA256");
  const nlohmann::json& messages = vector["messages"];

  const KeyPair initiator_keys = KeyPair::from_private_key(decode_hex_key(vector["init_static"]));
  const NoiseInitiator initiator(initiator_keys, decode_hex_key(vector["init_remote_static"]),
                                 decode_hex_key(vector["init_ephemeral"]), decode_hex(vector["init_prologue"]),
                                 decode_hex(messages[0]["payload"]));
  EXPECT_EQ(initiator.get_request(), decode_hex(messages[0]["ciphertext"]));

  const auto responder = NoiseResponder::read_request(KeyPair::from_private_key(decode_hex_key(vector["resp_static"])),
                                                      decode_hex(vector["resp_prologue"]), initiator.get_request());
  ASSERT_TRUE(responder);
  EXPECT_EQ(responder->get_initiator_public_key(), initiator_keys.public_key);
  EXPECT_EQ(responder->get_payload(), decode_hex(messages[0]["payload"]));
  const auto sent =
      responder->write_response(decode_hex_key(vector["resp_ephemeral"]), decode_hex(messages[1]["payload"])).value();
  EXPECT_EQ(sent.message, decode_hex(messages[1]["ciphertext"]));

  const auto received = initiator.read_response(sent.message);
  ASSERT_TRUE(received);
  EXPECT_EQ(received->payload, decode_hex(messages[1]["payload"]));
  for (const NoiseResult& result : {sent.result, received->result}) {
    EXPECT_EQ(result.handshake_hash, decode_hex_key(vector["handshake_hash"]));
    expect_transport_messages(messages, result);
  }
}

class NoiseHandshake : public testing::Test {
 protected:
  SeededRandom random_{1};
  KeyPair initiator_keys_ = KeyPair::from_private_key(random_.generate_array<32>());
  KeyPair responder_keys_ = KeyPair::from_private_key(random_.generate_array<32>());
  NoiseInitiator initiator_{initiator_keys_, responder_keys_.public_key, random_.generate_array<32>(), {}, Bytes{1}};
};

TEST_F(NoiseHandshake, RejectsModifiedOrTruncatedRequest) {
  const Bytes& request = initiator_.get_request();
  for (size_t index = 0; index < request.size(); ++index) {
    Bytes modified = request;
    modified[index] ^= 0x80;
    EXPECT_FALSE(NoiseResponder::read_request(responder_keys_, {}, modified)) << "index=" << index;
    EXPECT_FALSE(NoiseResponder::read_request(responder_keys_, {}, ByteView(request).first(index)));
  }
  EXPECT_FALSE(NoiseResponder::read_request(responder_keys_, Bytes{1}, request));
  EXPECT_FALSE(NoiseResponder::read_request(initiator_keys_, {}, request));
}

TEST_F(NoiseHandshake, AcceptsResponseAfterForgedOnes) {
  const auto responder = NoiseResponder::read_request(responder_keys_, {}, initiator_.get_request());
  ASSERT_TRUE(responder);
  const auto sent = responder->write_response(random_.generate_array<32>(), {}).value();
  for (size_t index = 0; index < sent.message.size(); ++index) {
    Bytes modified = sent.message;
    modified[index] ^= 0x80;
    EXPECT_FALSE(initiator_.read_response(modified)) << "index=" << index;
    EXPECT_FALSE(initiator_.read_response(ByteView(sent.message).first(index)));
  }
  const auto received = initiator_.read_response(sent.message);
  ASSERT_TRUE(received);
  EXPECT_EQ(received->result.initiator_key, sent.result.initiator_key);
  EXPECT_EQ(received->result.responder_key, sent.result.responder_key);
}

TEST_F(NoiseHandshake, ImportedStateCompletesTheHandshake) {
  const Bytes state =
      NoiseResponder::read_request(responder_keys_, {}, initiator_.get_request()).value().export_state();
  const NoiseResponder responder = NoiseResponder::import_state(state).value();
  EXPECT_EQ(responder.get_initiator_public_key(), initiator_keys_.public_key);
  EXPECT_EQ(responder.get_payload(), Bytes{1});
  const auto sent = responder.write_response(random_.generate_array<32>(), {}).value();
  EXPECT_EQ(initiator_.read_response(sent.message).value().result.initiator_key, sent.result.initiator_key);
  EXPECT_FALSE(NoiseResponder::import_state(ByteView(state).first(4 * sizeof(Key) - 1)));
  EXPECT_FALSE(NoiseResponder::import_state(Bytes(state.size())).value().write_response(Key{1}, {}));
}

TEST_F(NoiseHandshake, RejectionIsAuthenticForItsRequestOnly) {
  const NoiseResponder responder = NoiseResponder::read_request(responder_keys_, {}, initiator_.get_request()).value();
  const Bytes rejection = responder.write_rejection(random_.generate_array<32>(), Bytes{7});
  EXPECT_EQ(initiator_.read_rejection(rejection), Bytes{7});
  EXPECT_FALSE(initiator_.read_response(rejection));
  for (size_t index = 0; index < rejection.size(); ++index) {
    Bytes modified = rejection;
    modified[index] ^= 0x80;
    EXPECT_FALSE(initiator_.read_rejection(modified)) << "index=" << index;
    EXPECT_FALSE(initiator_.read_rejection(ByteView(rejection).first(index)));
  }
  const NoiseInitiator other(initiator_keys_, responder_keys_.public_key, random_.generate_array<32>(), {}, Bytes{1});
  EXPECT_FALSE(other.read_rejection(rejection));
}

TEST_F(NoiseHandshake, RejectsLowOrderKeys) {
  EXPECT_THROW(NoiseInitiator(initiator_keys_, Key{}, Key{1}, {}, {}), std::invalid_argument);
  EXPECT_FALSE(NoiseResponder::read_request(responder_keys_, {}, Bytes(noise_request_overhead)));
  EXPECT_FALSE(initiator_.read_response(Bytes(noise_response_overhead)));
}

}  // namespace
}  // namespace stackbond
