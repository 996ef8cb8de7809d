#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>

#include "base/token_bucket.h"
#include "group/messenger.h"
#include "group/site_request.h"
#include "server/server_options.h"
#include "wire/handshake.h"

namespace stackbond {

// The responder's side of the Noise handshake, and the replies to site requests. It caches recent requests, so the
// repeats of a request cost no public-key operation.
class Handshaker {
 public:
  // New requests beyond 8,000 per second are dropped and counted. The burst is short enough not to delay heartbeats.
  static constexpr Duration handshake_interval = 125us;
  static constexpr int max_handshake_burst = 400;

  struct Identity {
    Key public_key{};
    SessionId previous_session_id{};

    [[nodiscard]] bool matches_record(const ledger::BundleRecord& record) const {
      return std::ranges::equal(public_key, view_bytes(record.public_key())) || has_next_key(record);
    }
    [[nodiscard]] bool has_next_key(const ledger::BundleRecord& record) const {
      return std::ranges::equal(public_key, view_bytes(record.next_public_key()));
    }
    // If this is the record's next key, retires the previous key with its pending sessions and returns true.
    bool complete_key_rotation(ledger::BundleRecord& record) const;
  };

  Handshaker(ControlContext& context, const ServerOptions& options, Messenger& messenger)
      : context_(context), options_(options), messenger_(messenger) {}

  // Returns whose join request this is. Returns nothing, and counts a drop, if it is not authentic.
  std::optional<Identity> authenticate_join(const SiteRequest& request);
  // Adds the result of authenticate_join() to `request`, which saves the next server its public-key operations.
  void attach_handshake_state(SiteRequest& request);
  // Returns a new session that answers `request`, or nothing where authenticate_join() does or it is blocked.
  std::optional<ledger::Session> create_session(const SiteRequest& request, const SubscriberAddresses& addresses);
  // The request's pending session was displaced unconfirmed, so the request was probably a replay. It creates no other
  // session for a minute or two, which keeps a cycle of replays from costing a commit each.
  void block_request(BundleId bundle_id, uint64_t request_id);
  [[nodiscard]] std::optional<Key> unwrap_session_secret(BundleId bundle_id, const ledger::Session& session) const;
  void rewrap_session_secrets(BundleId bundle_id, ledger::BundleRecord& record);
  [[nodiscard]] uint64_t get_keyring_version() const { return options_.group_key.get_version(); }

  // Sends an authenticated refusal if `request` is an authentic join request.
  void refuse_join(const SiteRequest& request, RefusalReason reason, bool is_provisional = false);
  void accept_join(const SiteRequest& request, const ledger::Session& session, ByteView announcement);
  // Answers a stall report with a challenge and, if set, `refusal_reason`. Returns the stall's duration, which is zero
  // unless the report answers a recent challenge. Returns nothing, and counts a drop, if it is not authentic.
  std::optional<Duration> answer_stall_report(const SiteRequest& request, const ledger::Session& session,
                                              std::optional<RefusalReason> refusal_reason = std::nullopt);
  // Replies through the request's ingress server. A provisional reply does not end the join that it tracks.
  void send_reply(const SiteRequest& request, ByteView datagram, bool is_provisional = false);

  [[nodiscard]] const Counters<RefusalReason>& get_refusal_counters() const { return refusals_; }

 private:
  struct CacheEntry {
    NoiseResponder responder;
    JoinRequestPayload payload;
    std::optional<RefusalReason> refusal_reason;
    Bytes refusal_message;
  };

  CacheEntry* read_request(const SiteRequest& request);
  [[nodiscard]] std::optional<CacheEntry> open_request(const SiteRequest& request) const;
  void expire_blocked_requests();
  Bytes write_refusal(const CacheEntry& entry, RefusalReason reason);
  [[nodiscard]] Bytes make_join_response(const SiteRequest& request, ByteView message) const;

  ControlContext& context_;
  const ServerOptions& options_;
  Messenger& messenger_;
  // The requests of the current and of the previous second, by bundle and Noise message. A forged one has no entry
  // value.
  std::array<absl::flat_hash_map<std::pair<BundleId, std::string>, std::optional<CacheEntry>>, 2> caches_;
  TimePoint rotation_time_ = distant_past;
  // The requests blocked in the current and in the previous period.
  std::array<absl::flat_hash_set<std::pair<BundleId, uint64_t>>, 2> blocked_requests_;
  TimePoint block_rotation_time_ = distant_past;
  TokenBucket handshake_budget_{handshake_interval, max_handshake_burst};
  Counters<RefusalReason> refusals_;
};

}  // namespace stackbond
