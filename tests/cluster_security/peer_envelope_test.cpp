#include "wire/peer_envelope.h"

#include <gtest/gtest.h>

#include <set>

#include "wire/channel_header.h"

namespace stackbond {
namespace {

constexpr Key group_key{1};
constexpr PeerThread sender_thread{ServerId{1}, control_thread_index};
constexpr PeerThread receiver_thread{ServerId{2}, 3};

Bytes seal_datagram(PeerEnvelope& envelope, PeerThread destination = receiver_thread) {
  const ByteView payload = view_bytes("payload");
  Bytes datagram(payload.size() + peer_envelope_overhead);
  envelope.seal(destination, payload, datagram);
  return datagram;
}

class PeerEnvelopeTest : public testing::Test {
 protected:
  // Returns the payload or the name of the drop reason.
  std::string open_datagram(ByteView datagram) {
    const auto result = receiver_.open(datagram);
    if (const auto* reason = std::get_if<DropReason>(&result)) return std::string(get_name(*reason));
    EXPECT_EQ(std::get<PeerEnvelope::Message>(result).sender, sender_thread.server_id);
    return to_byte_string(std::get<PeerEnvelope::Message>(result).payload);
  }

  SeededRandom random_{1};
  PeerEnvelope sender_{group_key, sender_thread, random_};
  PeerEnvelope receiver_{group_key, receiver_thread, random_};
};

TEST_F(PeerEnvelopeTest, AcceptsReorderedDatagramsOnce) {
  const Bytes first = seal_datagram(sender_);
  // Traffic to other destinations does not advance this destination's window.
  for (int count = 0; count < 5000; ++count) seal_datagram(sender_, {ServerId{2}, 4});
  const Bytes second = seal_datagram(sender_);
  EXPECT_EQ(ByteReader(ByteView(first).subspan(worker_selector_offset)).read<uint32_t>(), 3);
  EXPECT_EQ(open_datagram(second), "payload");
  EXPECT_EQ(open_datagram(first), "payload");
  EXPECT_EQ(open_datagram(first), "replayed");
  EXPECT_EQ(open_datagram(second), "replayed");
}

TEST_F(PeerEnvelopeTest, RejectsModifiedDatagramsWithoutChangingState) {
  const Bytes datagram = seal_datagram(sender_);
  for (size_t index = 0; index < datagram.size(); ++index) {
    Bytes modified = datagram;
    modified[index] ^= 0x40;
    EXPECT_EQ(open_datagram(modified), index == 0 ? "unsupported_version" : index < 8 ? "malformed" : "forged");
    EXPECT_EQ(open_datagram(ByteView(datagram).first(index)), index < peer_envelope_overhead ? "malformed" : "forged");
  }
  EXPECT_EQ(open_datagram(datagram), "payload");
}

TEST_F(PeerEnvelopeTest, RejectsOtherGroupAndOtherDestination) {
  PeerEnvelope other_group(Key{2}, sender_thread, random_);
  EXPECT_EQ(open_datagram(seal_datagram(other_group)), "forged");
  EXPECT_EQ(open_datagram(seal_datagram(sender_, {ServerId{2}, 4})), "malformed");
  EXPECT_EQ(open_datagram(seal_datagram(sender_, {ServerId{3}, 3})), "malformed");
}

TEST_F(PeerEnvelopeTest, NeverRepeatsKeyStream) {
  PeerEnvelope restarted_sender(group_key, sender_thread, random_);
  std::set<std::string> ciphertexts;
  for (PeerEnvelope* envelope : {&sender_, &restarted_sender, &receiver_}) {
    for (const PeerThread destination : {receiver_thread, receiver_thread, {ServerId{2}, 4}, {ServerId{3}, 3}}) {
      const Bytes datagram = seal_datagram(*envelope, destination);
      EXPECT_TRUE(ciphertexts.emplace(datagram.begin() + 32, datagram.end() - 16).second);
    }
  }
}

TEST_F(PeerEnvelopeTest, KeepsWindowOfActiveSenderWhenCacheIsFull) {
  PeerEnvelope stopped_sender(group_key, sender_thread, random_);
  const Bytes stopped_datagram = seal_datagram(stopped_sender);
  const Bytes active_datagram = seal_datagram(sender_);
  ASSERT_EQ(open_datagram(stopped_datagram), "payload");
  ASSERT_EQ(open_datagram(active_datagram), "payload");
  const auto add_senders = [&](const Key& key, size_t sender_count) {
    for (size_t count = 0; count < sender_count; ++count) {
      PeerEnvelope envelope(key, sender_thread, random_);
      open_datagram(seal_datagram(envelope));
    }
  };
  add_senders(Key{2}, max_peer_sender_count);
  EXPECT_EQ(open_datagram(stopped_datagram), "replayed");
  add_senders(group_key, max_peer_sender_count - 1);
  EXPECT_EQ(open_datagram(active_datagram), "replayed");
  EXPECT_EQ(open_datagram(stopped_datagram), "payload");
}

}  // namespace
}  // namespace stackbond
