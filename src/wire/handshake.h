#pragma once

// The datagrams between an agent and the group that are not data, and the keys that they establish.

#include <array>
#include <optional>

#include "base/time.h"
#include "crypto/keys.h"
#include "crypto/noise.h"
#include "wire/channel_header.h"
#include "wire/codec.h"

namespace stackbond {

// An agent stops using its addresses after this long without an authentic datagram from an owner.
inline constexpr Duration address_lease_duration = 60s;

// Proves that the sender of a join request or a confirmation receives at its source address. It takes the last 8 bytes
// of the header, which these two types do not use otherwise.
enum class Cookie : uint64_t {};

Cookie get_cookie(const ChannelHeader& header);

struct JoinRequestPayload {
  // The session that the agent wants to resume, or 0.
  SessionId previous_session_id{};
  // The agent reads a refusal from NoiseResponder::write_rejection(). Agents before this flag sent 0.
  bool reads_rejections = false;
  // Makes the request at least as large as any reply.
  std::array<uint8_t, 7> padding{};
  STACKBOND_FIELDS(previous_session_id, reads_rejections, padding);
};

struct Refusal {
  RefusalReason reason{};
  uint32_t retry_delay_ms = 0;
  STACKBOND_FIELDS(reason, retry_delay_ms);
};

struct JoinResponsePayload {
  bool is_accepted = false;
  SubscriberAddresses addresses;
  Refusal refusal;
  STACKBOND_FIELDS(is_accepted, addresses, refusal);
};

inline constexpr size_t join_request_size = channel_header_size + noise_request_overhead + 16 + sizeof(Mac);
// An announcement may follow in the same datagram.
inline constexpr size_t join_response_size = channel_header_size + noise_response_overhead + 18;
static_assert(join_response_size + announcement_size <= join_request_size, "a reply must not exceed its request");

struct JoinResponse {
  JoinResponsePayload payload;
  // Set only in an acceptance.
  NoiseResult result;
};

// Returns nothing unless `message` is an authentic, well-formed reply to `handshake`.
std::optional<JoinResponse> read_join_response(const NoiseInitiator& handshake, ByteView message);

// Returns the reason with its retry delay.
Refusal make_refusal(RefusalReason reason);

// Binds a handshake to the wire version and the bundle.
Bytes make_noise_prologue(BundleId bundle_id);
Bytes make_datagram(const ChannelHeader& header, ByteView body);

// A join request ends with a MAC under the group's public key. It lets a worker drop a forged request from anyone but
// a subscriber with no public-key operation.
Bytes make_join_request(BundleId bundle_id, ChannelIndex channel, ByteView noise_message, const Key& group_public_key,
                        Cookie cookie = {}, bool is_urgent = false, ServerId owner = no_server);
// An urgent request is a late repeat. It uses the relay bit, because every join response is relayed.
inline bool is_urgent_request(const ChannelHeader& header) { return header.requests_relay; }
// A join request that asks for an enrolment (enrolment.h). It has this value in the owner field.
inline constexpr ServerId enrolment_marker{UINT16_MAX};
Bytes make_enrolment_request(BundleId bundle_id, ByteView noise_message, const Key& group_public_key, Cookie cookie);
// In these three, `datagram` has join_request_size bytes.
bool verify_join_request(ByteView datagram, const Key& group_public_key);
ByteView get_noise_message(ByteView datagram);
// Identifies the repeats of one request.
uint64_t get_request_id(ByteView datagram);

struct SessionKeys {
  SessionId id{};
  Key secret{};

  static SessionKeys from_handshake(const NoiseResult& result);
};

// Proves that the agent has the secret of a pending session.
Bytes make_confirmation(const SessionKeys& session, BundleId bundle_id, ServerId owner, ChannelIndex channel,
                        Cookie cookie = {});
std::optional<SessionId> parse_confirmation(ByteView datagram);
bool verify_confirmation(const Key& session_secret, ByteView datagram);

// The two unauthenticated replies are a header and the first 8 bytes of the request's body, which a sender off the path
// cannot guess.
inline constexpr size_t echo_reply_size = channel_header_size + sizeof(uint64_t);
using EchoReply = std::array<uint8_t, echo_reply_size>;

// `request` has at least echo_reply_size bytes.
EchoReply make_cookie_challenge(const ChannelHeader& request_header, ByteView request, Cookie cookie);
// `request` has another wire version. Returns nothing unless it is a join request at least as large as the reply.
std::optional<EchoReply> make_version_refusal(ByteView request);
// Accepts any wire version.
bool is_version_refusal(ByteView datagram);
// Returns the request identifier or the session identifier that a reply of echo_reply_size bytes repeats.
uint64_t get_echoed_id(ByteView reply);

// Tells the agent of a term.
struct Announcement {
  BundleId bundle_id{};
  ServerId owner{};
  Term term;
  std::array<uint8_t, 16> salt{};

  [[nodiscard]] Key derive_upstream_key(const Key& session_secret) const;
  [[nodiscard]] Key derive_downstream_key(const Key& session_secret) const;
  STACKBOND_FIELDS(bundle_id, owner, term, salt);
};

Bytes seal_announcement(const Announcement& announcement, const Key& session_secret);
std::optional<Announcement> open_announcement(ByteView datagram, const Key& session_secret);

// Refuses the channel of the data datagram with `refused_header`. The refusal repeats that header's term, channel and
// datagram number.
Bytes seal_channel_refusal(const ChannelHeader& refused_header, const Key& session_secret);
std::optional<Refusal> open_channel_refusal(ByteView datagram, const Key& session_secret);

// Tells a coordinator that the owner of the header's term has received nothing for a while. The header's datagram
// number counts the agent's rounds of reports. It has announcement_size bytes.
struct StallReport {
  // From the latest StallReply. It proves that the report is recent.
  uint64_t challenge = 0;
  // How long the stall has lasted. It is 0 until replies have shown that the site's channels work.
  uint32_t duration_ms = 0;
  std::array<uint8_t, 8> padding{};
  STACKBOND_FIELDS(challenge, duration_ms, padding);
};

struct StallReply {
  uint64_t challenge = 0;
  // Why the bundle gets no other owner now.
  std::optional<RefusalReason> refusal_reason;
};

Bytes seal_stall_report(ChannelHeader header, const StallReport& report, const Key& session_secret);
std::optional<StallReport> open_stall_report(ByteView datagram, const Key& session_secret);
// The reply repeats the other fields of `report_header`.
Bytes seal_stall_reply(ChannelHeader report_header, const StallReply& reply, const Key& session_secret);
std::optional<StallReply> open_stall_reply(ByteView datagram, const Key& session_secret);

}  // namespace stackbond
