#include "wire/handshake.h"

namespace stackbond {
namespace {

constexpr std::string_view join_request_label = "join request";
constexpr std::string_view confirmation_label = "confirmation";
constexpr std::string_view announcement_label = "announcement";
constexpr std::string_view channel_refusal_label = "channel refusal";
constexpr std::string_view stall_report_label = "stall report";
constexpr std::string_view stall_reply_label = "stall reply";

struct ConfirmationBody {
  SessionId session_id{};
  // Makes the confirmation as large as the announcement that answers it.
  std::array<uint8_t, 12> padding{};
  STACKBOND_FIELDS(session_id, padding);
};

struct AnnouncementBody {
  uint32_t claim_index = 0;
  std::array<uint8_t, 16> salt{};
  STACKBOND_FIELDS(claim_index, salt);
};

struct StallReplyBody {
  uint64_t challenge = 0;
  bool is_refused = false;
  RefusalReason reason{};
  STACKBOND_FIELDS(challenge, is_refused, reason);
};

// Returns header, body and a MAC over both.
Bytes seal_datagram(const ChannelHeader& header, ByteView body, const Key& secret, std::string_view label) {
  Bytes datagram = make_datagram(header, body);
  const Mac mac = compute_mac(secret, label, datagram);
  datagram.insert(datagram.end(), mac.begin(), mac.end());
  return datagram;
}

bool has_valid_mac(ByteView datagram, const Key& secret, std::string_view label) {
  return verify_mac(secret, label, datagram.first(datagram.size() - sizeof(Mac)), datagram.last(sizeof(Mac)));
}

template <typename Body>
std::optional<Body> parse_body(ByteView datagram) {
  if (datagram.size() != channel_header_size + get_encoded_size(Body{}) + sizeof(Mac)) return std::nullopt;
  return decode_from_bytes<Body>(datagram.subspan(channel_header_size));
}

template <typename Body>
std::optional<Body> open_datagram(ByteView datagram, const Key& secret, std::string_view label) {
  const auto body = parse_body<Body>(datagram);
  return body && has_valid_mac(datagram, secret, label) ? body : std::nullopt;
}

ChannelHeader add_cookie(ChannelHeader header, Cookie cookie) {
  header.epoch = static_cast<Epoch>(to_underlying(cookie) >> 32);
  header.claim_tag = static_cast<uint8_t>(to_underlying(cookie) >> 24);
  header.datagram_number = to_underlying(cookie) & 0xffffff;
  return header;
}

EchoReply make_echo_reply(const ChannelHeader& header, ByteView request) {
  EchoReply reply{};
  ByteWriter writer(reply);
  write_channel_header(header, writer);
  writer.write_bytes(request.subspan(channel_header_size, sizeof(uint64_t)));
  return reply;
}

DatagramType get_type_of_any_version(ByteView datagram) { return static_cast<DatagramType>(datagram[0] & 0x0f); }

}  // namespace

Cookie get_cookie(const ChannelHeader& header) {
  return Cookie{uint64_t{to_underlying(header.epoch)} << 32 | uint64_t{header.claim_tag} << 24 |
                header.datagram_number};
}

std::optional<JoinResponse> read_join_response(const NoiseInitiator& handshake, ByteView message) {
  if (const auto rejection = handshake.read_rejection(message)) {
    const auto payload = decode_from_bytes<JoinResponsePayload>(*rejection);
    return payload && !payload->is_accepted ? std::optional(JoinResponse{*payload}) : std::nullopt;
  }
  const auto response = handshake.read_response(message);
  const auto payload = response ? decode_from_bytes<JoinResponsePayload>(response->payload) : std::nullopt;
  return payload ? std::optional(JoinResponse{*payload, response->result}) : std::nullopt;
}

Refusal make_refusal(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::timeout:
      return {reason, 100};
    case RefusalReason::channel_limit:
      return {reason, 250};
    case RefusalReason::no_quorum:
    case RefusalReason::no_gateway:
    case RefusalReason::server_full:
    case RefusalReason::unsupported_version:
      return {reason, 1000};
    case RefusalReason::no_address:
    case RefusalReason::unknown_subscriber:
      return {reason, 3000};
    case RefusalReason::suspended_subscriber:
      return {reason, 5000};
    case RefusalReason::removed_subscriber:
      break;
  }
  return {reason, 60000};
}

Bytes make_noise_prologue(BundleId bundle_id) {
  constexpr std::string_view protocol_name = "stackbond";
  Bytes prologue(protocol_name.size() + sizeof wire_version + sizeof bundle_id);
  ByteWriter writer(prologue);
  writer.write_bytes(view_bytes(protocol_name));
  writer.write(wire_version);
  writer.write(bundle_id);
  return prologue;
}

Bytes make_datagram(const ChannelHeader& header, ByteView body) {
  Bytes datagram(channel_header_size + body.size());
  ByteWriter writer(datagram);
  write_channel_header(header, writer);
  writer.write_bytes(body);
  return datagram;
}

Bytes make_join_request(BundleId bundle_id, ChannelIndex channel, ByteView noise_message, const Key& group_public_key,
                        Cookie cookie, bool is_urgent, ServerId owner) {
  const ChannelHeader header{.type = DatagramType::join_request,
                             .channel = channel,
                             .requests_relay = is_urgent,
                             .owner = owner,
                             .bundle_id = bundle_id};
  return seal_datagram(add_cookie(header, cookie), noise_message, group_public_key, join_request_label);
}

Bytes make_enrolment_request(BundleId bundle_id, ByteView noise_message, const Key& group_public_key, Cookie cookie) {
  const ChannelHeader header{.type = DatagramType::join_request, .owner = enrolment_marker, .bundle_id = bundle_id};
  return seal_datagram(add_cookie(header, cookie), noise_message, group_public_key, join_request_label);
}

bool verify_join_request(ByteView datagram, const Key& group_public_key) {
  return has_valid_mac(datagram, group_public_key, join_request_label);
}

ByteView get_noise_message(ByteView datagram) {
  return datagram.first(join_request_size - sizeof(Mac)).subspan(channel_header_size);
}

uint64_t get_request_id(ByteView datagram) { return ByteReader(get_noise_message(datagram)).read<uint64_t>(); }

SessionKeys SessionKeys::from_handshake(const NoiseResult& result) {
  return {SessionId{ByteReader(result.handshake_hash).read<uint64_t>() | 1},
          derive_key(result.initiator_key, "session", result.responder_key)};
}

Bytes make_confirmation(const SessionKeys& session, BundleId bundle_id, ServerId owner, ChannelIndex channel,
                        Cookie cookie) {
  const ChannelHeader header{
      .type = DatagramType::confirmation, .channel = channel, .owner = owner, .bundle_id = bundle_id};
  return seal_datagram(add_cookie(header, cookie), encode_to_bytes(ConfirmationBody{session.id}), session.secret,
                       confirmation_label);
}

std::optional<SessionId> parse_confirmation(ByteView datagram) {
  const auto body = parse_body<ConfirmationBody>(datagram);
  return body ? std::optional(body->session_id) : std::nullopt;
}

bool verify_confirmation(const Key& session_secret, ByteView datagram) {
  return open_datagram<ConfirmationBody>(datagram, session_secret, confirmation_label).has_value();
}

EchoReply make_cookie_challenge(const ChannelHeader& request_header, ByteView request, Cookie cookie) {
  ChannelHeader header = add_cookie(request_header, cookie);
  header.type = DatagramType::cookie_challenge;
  return make_echo_reply(header, request);
}

std::optional<EchoReply> make_version_refusal(ByteView request) {
  if (request.size() < echo_reply_size || get_type_of_any_version(request) != DatagramType::join_request) {
    return std::nullopt;
  }
  return make_echo_reply({.type = DatagramType::version_refusal}, request);
}

bool is_version_refusal(ByteView datagram) {
  return datagram.size() == echo_reply_size && get_type_of_any_version(datagram) == DatagramType::version_refusal;
}

uint64_t get_echoed_id(ByteView reply) { return ByteReader(reply.subspan(channel_header_size)).read<uint64_t>(); }

Key Announcement::derive_upstream_key(const Key& session_secret) const {
  return derive_key(session_secret, "upstream", encode_to_bytes(*this));
}

Key Announcement::derive_downstream_key(const Key& session_secret) const {
  return derive_key(session_secret, "downstream", encode_to_bytes(*this));
}

Bytes seal_announcement(const Announcement& announcement, const Key& session_secret) {
  const ChannelHeader header{.type = DatagramType::announcement,
                             .owner = announcement.owner,
                             .bundle_id = announcement.bundle_id,
                             .epoch = announcement.term.epoch};
  return seal_datagram(header, encode_to_bytes(AnnouncementBody{announcement.term.claim_index, announcement.salt}),
                       session_secret, announcement_label);
}

std::optional<Announcement> open_announcement(ByteView datagram, const Key& session_secret) {
  const auto parsed = parse_channel_header(datagram);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  const auto body = open_datagram<AnnouncementBody>(datagram, session_secret, announcement_label);
  if (header == nullptr || !body) return std::nullopt;
  return Announcement{header->bundle_id, header->owner, {header->epoch, body->claim_index}, body->salt};
}

Bytes seal_channel_refusal(const ChannelHeader& refused_header, const Key& session_secret) {
  ChannelHeader header = refused_header;
  header.type = DatagramType::channel_refusal;
  return seal_datagram(header, encode_to_bytes(make_refusal(RefusalReason::channel_limit)), session_secret,
                       channel_refusal_label);
}

std::optional<Refusal> open_channel_refusal(ByteView datagram, const Key& session_secret) {
  return open_datagram<Refusal>(datagram, session_secret, channel_refusal_label);
}

Bytes seal_stall_report(ChannelHeader header, const StallReport& report, const Key& session_secret) {
  header.type = DatagramType::stall_report;
  return seal_datagram(header, encode_to_bytes(report), session_secret, stall_report_label);
}

std::optional<StallReport> open_stall_report(ByteView datagram, const Key& session_secret) {
  return open_datagram<StallReport>(datagram, session_secret, stall_report_label);
}

Bytes seal_stall_reply(ChannelHeader report_header, const StallReply& reply, const Key& session_secret) {
  report_header.type = DatagramType::stall_reply;
  const StallReplyBody body{reply.challenge, reply.refusal_reason.has_value(),
                            reply.refusal_reason.value_or(RefusalReason{})};
  return seal_datagram(report_header, encode_to_bytes(body), session_secret, stall_reply_label);
}

std::optional<StallReply> open_stall_reply(ByteView datagram, const Key& session_secret) {
  const auto body = open_datagram<StallReplyBody>(datagram, session_secret, stall_reply_label);
  if (!body) return std::nullopt;
  return StallReply{body->challenge, body->is_refused ? std::optional(body->reason) : std::nullopt};
}

}  // namespace stackbond
