#include "wire/channel_transport.h"

#include <algorithm>

namespace stackbond {
namespace {

PingDatagram make_ping_datagram(DatagramType type, BundleId bundle_id, uint64_t token) {
  PingDatagram datagram{};
  ByteWriter writer(datagram);
  write_channel_header({.type = type, .bundle_id = bundle_id}, writer);
  writer.write(token);
  return datagram;
}

// Returns the size of the record that begins with `start`, or that of its length field while that is incomplete.
std::optional<size_t> get_stream_record_size(ByteView start) {
  if (start.size() < stream_length_size) return stream_length_size;
  const size_t size = ByteReader(start).read<uint16_t>();
  if (size < channel_header_size || size > max_channel_datagram_size) return std::nullopt;
  return stream_length_size + size;
}

}  // namespace

PingDatagram make_ping(BundleId bundle_id, uint64_t token) {
  return make_ping_datagram(DatagramType::ping, bundle_id, token);
}

std::optional<PingDatagram> make_pong(ByteView datagram) {
  const auto parsed = parse_channel_header(datagram);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  if (header == nullptr || header->type != DatagramType::ping || datagram.size() != sizeof(PingDatagram))
    return std::nullopt;
  return make_ping_datagram(DatagramType::pong, header->bundle_id,
                            ByteReader(datagram.subspan(channel_header_size)).read<uint64_t>());
}

std::optional<BundleId> parse_stream_selector(ByteView start) {
  if (start.size() != stream_selector_size || !get_stream_record_size(start)) return std::nullopt;
  return ByteReader(start.last(sizeof(BundleId))).read<BundleId>();
}

bool DatagramStreamParser::parse_data(ByteView data, const std::function<void(ByteView)>& handle_datagram) {
  while (const std::optional<size_t> record_size = get_stream_record_size(incomplete_record_)) {
    if (incomplete_record_.size() == *record_size) {
      handle_datagram(ByteView(incomplete_record_).subspan(stream_length_size));
      incomplete_record_.clear();
      continue;
    }
    if (data.empty()) return true;
    const ByteView part = data.first(std::min(data.size(), *record_size - incomplete_record_.size()));
    incomplete_record_.insert(incomplete_record_.end(), part.begin(), part.end());
    data = data.subspan(part.size());
  }
  return false;
}

}  // namespace stackbond
