#include "operations/pcapng.h"

#include <fmt/core.h>

namespace stackbond::ctl {
namespace {

constexpr uint32_t section_header_type = 0x0a0d0d0a;
constexpr uint32_t interface_description_type = 1;
constexpr uint32_t enhanced_packet_type = 6;
constexpr uint32_t byte_order_magic = 0x1a2b3c4d;
constexpr uint16_t raw_ip_link_type = 101;
constexpr uint16_t end_option = 0;
constexpr uint16_t comment_option = 1;
constexpr uint16_t interface_name_option = 2;
constexpr uint16_t packet_flags_option = 2;
constexpr uint32_t inbound_flag = 1;
constexpr uint32_t outbound_flag = 2;

// A section declares its byte order, so integers stay in that of the host.
template <typename... Integers>
std::string encode_integers(Integers... values) {
  return (std::string(reinterpret_cast<const char*>(&values), sizeof values) + ...);
}

std::string add_padding(const std::string& data) { return data + std::string(-data.size() % 4, '\0'); }

std::string encode_option(uint16_t code, const std::string& value) {
  return encode_integers(code, static_cast<uint16_t>(value.size())) + add_padding(value);
}

std::string encode_block(uint32_t type, const std::string& fields, const std::string& options) {
  const std::string body = add_padding(fields) + options + encode_option(end_option, {});
  const auto size = static_cast<uint32_t>(body.size() + 3 * sizeof(uint32_t));
  return encode_integers(type, size) + body + encode_integers(size);
}

}  // namespace

std::string encode_pcapng_header(const std::string& interface_name, uint32_t snap_length) {
  constexpr uint16_t major_version = 1;
  constexpr uint16_t minor_version = 0;
  constexpr int64_t unknown_section_size = -1;
  return encode_block(section_header_type,
                      encode_integers(byte_order_magic, major_version, minor_version, unknown_section_size), {}) +
         encode_block(interface_description_type, encode_integers(raw_ip_link_type, uint16_t{0}, snap_length),
                      encode_option(interface_name_option, interface_name));
}

std::string encode_pcapng_packet(const management::CapturedPacket& packet, std::chrono::microseconds time) {
  constexpr uint32_t interface_index = 0;
  const std::string fields =
      encode_integers(interface_index, static_cast<uint32_t>(time.count() >> 32), static_cast<uint32_t>(time.count()),
                      static_cast<uint32_t>(packet.data().size()), packet.original_size());
  return encode_block(
      enhanced_packet_type, fields + packet.data(),
      encode_option(packet_flags_option, encode_integers(packet.is_upstream() ? inbound_flag : outbound_flag)) +
          encode_option(comment_option, fmt::format("epoch {}", packet.epoch())));
}

}  // namespace stackbond::ctl
