#include "agent/daemon/dns_message.h"

#include <absl/strings/str_split.h>

namespace stackbond {
namespace {

constexpr size_t dns_header_size = 12;
constexpr size_t max_label_size = 63;
constexpr uint8_t internet_class = 1;
constexpr uint16_t response_flag = 0x8000;
constexpr uint16_t recursion_desired_flag = 0x0100;
constexpr uint16_t response_code_mask = 0x000f;
// The OPT record of RFC 6891. It permits responses of 1,232 bytes, which hold about 40 AAAA records.
constexpr std::array<uint8_t, 11> edns_record{0, 0, 41, 0x04, 0xd0};

void skip_dns_name(ByteReader& reader) {
  auto size = reader.read<uint8_t>();
  for (; size > 0 && size <= max_label_size; size = reader.read<uint8_t>()) reader.read_bytes(size);
  // A compression pointer has two bytes, and ends the name.
  if (size > 0) reader.read_bytes(1);
}

}  // namespace

std::optional<Bytes> make_dns_query(uint16_t id, std::string_view name, DnsRecordType type) {
  if (name.ends_with('.')) name.remove_suffix(1);
  Bytes query(dns_header_size + name.size() + 2 + 2 * sizeof(uint16_t) + edns_record.size());
  ByteWriter writer(query);
  // The last four fields count the questions, answers, authority records and additional records.
  for (const uint16_t field : std::array<uint16_t, 6>{id, recursion_desired_flag, 1, 0, 0, 1}) writer.write(field);
  for (const absl::string_view label : absl::StrSplit(absl::string_view(name.data(), name.size()), '.')) {
    if (label.empty() || label.size() > max_label_size) return std::nullopt;
    writer.write(static_cast<uint8_t>(label.size()));
    writer.write_bytes(view_bytes({label.data(), label.size()}));
  }
  writer.write<uint8_t>(0);
  writer.write(static_cast<uint16_t>(type));
  writer.write<uint16_t>(internet_class);
  writer.write_bytes(edns_record);
  return query;
}

std::vector<IpAddress> parse_dns_response(ByteView query, ByteView response) {
  const ByteView question = query.first(query.size() - edns_record.size()).subspan(dns_header_size);
  ByteReader reader(response);
  if (reader.read<uint16_t>() != ByteReader(query).read<uint16_t>()) return {};
  if ((reader.read<uint16_t>() & (response_flag | response_code_mask)) != response_flag) return {};
  const auto question_count = reader.read<uint16_t>();
  const auto answer_count = reader.read<uint16_t>();
  reader.read_bytes(2 * sizeof(uint16_t));
  if (question_count != 1 || !std::ranges::equal(reader.read_bytes(question.size()), question)) return {};
  std::vector<IpAddress> addresses;
  for (size_t index = 0; index < answer_count; ++index) {
    skip_dns_name(reader);
    const auto type = reader.read<uint16_t>();
    // The class and the TTL.
    reader.read_bytes(sizeof(uint16_t) + sizeof(uint32_t));
    const ByteView data = reader.read_bytes(reader.read<uint16_t>());
    if (!reader.is_valid()) return {};
    if ((type == static_cast<uint16_t>(DnsRecordType::a) && data.size() == 4) ||
        (type == static_cast<uint16_t>(DnsRecordType::aaaa) && data.size() == 16))
      addresses.push_back(IpAddress::from_bytes(data));
  }
  return addresses;
}

}  // namespace stackbond
