#include "provisioning/prefix_range.h"

#include <fmt/ranges.h>

namespace stackbond {
namespace {

constexpr int min_binding_length = 8;

// Returns what the text of every address and prefix inside `prefix` begins with.
std::vector<std::string> list_inner_text_prefixes(const IpPrefix& prefix) {
  if (prefix.address.is_ipv4()) {
    const ByteView octets = prefix.address.get_bytes().first(prefix.length / 8);
    return {fmt::format("{}{}", fmt::join(octets, "."), octets.size() < 4 ? "." : "")};
  }
  std::vector<uint16_t> groups;
  while (groups.size() < prefix.length / 16U)
    groups.push_back(boost::endian::load_big_u16(&prefix.address.bytes.at(2 * groups.size())));
  if (groups.empty()) return {""};
  // The lower 64 bits are the longest run of zeros, so "::" is always at the end, and absorbs the zeros before them.
  const IpAddress first_address = truncate_prefix(prefix, static_cast<int>(16 * groups.size())).address;
  return {fmt::format("{:x}:", fmt::join(groups, ":")), first_address.to_string() + "/"};
}

}  // namespace

IpPrefix truncate_prefix(const IpPrefix& prefix, int length) {
  IpPrefix result{prefix.address, static_cast<uint8_t>(length)};
  for (int bit = length + (prefix.address.is_ipv4() ? 96 : 0); bit < 128; ++bit)
    result.address.bytes.at(bit / 8) &= static_cast<uint8_t>(~(0x80 >> bit % 8));
  return result;
}

std::vector<std::string> list_overlap_text_prefixes(const IpPrefix& prefix) {
  std::vector<std::string> texts = list_inner_text_prefixes(prefix);
  for (int length = min_binding_length; length < prefix.length; ++length)
    texts.push_back(truncate_prefix(prefix, length).to_string());
  return texts;
}

}  // namespace stackbond
