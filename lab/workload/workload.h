#pragma once

// Emulated sites and the core's end of their traffic, without I/O. Each site runs the production Agent behind emulated
// channels, follows its plan of dials, traffic and faults, and records what it sees for the checker.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/io.h"
#include "base/random.h"
#include "crypto/keys.h"
#include "lab/checker/events.h"
#include "lab/scenario/plan.h"
#include "multilink/link_options.h"

namespace stackbond::lab {

// Returns the static keys of a site. They derive from the scenario's seed and protect nothing.
KeyPair derive_site_keys(const SitePlan& site);

// The outputs of a Workload. These functions must not call back into it.
class WorkloadNetwork {
 public:
  virtual ~WorkloadNetwork() = default;

  // A datagram has left a channel. `path.local` is the channel's public address and `path.remote` a published one.
  virtual void send_site_datagram(const DatagramPath& path, ByteView datagram) = 0;
  // The core sends an IP packet to a site, through that site's gateway.
  virtual void send_core_packet(size_t site_index, ByteView packet) = 0;

  // The rest concerns only sites with bulk TCP. The connections should exist while `is_online` is true.
  virtual void set_tcp_site_online(size_t /*site_index*/, bool /*is_online*/) {}
  // A packet of offer_tcp_packet() has arrived at the site (down) or at the core (up).
  virtual void deliver_tcp_packet(size_t /*site_index*/, Direction /*direction*/, ByteView /*packet*/) {}
};

struct WorkloadOptions {
  // Time 0 of the run.
  TimePoint start_time;
  Key group_public_key{};
  // The source ports of a channel use them in turn, starting at a random one.
  std::vector<SocketAddress> published_addresses;
  // Channels get public addresses from 10.128.0.0/9, and ports from this range. With one port, one socket serves all.
  uint16_t first_port = 20000;
  uint16_t port_count = 1;
  // This workload runs one of every `shard_count` consecutive sites.
  size_t shard_index = 0;
  size_t shard_count = 1;
  // The shard of each site. If it is empty, the shards take the sites in turn.
  std::span<const uint16_t> site_shards;
  LinkOptions link;

  [[nodiscard]] size_t get_shard_index(size_t site_index) const {
    return site_shards.empty() ? site_index % shard_count : site_shards[site_index];
  }
};

class Workload {
 public:
  // The references must outlive the workload. Agents draw their session keys from `random`.
  Workload(const RunPlan& plan, const WorkloadOptions& options, WorkloadNetwork& network, EventSink& sink,
           RandomSource& random);
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;
  ~Workload();

  // A server sent `datagram` from `path.remote` to the public address `path.local`.
  void handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now);
  // Starts to load one of two levels of the state that handle_site_datagram() will need (see PrefetchPipeline).
  void prefetch_site(const DatagramPath& path, int level) const;
  static constexpr int prefetch_level_count = 2;
  // A gateway wrote an upstream packet of a site of this shard to the core.
  void handle_core_packet(BundleId bundle_id, Epoch epoch, SequenceNumber sequence, ByteView packet, TimePoint now);
  // Offers an IPv4 packet of the bulk TCP connection whose data flows in `connection`. The workload writes its
  // identifier into `packet`.
  void offer_tcp_packet(size_t site_index, Direction direction, Direction connection, MutableByteView packet,
                        TimePoint now);

  // Does everything that is due and returns the next deadline. Call it after each batch of inputs and at that deadline,
  // until start_time + Scenario::duration + drain_duration.
  TimePoint poll(TimePoint now);

  // Returns the number of sites that have a session.
  [[nodiscard]] size_t get_connected_count() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond::lab
