#include "wire/enrolment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

namespace stackbond {
namespace {

// The token is this prefix, and then in URL-safe base64 its fields, the server as text and a checksum.
constexpr const char* token_prefix = "sb1.";
constexpr size_t token_checksum_size = 4;
constexpr size_t token_fields_size = sizeof(BundleId) + sizeof(EnrolmentSecret) + sizeof(Key);

std::string compute_token_checksum(std::string_view body) {
  return to_byte_string(derive_key(Key{}, "enrolment token", view_bytes(body))).substr(0, token_checksum_size);
}

}  // namespace

std::string EnrolmentToken::to_string() const {
  const std::string body = to_byte_string(encode_to_bytes(subscriber_id)) + to_byte_string(secret) +
                           to_byte_string(group_public_key) + server.to_string();
  return token_prefix + absl::WebSafeBase64Escape(body + compute_token_checksum(body));
}

std::optional<EnrolmentToken> EnrolmentToken::parse(std::string_view text) {
  absl::string_view encoded = absl::StripAsciiWhitespace({text.data(), text.size()});
  std::string bytes;
  if (!absl::ConsumePrefix(&encoded, token_prefix) || !absl::WebSafeBase64Unescape(encoded, &bytes) ||
      bytes.size() < token_fields_size + token_checksum_size) {
    return std::nullopt;
  }
  const std::string body = bytes.substr(0, bytes.size() - token_checksum_size);
  const std::optional<HostAndPort> address = HostAndPort::parse(body.substr(token_fields_size));
  if (!bytes.ends_with(compute_token_checksum(body)) || !address) return std::nullopt;
  ByteReader reader(view_bytes(body));
  return EnrolmentToken{reader.read<BundleId>(), reader.read_array<sizeof(EnrolmentSecret)>(),
                        reader.read_array<sizeof(Key)>(), *address};
}

Key hash_enrolment_secret(ByteView secret) { return derive_key(Key{}, "enrolment secret", secret); }

Bytes make_enrolment_prologue(BundleId subscriber_id) {
  Bytes prologue = make_noise_prologue(subscriber_id);
  std::ranges::copy(std::string_view("enrolment"), std::back_inserter(prologue));
  return prologue;
}

EnrolmentRequest::EnrolmentRequest(const EnrolmentToken& token, const KeyPair& site_keys, RandomSource& random)
    : token_(token),
      handshake_(site_keys, token.group_public_key, random.generate_array<sizeof(Key)>(),
                 make_enrolment_prologue(token.subscriber_id), token.secret) {}

Bytes EnrolmentRequest::make_request() const {
  return make_enrolment_request(token_.subscriber_id, handshake_.get_request(), token_.group_public_key, cookie_);
}

std::optional<EnrolmentResult> EnrolmentRequest::handle_datagram(ByteView datagram) {
  const auto parsed = parse_channel_header(datagram);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  if (header == nullptr) return std::nullopt;
  if (header->type == DatagramType::cookie_challenge && datagram.size() == echo_reply_size &&
      get_echoed_id(datagram) == get_request_id(make_request())) {
    cookie_ = get_cookie(*header);
  }
  if (header->type != DatagramType::join_response) return std::nullopt;
  const std::optional<Bytes> payload = handshake_.read_rejection(datagram.subspan(channel_header_size));
  if (!payload || payload->size() != 1 || payload->front() > to_underlying(EnrolmentResult::unavailable))
    return std::nullopt;
  return static_cast<EnrolmentResult>(payload->front());
}

}  // namespace stackbond
