#pragma once

#include "gateway/core_port.h"

namespace stackbond {

enum class ProbeKind : uint8_t {
  // To this host's address on the link. It needs no route from BGP.
  link,
  // To a ProbeAddresses::block, and to a ProbeAddresses::standby.
  block,
  standby,
  // See FlowSweep for the first two, WriteConfirmer and PrefixProbes.
  sweep,
  sweep_control,
  confirmation,
  prefix,
};

// Selects one of the paths that a hash of the headers can take.
struct ProbeFlow {
  static constexpr uint16_t port_count = 4096;
  static constexpr uint8_t tunnel_count = 8;

  // Returns another value for each of port_count consecutive rounds.
  static ProbeFlow from_round(uint64_t round) {
    return {static_cast<uint16_t>(round % port_count), static_cast<uint8_t>(round % tunnel_count)};
  }

  // Of the probe's UDP source port.
  uint16_t port_index = 0;
  // Of Geneve's outer source port.
  uint8_t tunnel_index = 0;
};

// What PathProbe::number encodes.
struct ProbeLabel {
  static ProbeLabel decode(uint64_t number) {
    return {.kind = static_cast<ProbeKind>(number >> 61),
            .is_primary = (number >> 60 & 1) != 0,
            .is_ipv4 = (number >> 59 & 1) != 0,
            .router_index = static_cast<uint8_t>(number >> 51),
            .block_index = static_cast<uint8_t>(number >> 43),
            .flow = {static_cast<uint16_t>((number >> 31) % ProbeFlow::port_count),
                     static_cast<uint8_t>((number >> 28) % ProbeFlow::tunnel_count)},
            .sequence = number % sequence_count};
  }
  [[nodiscard]] uint64_t encode() const {
    return uint64_t{to_underlying(kind)} << 61 | uint64_t{is_primary} << 60 | uint64_t{is_ipv4} << 59 |
           uint64_t{router_index} << 51 | uint64_t{block_index} << 43 | uint64_t{flow.port_index} << 31 |
           uint64_t{flow.tunnel_index} << 28 | sequence % sequence_count;
  }
  // Returns `latest_sequence` minus this probe's, of which only the low bits are encoded.
  [[nodiscard]] uint64_t get_age(uint64_t latest_sequence) const {
    return (latest_sequence - sequence) % sequence_count;
  }

  static constexpr uint64_t sequence_count = 1 << 28;

  ProbeKind kind{};
  // It is the full-size probe of its router, family and round.
  bool is_primary = false;
  bool is_ipv4 = true;
  uint8_t router_index = 0;
  uint8_t block_index = 0;
  ProbeFlow flow;
  // The round, or the probe's number within its kind.
  uint64_t sequence = 0;
};

// A thread has one path for each router and family. Returns the index among them.
constexpr size_t get_path_number(uint32_t router_index, bool is_ipv4) {
  return 2 * size_t{router_index} + (is_ipv4 ? 0 : 1);
}
constexpr size_t get_path_number(const ProbeLabel& label) { return get_path_number(label.router_index, label.is_ipv4); }

// Everything of a probe that decides its path.
struct ProbeTarget {
  IpAddress source;
  IpAddress destination;
  ShardId shard_id{};
  ProbeLabel label;
};

class ProbeWriter {
 public:
  ProbeWriter(CorePort& core_port, uint64_t token) : core_port_(core_port), token_(token) {}

  [[nodiscard]] uint64_t get_token() const { return token_; }
  // Returns WriteOptions::path_index.
  [[nodiscard]] uint32_t get_path_index(const ProbeLabel& label) const {
    return label.router_index + label.flow.tunnel_index * core_port_.get_router_count();
  }

  // Only the probes that must also find a path's low MTU have the full size.
  void write_probe(const ProbeTarget& target) {
    constexpr uint16_t first_port = 49152;
    const ProbeLabel& label = target.label;
    const bool is_full_size =
        label.is_primary || label.kind == ProbeKind::link || label.kind == ProbeKind::confirmation;
    core_port_.write_probe({.destination = target.destination,
                            .token = token_,
                            .shard_id = to_underlying(target.shard_id),
                            .number = label.encode(),
                            .source = {target.source, static_cast<uint16_t>(first_port + label.flow.port_index)},
                            .size = is_full_size ? uint16_t{max_packet_size} : min_path_probe_size},
                           {.path_index = get_path_index(label)});
  }

 private:
  CorePort& core_port_;
  uint64_t token_;
};

}  // namespace stackbond
