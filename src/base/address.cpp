#include "base/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/core.h>

namespace stackbond {
namespace {

// Splits "TEXT<separator>NUMBER" at the last separator.
std::optional<std::pair<std::string_view, uint32_t>> split_number_suffix(std::string_view text, char separator) {
  const size_t index = text.rfind(separator);
  uint32_t number = 0;
  if (index == std::string_view::npos || !absl::SimpleAtoi(std::string(text.substr(index + 1)), &number)) {
    return std::nullopt;
  }
  return std::pair(text.substr(0, index), number);
}

}  // namespace

IpAddress IpAddress::from_bytes(ByteView bytes) {
  if (bytes.size() == 4) return from_ipv4(boost::endian::load_big_u32(bytes.data()));
  IpAddress result;
  if (bytes.size() == result.bytes.size()) std::ranges::copy(bytes, result.bytes.begin());
  return result;
}

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  const std::string terminated(text);
  IpAddress result = from_ipv4(0);
  if (inet_pton(AF_INET, terminated.c_str(), &result.bytes[12]) == 1) return result;
  if (inet_pton(AF_INET6, terminated.c_str(), result.bytes.data()) == 1) return result;
  return std::nullopt;
}

bool IpAddress::is_loopback() const { return is_ipv4() ? to_ipv4() >> 24 == 127 : *this == parse("::1"); }

std::string IpAddress::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(is_ipv4() ? AF_INET : AF_INET6, get_bytes().data(), text.data(), text.size());
}

std::optional<IpPrefix> IpPrefix::parse(std::string_view text) {
  const auto parts = split_number_suffix(text, '/');
  const auto address = parts ? IpAddress::parse(parts->first) : std::nullopt;
  if (!address || parts->second > address->get_bytes().size() * 8) return std::nullopt;
  return IpPrefix{*address, static_cast<uint8_t>(parts->second)};
}

std::string IpPrefix::to_string() const { return fmt::format("{}/{}", address.to_string(), length); }

std::optional<SocketAddress> SocketAddress::parse(std::string_view text) {
  const auto parts = split_number_suffix(text, ':');
  if (!parts || parts->second > UINT16_MAX) return std::nullopt;
  const std::string_view host = parts->first;
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  const auto address = IpAddress::parse(has_brackets ? host.substr(1, host.size() - 2) : host);
  if (!address || address->is_ipv4() == has_brackets) return std::nullopt;
  return SocketAddress{*address, static_cast<uint16_t>(parts->second)};
}

std::string SocketAddress::to_string() const {
  return address.is_ipv4() ? fmt::format("{}:{}", address.to_string(), port)
                           : fmt::format("[{}]:{}", address.to_string(), port);
}

IpAddress SubscriberAddresses::get_ipv6_address() const {
  IpAddress result;
  boost::endian::store_big_u64(result.bytes.data(), ipv6_prefix);
  result.bytes.back() = 1;
  return result;
}

std::optional<HostAndPort> HostAndPort::parse(std::string_view text) {
  const auto parts = split_number_suffix(text, ':');
  if (!parts || parts->second == 0 || parts->second > UINT16_MAX) return std::nullopt;
  if (const auto address = SocketAddress::parse(text)) return HostAndPort{address->address.to_string(), address->port};
  const std::string_view name = parts->first;
  const auto is_name_character = [](char value) {
    return absl::ascii_isalnum(value) || value == '-' || value == '.' || value == '_';
  };
  // A name without a letter is a mistyped IPv4 address.
  if (!std::ranges::all_of(name, is_name_character) || std::ranges::none_of(name, absl::ascii_isalpha)) {
    return std::nullopt;
  }
  return HostAndPort{std::string(name), static_cast<uint16_t>(parts->second)};
}

std::string HostAndPort::to_string() const {
  const auto address = IpAddress::parse(host);
  return address ? SocketAddress{*address, port}.to_string() : host + ":" + std::to_string(port);
}

}  // namespace stackbond
