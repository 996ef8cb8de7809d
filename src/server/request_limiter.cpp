#include "server/request_limiter.h"

#include <sodium.h>

namespace stackbond {
namespace {

constexpr size_t source_budget_count = 1024;
// At 200,000 datagrams per second, an entry outlasts the 50 ms until an agent's repeat in 96% of cases.
constexpr size_t sighting_count = size_t{1} << 18;
// Two of these are no longer than the Handshaker caches a request, so a repeat costs no public-key operation.
constexpr Duration repeat_period = 500ms;
constexpr Duration flood_mode_duration = 2s;
// A cookie is valid in its own period and the next.
constexpr Duration cookie_period = 10s;
// One party usually holds a whole IPv6 /56.
constexpr size_t ipv6_source_size = 7;

TokenBucket make_budget(int rate, Duration burst_duration, uint16_t worker_count = 1) {
  const Duration interval = Duration(1s) * worker_count / rate;
  return {interval, std::max(1, static_cast<int>(burst_duration / interval))};
}

}  // namespace

RequestLimiter::RequestLimiter(const ServerOptions& options)
    : secret_(derive_key(options.identity.private_key, "cookie", encode_to_bytes(options.server_id))),
      new_join_budget_(make_budget(max_new_join_rate, 250ms, options.worker_count)),
      handshake_budget_(make_budget(max_handshake_datagram_rate, 200ms, options.worker_count)),
      challenge_budget_(make_budget(max_challenge_rate, 20ms, options.worker_count)),
      new_stale_data_budget_(make_budget(max_new_stale_data_rate, new_stale_data_burst_duration, options.worker_count)),
      stale_data_budget_(make_budget(max_stale_data_rate, 200ms, options.worker_count)),
      version_refusal_budget_(make_budget(max_version_refusal_rate, 200ms, options.worker_count)),
      pong_budget_(make_budget(max_pong_rate, 200ms, options.worker_count)),
      source_budgets_(source_budget_count, make_budget(max_rate_per_source, 200ms)) {}

bool RequestLimiter::screen_handshake_datagram(const SocketAddress& source, const ChannelHeader& header,
                                               ByteView datagram, TimePoint now) {
  if (now >= flood_end_time_ || has_valid_cookie(source.address, header, now)) return true;
  if (record_sighting(source, get_echoed_id(datagram))) return true;
  charge_budgets(header, datagram, now);
  return false;
}

RequestLimiter::Verdict RequestLimiter::check_handshake_datagram(const IpAddress& source, const ChannelHeader& header,
                                                                 ByteView datagram, TimePoint now) {
  charge_budgets(header, datagram, now);
  if (now >= flood_end_time_) return Verdict::admit;
  if (!has_valid_cookie(source, header, now)) {
    return challenge_budget_.try_acquire_token(now) ? Verdict::challenge : Verdict::drop;
  }
  const ByteView party = source.is_ipv4() ? source.get_bytes() : source.get_bytes().first(ipv6_source_size);
  const bool has_token = source_budgets_[hash_bytes(party) % source_budget_count].try_acquire_token(now);
  return has_token ? Verdict::admit : Verdict::drop;
}

Cookie RequestLimiter::make_cookie(const IpAddress& source, TimePoint now) const {
  std::array<uint8_t, sizeof source.bytes + sizeof(uint64_t)> input{};
  ByteWriter writer(input);
  writer.write_bytes(source.bytes);
  writer.write(static_cast<uint64_t>((now + cookie_period).time_since_epoch() / cookie_period));
  return Cookie{hash_bytes(input)};
}

bool RequestLimiter::try_admit_stale_data(const SocketAddress& source, const ChannelHeader& header, TimePoint now) {
  const uint64_t term = uint64_t{to_underlying(header.bundle_id)} << 32 | to_underlying(header.epoch);
  // A search sends about one probe from each port, so the repeats of others must leave it the budget for new sources.
  return (record_sighting(source, term) && stale_data_budget_.try_acquire_token(now)) ||
         new_stale_data_budget_.try_acquire_token(now);
}

bool RequestLimiter::has_valid_cookie(const IpAddress& source, const ChannelHeader& header, TimePoint now) const {
  const Cookie cookie = get_cookie(header);
  return cookie != Cookie{} &&
         (cookie == make_cookie(source, now) || cookie == make_cookie(source, now - cookie_period));
}

bool RequestLimiter::record_sighting(const SocketAddress& source, uint64_t value) {
  std::array<uint8_t, sizeof source.address.bytes + sizeof source.port + sizeof value> input{};
  ByteWriter writer(input);
  writer.write_bytes(source.address.bytes);
  writer.write(source.port);
  writer.write(value);
  const uint64_t hash = hash_bytes(input);
  const auto fingerprint = static_cast<uint16_t>(hash >> 48 | 1);
  sightings_.resize(sighting_count);
  return std::exchange(sightings_[hash % sighting_count], fingerprint) == fingerprint;
}

// It also runs in flood mode, to tell when the flood has ended.
void RequestLimiter::charge_budgets(const ChannelHeader& header, ByteView datagram, TimePoint now) {
  if (!try_admit_without_cookie(header, datagram, now)) flood_end_time_ = now + flood_mode_duration;
}

bool RequestLimiter::try_admit_without_cookie(const ChannelHeader& header, ByteView datagram, TimePoint now) {
  if (!handshake_budget_.try_acquire_token(now)) return false;
  if (header.type != DatagramType::join_request) return true;
  const uint64_t fingerprint = hash_bytes(get_noise_message(datagram)) + to_underlying(header.bundle_id);
  if (now >= rotation_time_) {
    std::swap(recent_joins_[0], recent_joins_[1]);
    recent_joins_[0].clear();
    rotation_time_ = now + repeat_period;
  }
  const bool is_repeat = recent_joins_[0].contains(fingerprint) || recent_joins_[1].contains(fingerprint);
  if (!is_repeat && !new_join_budget_.try_acquire_token(now)) return false;
  recent_joins_[0].insert(fingerprint);
  return true;
}

uint64_t RequestLimiter::hash_bytes(ByteView bytes) const {
  std::array<uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), secret_.data());
  return ByteReader(hash).read<uint64_t>();
}

}  // namespace stackbond
