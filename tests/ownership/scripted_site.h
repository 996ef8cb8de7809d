#pragma once

#include <fmt/core.h>

#include <map>

#include "base/random.h"
#include "wire/handshake.h"

namespace stackbond {

// Makes the datagrams of one subscriber, and describes the replies to them. Each of its agents has one handshake and at
// most one session.
class ScriptedSite {
 public:
  ScriptedSite(BundleId bundle_id, const Key& group_public_key, RandomSource& random)
      : bundle_id_(bundle_id), group_public_key_(group_public_key), random_(random) {}

  [[nodiscard]] const Key& get_public_key() const { return keys_.public_key; }
  // Agent 0 has a session without a handshake, for records that a test writes.
  [[nodiscard]] const SessionKeys& get_session(int agent) const { return sessions_.at(agent); }

  Bytes make_join(int agent, SessionId previous_session_id) {
    const auto [entry, is_new] = handshakes_.try_emplace(
        agent, keys_, group_public_key_, random_.generate_array<sizeof(Key)>(), make_noise_prologue(bundle_id_),
        encode_to_bytes(JoinRequestPayload{previous_session_id, /*reads_rejections=*/true}));
    return make_join_request(bundle_id_, 0, entry->second.get_request(), group_public_key_);
  }

  // The report returns the latest challenge.
  [[nodiscard]] Bytes make_stall_report(const ChannelHeader& header, uint32_t duration_ms, const Key& secret) const {
    return seal_stall_report(header, {challenge_, duration_ms}, secret);
  }

  std::string handle_reply(ByteView datagram) {
    const DatagramType type = std::get<ChannelHeader>(parse_channel_header(datagram)).type;
    if (type == DatagramType::announcement) return "announcement";
    if (type == DatagramType::stall_reply) {
      const StallReply reply = open_stall_reply(datagram, get_session(0).secret).value();
      challenge_ = reply.challenge;
      return reply.refusal_reason ? std::string(get_name(*reply.refusal_reason)) : "challenge";
    }
    for (const auto& [agent, handshake] : handshakes_) {
      const auto response =
          read_join_response(handshake, datagram.first(join_response_size).subspan(channel_header_size));
      if (!response) continue;
      if (!response->payload.is_accepted) return std::string(get_name(response->payload.refusal.reason));
      sessions_[agent] = SessionKeys::from_handshake(response->result);
      return datagram.size() > join_response_size ? "acceptance+announcement" : "acceptance";
    }
    return "unreadable";
  }

 private:
  BundleId bundle_id_;
  Key group_public_key_;
  RandomSource& random_;
  KeyPair keys_ = KeyPair::from_private_key({2});
  std::map<int, NoiseInitiator> handshakes_;
  std::map<int, SessionKeys> sessions_{{0, {SessionId{1}, Key{3}}}};
  uint64_t challenge_ = 0;
};

}  // namespace stackbond
