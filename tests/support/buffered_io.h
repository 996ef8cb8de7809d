#pragma once

// Implementations of the interfaces in base/io.h that only store their output.

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/io.h"
#include "gateway/core_port.h"

namespace stackbond {

struct BufferedStreams final : StreamTransport {
  StreamId connect_stream(const SocketAddress& /*remote*/) override { return StreamId{++last_stream_id}; }

  MutableByteView append_stream_data(StreamId stream_id, size_t size) override {
    Bytes& output = outputs[stream_id];
    output.resize(output.size() + size);
    return MutableByteView(output).last(size);
  }

  [[nodiscard]] size_t get_backlog_size(StreamId /*stream_id*/) const override { return backlog_size; }
  void close_stream(StreamId stream_id) override { closed_ids.insert(stream_id); }
  Bytes take_output(StreamId stream_id) { return std::exchange(outputs[stream_id], {}); }

  uint64_t last_stream_id = 0;
  size_t backlog_size = 0;
  std::map<StreamId, Bytes> outputs;
  std::set<StreamId> closed_ids;
};

struct BufferedDatagrams final : DatagramSender {
  MutableByteView append_datagram(const DatagramPath& path, size_t size) override {
    return datagrams.emplace_back(path, Bytes(size)).second;
  }

  std::vector<std::pair<DatagramPath, Bytes>> take_datagrams() { return std::exchange(datagrams, {}); }

  std::vector<std::pair<DatagramPath, Bytes>> datagrams;
};

struct BufferedCorePort final : CorePort {
  [[nodiscard]] uint32_t get_router_count() const override { return router_count; }
  static IpAddress get_link_address(bool is_ipv4) { return IpAddress::parse(is_ipv4 ? "10.0.0.1" : "fd00::1").value(); }
  [[nodiscard]] std::optional<IpAddress> find_link_address(uint32_t /*router_index*/, bool is_ipv4) const override {
    return get_link_address(is_ipv4);
  }
  [[nodiscard]] std::optional<RouteLoss> find_route_loss() const override { return route_loss; }
  TimePoint read_carrier_loss_time() override { return carrier_loss_time; }

  void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override {
    const uint32_t router_index = options.path_index % router_count;
    for (CorePacket& packet : packets) {
      if (packet.bundle_id == BundleId{}) {
        packet.result = WriteResult::written;
        const IpAddress address = parse_path_probe(packet.packet).value_or(PathProbe{}).destination;
        if ((drops_ipv6 && !address.is_ipv4()) || (lacks_routes && address != get_link_address(address.is_ipv4())))
          continue;
        if (failed_router_indexes.contains(router_index) || foreign_routes.contains({router_index, address})) continue;
        probes.emplace_back(packet.packet.begin(), packet.packet.end());
        continue;
      }
      packet.result = rejected_sequences.contains(packet.sequence) ? WriteResult::failed : WriteResult::written;
      if (packet.result == WriteResult::written) written.emplace_back(to_underlying(packet.epoch), packet.sequence);
    }
  }

  // Routes the written probes back, as a core does. Returns false if there was none.
  template <typename Receiver>
  bool return_probes(Receiver& receiver) {
    const std::vector<Bytes> returned = std::exchange(probes, {});
    receiver.handle_core_packets(std::vector<ByteView>(returned.begin(), returned.end()));
    return !returned.empty();
  }
  [[nodiscard]] bool has_lost_default_route() const override { return is_default_route_lost; }
  [[nodiscard]] bool lacks_default_route(uint32_t router_index) const override {
    return router_index == sessionless_router_index;
  }

  uint32_t router_count = 1;
  std::optional<uint32_t> sessionless_router_index;
  bool is_default_route_lost = false;
  TimePoint carrier_loss_time = distant_past;
  std::optional<RouteLoss> route_loss;
  // These routers return no probe.
  std::set<uint32_t> failed_router_indexes;
  bool drops_ipv6 = false;
  // Only link probes return.
  bool lacks_routes = false;
  // Each is a router's index and an address that it sends to another gateway.
  std::set<std::pair<uint32_t, IpAddress>> foreign_routes;
  std::vector<Bytes> probes;
  std::set<SequenceNumber> rejected_sequences;
  // The epoch and the sequence number of each packet.
  std::vector<std::pair<uint32_t, SequenceNumber>> written;
};

// Returns an IP header of the addresses' family, padded to `size`.
inline Bytes make_ip_packet(const IpAddress& source, const IpAddress& destination, size_t size = 100) {
  Bytes packet(size);
  packet[0] = source.is_ipv4() ? 0x45 : 0x60;
  ByteWriter writer(MutableByteView(packet).subspan(source.is_ipv4() ? 12 : 8));
  writer.write_bytes(source.get_bytes());
  writer.write_bytes(destination.get_bytes());
  return packet;
}

}  // namespace stackbond
