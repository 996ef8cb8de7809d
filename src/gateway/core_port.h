#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "wire/path_probe.h"

namespace stackbond {

enum class WriteResult : uint8_t {
  // The kernel has refused the packet, or no router is reachable.
  failed,
  written,
  // The deadline has passed. Neither this packet nor a later one of the call was written.
  expired,
  // Dropped, because its destination is one of the group's private addresses.
  private_destination,
};

struct CorePacket {
  // 0 for a path probe.
  BundleId bundle_id{};
  Epoch epoch{};
  SequenceNumber sequence = 0;
  // An IPv4 or IPv6 packet.
  ByteView packet;
  // Set by the core port.
  WriteResult result = WriteResult::failed;
};

struct WriteOptions {
  // The kernel drops what leaves at or after this time, even if the process is paused between its check and the write.
  TimePoint deadline = no_deadline;
  // Selects the router and Geneve's source port, each modulo their number. Writes with one index take one path.
  uint32_t path_index = 0;
};

// Downstream packets that were dropped before a thread read them.
struct CoreDrops {
  // 0 for addresses that no bundle has.
  BundleId bundle_id{};
  // Above the bundle's rate limit, or for an unassigned address.
  uint64_t flood_count = 0;
  // Above a fair share, or the thread's ring was full, or the core had marked congestion on a packet without ECN.
  uint64_t overflow_count = 0;

  friend bool operator==(const CoreDrops&, const CoreDrops&) = default;
};

struct RouteLoss {
  TimePoint start_time;
  TimePoint end_time;
};

// One thread's side of the connection to the core.
class CorePort {
 public:
  // The limit of a bundle without set_packet_rate_limit(), in packets per second: 3 Gbit/s of full-size packets.
  static constexpr uint32_t max_bundle_packet_rate = 250'000;

  // The initial value of set_thread_share().
  static constexpr Duration share_burst_duration = 100ms;

  virtual ~CorePort() = default;

  // Hands the packets to the kernel before it returns, keeping the order within each bundle, and sets each result.
  virtual void write_packets(std::span<CorePacket> packets, const WriteOptions& options) = 0;

  // `probe` returns among the downstream packets of this port if it has the port's token and the core routes its
  // destination to this gateway. A probe with another token arrives at the port of the thread of its shard.
  WriteResult write_probe(const PathProbe& probe, const WriteOptions& options) {
    std::array<uint8_t, max_packet_size> buffer;
    CorePacket packet{.packet = encode_path_probe(probe, buffer)};
    write_packets({&packet, 1}, options);
    return packet.result;
  }
  // The kernel drops the earlier writes with a deadline that still wait in front of the deadline filter.
  virtual void cancel_waiting_writes() {}
  // Rises whenever the host may have dropped a packet whose result was `written`.
  [[nodiscard]] virtual uint64_t get_silent_drop_count() const { return 0; }
  // That count includes every drop before a request once the check with the returned number has finished.
  virtual uint64_t request_drop_check() { return 0; }
  [[nodiscard]] virtual bool is_drop_check_finished(uint64_t /*check_number*/) const { return true; }
  // A secret that identifies the probes of this port. Without one, the port passes every probe.
  [[nodiscard]] virtual std::optional<uint64_t> find_probe_token() const { return std::nullopt; }
  [[nodiscard]] virtual uint32_t get_router_count() const { return 1; }
  [[nodiscard]] virtual std::string get_router_name(uint32_t router_index) const {
    return std::to_string(router_index + 1);
  }
  // Returns this host's address on its link to the router, if the router can send packets for it back to this port.
  [[nodiscard]] virtual std::optional<IpAddress> find_link_address(uint32_t /*router_index*/, bool /*is_ipv4*/) const {
    return std::nullopt;
  }
  // Returns whether BIRD's latest IPv4 default route uses only other routers. The router has failed, or is a backup.
  [[nodiscard]] virtual bool lacks_default_route(uint32_t /*router_index*/) const { return false; }
  // Returns whether this host has had an IPv4 default route from BIRD, and has none now.
  [[nodiscard]] virtual bool has_lost_default_route() const { return false; }
  // Returns whether the router has withdrawn that route although its BGP session is up. It drops the subscribers'
  // packets, so the probes that it returns prove nothing.
  [[nodiscard]] virtual bool has_lost_uplink(uint32_t /*router_index*/) const { return false; }
  // Returns when an interface of this port last lacked its carrier, or distant_past.
  virtual TimePoint read_carrier_loss_time() { return distant_past; }
  // Returns the latest interval in which this host's announced routes were missing from its kernel.
  [[nodiscard]] virtual std::optional<RouteLoss> find_route_loss() const { return std::nullopt; }

  // Returns when the packet with `packet_index` in the current batch of downstream packets reached this host. Without a
  // time, that of the thread's latest poll stands for it.
  [[nodiscard]] virtual std::optional<TimePoint> find_arrival_time(size_t /*packet_index*/) const {
    return std::nullopt;
  }

  // Makes the downstream packets for `prefix` arrive at this port. The kernel drops those for any other address of the
  // pools. An addition replaces another bundle's or another port's entry for `prefix`, and a removal leaves it.
  virtual void add_destination(const IpPrefix& /*prefix*/, BundleId /*bundle_id*/) {}
  virtual void remove_destination(const IpPrefix& /*prefix*/, BundleId /*bundle_id*/) {}
  // The kernel drops the bundle's downstream packets above `packet_rate` per second.
  virtual void set_packet_rate_limit(BundleId /*bundle_id*/, uint32_t /*packet_rate*/) {}
  // It also drops those above the lower of two rates of FairShare, that of the bundle's owner and that of this thread,
  // and spares the bundle's calls. A bundle far above that rate gets a third of it. Unused share lasts for
  // `burst_duration`.
  virtual void set_owner_share(BundleId /*bundle_id*/, uint32_t /*packet_rate*/) {}
  virtual void set_thread_share(uint32_t /*packet_rate*/, Duration /*burst_duration*/) {}
};

}  // namespace stackbond
