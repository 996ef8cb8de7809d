#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <vector>

#include "base/token_bucket.h"
#include "server/server_options.h"
#include "wire/handshake.h"

namespace stackbond {

// Limits the unauthenticated datagrams that one worker passes to the control thread or answers. Its memory is bounded.
// Handshake datagrams above the limits put it into a flood mode, in which only sources that return a cookie are served
// (journal/flood_protection.md).
class RequestLimiter {
 public:
  // All rates are per second. All but the one per source are for the server and are divided among its workers.
  static constexpr int max_new_join_rate = 4000;
  static constexpr int max_handshake_datagram_rate = 20'000;
  static constexpr int max_rate_per_source = 100;
  static constexpr int max_challenge_rate = 30'000;
  static constexpr int max_new_stale_data_rate = 2000;
  // The burst covers the channels of a zone's orphans and their next ports.
  static constexpr std::chrono::seconds new_stale_data_burst_duration{8};
  static constexpr int max_stale_data_rate = 20'000;
  static constexpr int max_version_refusal_rate = 1000;
  static constexpr int max_pong_rate = 30'000;

  enum class Verdict { admit, challenge, drop };

  explicit RequestLimiter(const ServerOptions& options);

  // In flood mode, a join request or confirmation without a cookie is worth a MAC check only when its source repeats
  // it, as every agent does. Returns false for any other.
  bool screen_handshake_datagram(const SocketAddress& source, const ChannelHeader& header, ByteView datagram,
                                 TimePoint now);
  // `datagram` is a join request with a valid MAC or a confirmation.
  Verdict check_handshake_datagram(const IpAddress& source, const ChannelHeader& header, ByteView datagram,
                                   TimePoint now);
  [[nodiscard]] Cookie make_cookie(const IpAddress& source, TimePoint now) const;
  bool try_admit_stale_data(const SocketAddress& source, const ChannelHeader& header, TimePoint now);
  bool try_admit_version_refusal(TimePoint now) { return version_refusal_budget_.try_acquire_token(now); }
  bool try_admit_pong(TimePoint now) { return pong_budget_.try_acquire_token(now); }

 private:
  [[nodiscard]] bool has_valid_cookie(const IpAddress& source, const ChannelHeader& header, TimePoint now) const;
  // Records that `source` has sent `value`, and returns whether it did so recently.
  bool record_sighting(const SocketAddress& source, uint64_t value);
  void charge_budgets(const ChannelHeader& header, ByteView datagram, TimePoint now);
  bool try_admit_without_cookie(const ChannelHeader& header, ByteView datagram, TimePoint now);
  [[nodiscard]] uint64_t hash_bytes(ByteView bytes) const;

  Key secret_;
  TokenBucket new_join_budget_;
  TokenBucket handshake_budget_;
  TokenBucket challenge_budget_;
  TokenBucket new_stale_data_budget_;
  TokenBucket stale_data_budget_;
  TokenBucket version_refusal_budget_;
  TokenBucket pong_budget_;
  // The fingerprints of the join requests admitted in the current and in the previous period.
  std::array<absl::flat_hash_set<uint64_t>, 2> recent_joins_;
  TimePoint rotation_time_ = distant_past;
  // Indexed by a keyed hash. Sources that collide share a budget.
  std::vector<TokenBucket> source_budgets_;
  // A direct-mapped table of fingerprints. Empty until a limit is first exceeded.
  std::vector<uint16_t> sightings_;
  TimePoint flood_end_time_ = distant_past;
};

}  // namespace stackbond
