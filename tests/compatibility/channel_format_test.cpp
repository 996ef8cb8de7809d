// Sites keep their agents for years, so the group and the agents must go on producing and accepting these bytes.

#include "tests/compatibility/stored_message.h"
#include "wire/channel_transport.h"
#include "wire/frames.h"
#include "wire/handshake.h"

namespace stackbond {
namespace {

const ChannelHeader stored_header{.channel = 1,
                                  .requests_relay = true,
                                  .owner = ServerId{2},
                                  .bundle_id = BundleId{3},
                                  .epoch = Epoch{4},
                                  .claim_tag = 5,
                                  .datagram_number = 6};

TEST(ChannelFormat, KeepsTheHandshakeAndItsKeys) {
  const BundleId id = stored_header.bundle_id;
  const KeyPair group_keys = KeyPair::from_private_key(Key{0, 1});
  const NoiseInitiator initiator(
      KeyPair::from_private_key(Key{0, 2}), group_keys.public_key, Key{0, 3}, make_noise_prologue(id),
      encode_to_bytes(JoinRequestPayload{.previous_session_id = SessionId{4}, .reads_rejections = true}));
  const Bytes request = make_join_request(id, 1, initiator.get_request(), group_keys.public_key, Cookie{5}, true);
  expect_stored_message("channel.join_request", request);

  const auto responder = NoiseResponder::read_request(group_keys, make_noise_prologue(id), get_noise_message(request));
  ASSERT_TRUE(responder);
  const auto response = responder->write_response(
      Key{0, 6}, encode_to_bytes(JoinResponsePayload{.is_accepted = true, .addresses = {7, 8}}));
  ASSERT_TRUE(response);
  expect_stored_message("channel.join_response", response->message);
  const JoinResponsePayload refusal{.refusal = {RefusalReason::suspended_subscriber, 9}};
  expect_stored_message("channel.join_rejection", responder->write_rejection(Key{10}, encode_to_bytes(refusal)));

  const SessionKeys session = SessionKeys::from_handshake(response->result);
  expect_stored_message("channel.confirmation", make_confirmation(session, id, ServerId{2}, 1, Cookie{5}));
  const Announcement announcement{.bundle_id = id, .owner = ServerId{2}, .term = {Epoch{4}, 5}, .salt = {6}};
  expect_stored_message("channel.announcement", seal_announcement(announcement, session.secret));
  expect_stored_message("channel.upstream_key", announcement.derive_upstream_key(session.secret));
  expect_stored_message("channel.downstream_key", announcement.derive_downstream_key(session.secret));
}

TEST(ChannelFormat, KeepsTheControlDatagrams) {
  const Key secret{1};
  const Bytes refusal = seal_channel_refusal(stored_header, secret);
  expect_stored_message("channel.refusal", refusal);
  expect_stored_message("channel.cookie_challenge", make_cookie_challenge(stored_header, refusal, Cookie{7}));
  expect_stored_message("channel.stall_report",
                        seal_stall_report(stored_header, {.challenge = 7, .duration_ms = 8}, secret));
  expect_stored_message("channel.stall_reply", seal_stall_reply(stored_header, {7, RefusalReason::no_quorum}, secret));
  expect_stored_message("channel.ping", make_ping(stored_header.bundle_id, 7));
}

TEST(ChannelFormat, KeepsTheFrames) {
  const Bytes data{1, 2, 3};
  Bytes plaintext(max_channel_datagram_size);
  ByteWriter writer(plaintext);
  writer.write(encode_flags({.receipt_mode = ReceiptMode::normal, .is_probe = true}));
  const ChannelReceipt receipt{
      .channel = 1, .largest = TruncatedNumber{90}, .age = 2ms, .span = 40, .reorder_delay = 5ms, .missing = {{6, 7}}};
  write_frame(ReceiptFrame{.timestamp = 1, .next_sequence = TruncatedNumber{2}, .window = 65536, .channels = {receipt}},
              writer);
  write_frame(AcknowledgementFrame{.settled_below = 30, .undelivered = {{10, 12}}}, writer);
  write_frame(SiteReport{6, 5, 4, 3, 2, 1}, writer);
  const PathHint hint{.kilobits_per_second = 1000, .max_datagram_size = 1400};
  write_frame(SettingsFrame{.version = 1,
                            .uses_late_binding = true,
                            .retained = {2, 3},
                            .channels = {ChannelSettings{.policy = 1, .rtt_ms = 4, .hint = hint}}},
              writer);
  write_frame(HintsFrame{{hint}}, writer);
  write_frame(UsageFrame{{ChannelUsage{.up_bytes = 1024, .down_bytes = 2048}}}, writer);
  write_floor_frame(TruncatedNumber{7}, writer);
  write_payload_floor_frame(TruncatedNumber{8}, writer);
  write_probe_request_frame(5, writer);
  write_frame(BindingFrame{.sequence = TruncatedNumber{9}, .payload_id = TruncatedNumber{10}, .count = 2}, writer);
  write_frame(FragmentFrame{.number = TruncatedNumber{11}, .data = data}, writer);
  write_frame(
      FragmentFrame{.is_payload = true, .number = TruncatedNumber{12}, .offset = 3, .is_last = true, .data = data},
      writer);
  write_frame(AttachmentFrame{.version = 13, .value = data}, writer);
  plaintext.resize(plaintext.size() - writer.get_remaining_size());
  expect_stored_message("channel.frames", plaintext);
  Frames frames;
  ASSERT_TRUE(parse_frames(plaintext, frames));
  EXPECT_EQ(frames.fragments.size(), 2);
  EXPECT_TRUE(frames.attachment);
}

}  // namespace
}  // namespace stackbond
