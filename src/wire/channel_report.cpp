#include "wire/channel_report.h"

namespace stackbond {

Bytes encode_channel_report(std::span<const ReportedChannel> channels) {
  Bytes report;
  for (const ReportedChannel& channel : channels) {
    const std::string name = channel.uplink_name.substr(0, max_uplink_name_size);
    report.insert(report.end(), {to_underlying(channel.failure), static_cast<uint8_t>(name.size())});
    report.insert(report.end(), name.begin(), name.end());
  }
  return report;
}

std::vector<ReportedChannel> parse_channel_report(ByteView report) {
  std::vector<ReportedChannel> channels;
  for (ByteReader reader(report); reader.get_remaining_size() > 0;) {
    ReportedChannel& channel = channels.emplace_back();
    channel.failure = reader.read<ChannelFailure>();
    const ByteView name = reader.read_bytes(reader.read<uint8_t>());
    if (!reader.is_valid() || name.size() > max_uplink_name_size || channels.size() > max_channel_count) return {};
    channel.uplink_name = to_printable_text(name);
  }
  return channels;
}

std::string to_printable_text(ByteView text) {
  std::string result;
  for (const uint8_t byte : text) result += byte > ' ' && byte <= '~' ? static_cast<char>(byte) : '?';
  return result;
}

}  // namespace stackbond
