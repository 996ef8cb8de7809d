#pragma once

// How a site registers its own key with a one-time token. The request is a join request whose static key is the new
// one and whose payload is the token's secret, so it passes the same limits and cookies. See docs/protocol.md.

#include <array>
#include <optional>
#include <string>

#include "base/address.h"
#include "base/counters.h"
#include "wire/handshake.h"

namespace stackbond {

using EnrolmentSecret = std::array<uint8_t, 16>;

// Everything that a site needs besides the names of its uplinks.
struct EnrolmentToken {
  BundleId subscriber_id{};
  EnrolmentSecret secret{};
  Key group_public_key{};
  HostAndPort server;

  [[nodiscard]] std::string to_string() const;
  // Returns nothing for a malformed, truncated or mistyped token. Ignores white space around it.
  static std::optional<EnrolmentToken> parse(std::string_view text);
};

// The ledger holds only this.
Key hash_enrolment_secret(ByteView secret);
Bytes make_enrolment_prologue(BundleId subscriber_id);

// The one byte in the reply, which is a Noise rejection. Only `unavailable` calls for a repeat.
STACKBOND_NAMED_ENUM(EnrolmentResult, enrolled, wrong_token, used_token, expired_token, removed_subscriber,
                     unavailable);

// The site's side of one enrolment.
class EnrolmentRequest {
 public:
  // Throws std::invalid_argument if the token's public key has low order.
  EnrolmentRequest(const EnrolmentToken& token, const KeyPair& site_keys, RandomSource& random);

  // Returns the datagram to send and to repeat.
  [[nodiscard]] Bytes make_request() const;
  // Returns the result if `datagram` is an authentic reply. Keeps a cookie for the next repeat.
  std::optional<EnrolmentResult> handle_datagram(ByteView datagram);

 private:
  EnrolmentToken token_;
  NoiseInitiator handshake_;
  Cookie cookie_{};
};

}  // namespace stackbond
