#include "server/handshaker.h"

#include "base/timing.h"
#include "ledger/session_secret.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

constexpr Duration block_period = 60s;
constexpr size_t max_blocked_request_count = 100'000;
// An agent returns a challenge in its next round of stall reports.
constexpr Duration challenge_lifetime = timing::max_channel_round_trip + 2 * timing::stall_report_interval;

}  // namespace

bool Handshaker::Identity::complete_key_rotation(ledger::BundleRecord& record) const {
  if (!has_next_key(record)) return false;
  complete_rotation(record);
  return true;
}

std::optional<Handshaker::Identity> Handshaker::authenticate_join(const SiteRequest& request) {
  const CacheEntry* entry = read_request(request);
  if (entry == nullptr) return std::nullopt;
  return Identity{entry->responder.get_initiator_public_key(), entry->payload.previous_session_id};
}

void Handshaker::attach_handshake_state(SiteRequest& request) {
  if (const CacheEntry* entry = read_request(request))
    request.message.set_handshake_state(to_byte_string(entry->responder.export_state()));
}

std::optional<ledger::Session> Handshaker::create_session(const SiteRequest& request,
                                                          const SubscriberAddresses& addresses) {
  expire_blocked_requests();
  const std::pair key(request.header.bundle_id, get_request_id(request.get_datagram()));
  if (blocked_requests_[0].contains(key) || blocked_requests_[1].contains(key)) {
    ++context_.drops[DropReason::replayed];
    return std::nullopt;
  }
  const CacheEntry* entry = read_request(request);
  if (entry == nullptr) return std::nullopt;
  const auto response = entry->responder.write_response(
      context_.random.generate_array<sizeof(Key)>(),
      encode_to_bytes(JoinResponsePayload{.is_accepted = true, .addresses = addresses}));
  if (!response) return std::nullopt;
  const SessionKeys keys = SessionKeys::from_handshake(response->result);
  ledger::Session session;
  session.set_id(to_underlying(keys.id));
  session.set_request_id(get_request_id(request.get_datagram()));
  session.set_response(to_byte_string(response->message));
  wrap_session_secret(options_.group_key, request.header.bundle_id, keys.secret, session, context_.random);
  return session;
}

void Handshaker::block_request(BundleId bundle_id, uint64_t request_id) {
  if (blocked_requests_[0].size() < max_blocked_request_count) blocked_requests_[0].emplace(bundle_id, request_id);
}

void Handshaker::expire_blocked_requests() {
  if (context_.now < block_rotation_time_) return;
  blocked_requests_[1] = std::exchange(blocked_requests_[0], {});
  if (context_.now >= block_rotation_time_ + block_period) blocked_requests_[1].clear();
  block_rotation_time_ = context_.now + block_period;
}

std::optional<Key> Handshaker::unwrap_session_secret(BundleId bundle_id, const ledger::Session& session) const {
  return stackbond::unwrap_session_secret(options_.group_key, bundle_id, session);
}

void Handshaker::rewrap_session_secrets(BundleId bundle_id, ledger::BundleRecord& record) {
  stackbond::rewrap_session_secrets(options_.group_key, bundle_id, record, context_.random);
}

void Handshaker::refuse_join(const SiteRequest& request, RefusalReason reason, bool is_provisional) {
  CacheEntry* entry = read_request(request);
  if (entry == nullptr) return;
  if (entry->refusal_reason != reason) {
    entry->refusal_reason = reason;
    entry->refusal_message = write_refusal(*entry, reason);
  }
  ++refusals_[reason];
  send_reply(request, make_join_response(request, entry->refusal_message), is_provisional);
}

void Handshaker::accept_join(const SiteRequest& request, const ledger::Session& session, ByteView announcement) {
  Bytes datagram = make_join_response(request, view_bytes(session.response()));
  datagram.insert(datagram.end(), announcement.begin(), announcement.end());
  send_reply(request, datagram);
}

std::optional<Duration> Handshaker::answer_stall_report(const SiteRequest& request, const ledger::Session& session,
                                                        std::optional<RefusalReason> refusal_reason) {
  const auto secret = unwrap_session_secret(request.header.bundle_id, session);
  const auto report = secret ? open_stall_report(request.get_datagram(), *secret) : std::nullopt;
  if (!report) {
    ++context_.drops[DropReason::forged];
    return std::nullopt;
  }
  if (refusal_reason) ++refusals_[*refusal_reason];
  const auto challenge = static_cast<uint64_t>(context_.now.time_since_epoch().count());
  send_reply(request, seal_stall_reply(request.header, {challenge, refusal_reason}, *secret));
  const bool is_recent = challenge - report->challenge <= static_cast<uint64_t>(challenge_lifetime.count());
  return std::chrono::milliseconds(is_recent ? report->duration_ms : 0);
}

void Handshaker::send_reply(const SiteRequest& request, ByteView datagram, bool is_provisional) {
  const ServerId ingress_id = request.get_ingress_id();
  control::Message& message =
      request.message.is_overdue() ? messenger_.add_relayed_message(ingress_id) : messenger_.add_message(ingress_id);
  control::SiteReply& reply = *message.mutable_site_reply();
  reply.set_path(request.message.path());
  reply.set_datagram(datagram.data(), datagram.size());
  reply.set_channel(request.header.channel);
  if (request.is_join() && !is_provisional) reply.set_request_id(get_request_id(request.get_datagram()));
}

Handshaker::CacheEntry* Handshaker::read_request(const SiteRequest& request) {
  if (context_.now >= rotation_time_) {
    caches_[1] = std::exchange(caches_[0], {});
    rotation_time_ = context_.now + 1s;
  }
  const ByteView message = get_noise_message(request.get_datagram());
  std::pair key(request.header.bundle_id, to_byte_string(message));
  if (auto node = caches_[1].extract(key)) caches_[0].insert(std::move(node));
  auto entry = caches_[0].find(key);
  if (entry == caches_[0].end()) {
    if (!handshake_budget_.try_acquire_token(context_.now)) {
      ++context_.drops[DropReason::overload];
      return nullptr;
    }
    entry = caches_[0].emplace(std::move(key), open_request(request)).first;
  }
  if (entry->second) return &*entry->second;
  ++context_.drops[DropReason::forged];
  return nullptr;
}

std::optional<Handshaker::CacheEntry> Handshaker::open_request(const SiteRequest& request) const {
  auto responder = NoiseResponder::import_state(view_bytes(request.message.handshake_state()));
  if (!responder) {
    responder = NoiseResponder::read_request(options_.identity, make_noise_prologue(request.header.bundle_id),
                                             get_noise_message(request.get_datagram()));
  }
  const auto payload = responder ? decode_from_bytes<JoinRequestPayload>(responder->get_payload()) : std::nullopt;
  if (!payload) return std::nullopt;
  return CacheEntry{std::move(*responder), *payload};
}

Bytes Handshaker::write_refusal(const CacheEntry& entry, RefusalReason reason) {
  const Key random_key = context_.random.generate_array<sizeof(Key)>();
  const Bytes payload = encode_to_bytes(JoinResponsePayload{.refusal = make_refusal(reason)});
  if (entry.payload.reads_rejections) return entry.responder.write_rejection(random_key, payload);
  return entry.responder.write_response(random_key, payload).value_or(NoiseResponder::Response()).message;
}

Bytes Handshaker::make_join_response(const SiteRequest& request, ByteView message) const {
  return make_datagram({.type = DatagramType::join_response,
                        .channel = request.header.channel,
                        .owner = context_.self_id,
                        .bundle_id = request.header.bundle_id},
                       message);
}

}  // namespace stackbond
