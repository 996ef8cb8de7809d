#include "radius/codec.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <stdexcept>

#include "base/address.h"
#include "radius/dictionary.h"

namespace stackbond::radius {
namespace {

constexpr size_t authenticator_offset = 4;
constexpr size_t digest_size = 16;
constexpr size_t header_size = authenticator_offset + digest_size;
constexpr size_t attribute_header_size = 2;
constexpr uint8_t vendor_specific_type = 26;
constexpr uint8_t message_authenticator_type = 80;
constexpr std::string_view zero_digest("\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0", digest_size);

// The secret, and the Request Authenticator of the exchange.
struct ExchangeKeys {
  std::string_view secret;
  std::string_view authenticator;
};

struct RawAttribute {
  uint8_t type = 0;
  std::string_view value;
};

std::string compute_md5(const std::string& data) {
  std::array<uint8_t, digest_size> digest{};
  if (EVP_Digest(data.data(), data.size(), digest.data(), nullptr, EVP_md5(), nullptr) != 1)
    throw std::runtime_error("OpenSSL does not provide MD5");
  return to_byte_string(digest);
}

std::string compute_hmac(std::string_view secret, std::string_view data) {
  std::array<uint8_t, digest_size> digest{};
  if (HMAC(EVP_md5(), secret.data(), static_cast<int>(secret.size()), view_bytes(data).data(), data.size(),
           digest.data(), nullptr) == nullptr)
    throw std::runtime_error("OpenSSL does not provide HMAC-MD5");
  return to_byte_string(digest);
}

void verify_digest(std::string_view received, const std::string& expected) {
  if (received.size() != digest_size || CRYPTO_memcmp(received.data(), expected.data(), digest_size) != 0)
    throw std::invalid_argument("the packet's authenticator does not match the shared secret");
}

// Returns nothing unless `code` is that of a response.
std::optional<Code> get_request_code(Code code) {
  using enum Code;
  if (code == access_accept || code == access_reject || code == access_challenge) return access_request;
  if (code == accounting_response) return accounting_request;
  if (code == disconnect_ack || code == disconnect_nak) return disconnect_request;
  if (code == coa_ack || code == coa_nak) return coa_request;
  return std::nullopt;
}

// RFC 2865, section 5.2. The size of `input` is a multiple of digest_size.
std::string apply_password_cipher(const std::string& input, const ExchangeKeys& keys, bool is_encryption) {
  std::string output = input;
  std::string previous_block(keys.authenticator);
  for (size_t offset = 0; offset < input.size(); offset += digest_size) {
    const std::string mask = compute_md5(std::string(keys.secret) + previous_block);
    for (size_t index = 0; index < digest_size; ++index)
      output[offset + index] = static_cast<char>(input[offset + index] ^ mask[index]);
    previous_block = (is_encryption ? output : input).substr(offset, digest_size);
  }
  return output;
}

std::string encode_integer(uint32_t value) {
  std::array<uint8_t, sizeof value> bytes{};
  boost::endian::store_big_u32(bytes.data(), value);
  return to_byte_string(bytes);
}

std::string encode_value(ValueType type, const std::string& value, const ExchangeKeys& keys) {
  switch (type) {
    case ValueType::text:
      return value;
    case ValueType::octets:
      return absl::HexStringToBytes(value.substr(std::string_view("0x").size()));
    case ValueType::integer:
      return encode_integer(static_cast<uint32_t>(std::stoul(value)));
    case ValueType::ipv4_address:
    case ValueType::ipv6_address:
      return to_byte_string(IpAddress::parse(value).value().get_bytes());
    case ValueType::ipv6_prefix: {
      const IpPrefix prefix = IpPrefix::parse(value).value();
      return std::string{'\0', static_cast<char>(prefix.length)} + to_byte_string(prefix.address.bytes);
    }
    case ValueType::password:
      return apply_password_cipher(value + std::string(-value.size() % digest_size, '\0'), keys, true);
  }
  return {};
}

// Returns nothing if `bytes` has a size that `type` does not permit.
std::optional<std::string> decode_value(ValueType type, std::string_view bytes, const ExchangeKeys& keys) {
  const ByteView view = view_bytes(bytes);
  switch (type) {
    case ValueType::text:
      return std::string(bytes);
    case ValueType::octets:
      return "0x" + absl::BytesToHexString(std::string(bytes));
    case ValueType::integer:
      if (view.size() != sizeof(uint32_t)) return std::nullopt;
      return std::to_string(boost::endian::load_big_u32(view.data()));
    case ValueType::ipv4_address:
    case ValueType::ipv6_address:
      if (view.size() != (type == ValueType::ipv4_address ? sizeof(uint32_t) : sizeof(IpAddress))) return std::nullopt;
      return IpAddress::from_bytes(view).to_string();
    case ValueType::ipv6_prefix: {
      // RFC 3162, section 2.3: a reserved byte, the length, and at least the prefix's bytes.
      if (view.size() < 2 || view.size() - 2 > sizeof(IpAddress) || view[1] > 8 * (view.size() - 2))
        return std::nullopt;
      IpPrefix prefix{.length = view[1]};
      std::ranges::copy(view.subspan(2), prefix.address.bytes.begin());
      return prefix.to_string();
    }
    case ValueType::password: {
      if (bytes.size() % digest_size != 0) return std::nullopt;
      const std::string padded_password = apply_password_cipher(std::string(bytes), keys, false);
      return padded_password.substr(0, padded_password.find('\0'));
    }
  }
  return std::nullopt;
}

std::string encode_raw_attribute(uint8_t type, std::string_view value) {
  const size_t size = attribute_header_size + value.size();
  if (size > UINT8_MAX) throw std::invalid_argument(fmt::format("a value of {} bytes is too long", value.size()));
  return std::string{static_cast<char>(type), static_cast<char>(size)}.append(value);
}

std::string encode_attribute(const Attribute& attribute, const ExchangeKeys& keys) {
  const AttributeDefinition* const definition = find_definition(attribute.name);
  if (definition == nullptr) throw std::invalid_argument("the dictionary lacks " + attribute.name);
  std::string bytes =
      encode_raw_attribute(definition->type, encode_value(definition->value_type, attribute.value, keys));
  if (definition->vendor_id == 0) return bytes;
  return encode_raw_attribute(vendor_specific_type, encode_integer(definition->vendor_id) + bytes);
}

// Returns nothing unless the attributes fill `bytes` exactly.
std::optional<std::vector<RawAttribute>> split_attributes(std::string_view bytes) {
  std::vector<RawAttribute> attributes;
  while (!bytes.empty()) {
    const size_t size = bytes.size() < attribute_header_size ? 0 : static_cast<uint8_t>(bytes[1]);
    if (size < attribute_header_size || size > bytes.size()) return std::nullopt;
    attributes.push_back({static_cast<uint8_t>(bytes[0]), bytes.substr(0, size).substr(attribute_header_size)});
    bytes.remove_prefix(size);
  }
  return attributes;
}

// An attribute with an invalid value counts as one without a name (RFC 6929, section 2.8).
Attribute decode_attribute(uint32_t vendor_id, const RawAttribute& raw, const ExchangeKeys& keys) {
  const AttributeDefinition* const definition = find_definition(vendor_id, raw.type);
  if (auto value = definition != nullptr ? decode_value(definition->value_type, raw.value, keys) : std::nullopt)
    return {std::string(definition->name), *std::move(value)};
  return {fmt::format("{}Attr-{}", vendor_id != 0 ? fmt::format("Vendor-{}-", vendor_id) : "", raw.type),
          decode_value(ValueType::octets, raw.value, keys).value_or("")};
}

void append_attributes(const RawAttribute& raw, const ExchangeKeys& keys, std::vector<Attribute>& attributes) {
  const bool has_vendor = raw.type == vendor_specific_type && raw.value.size() > sizeof(uint32_t);
  const uint32_t vendor_id = has_vendor ? boost::endian::load_big_u32(view_bytes(raw.value).data()) : 0;
  const auto parts = vendor_id != 0 ? split_attributes(raw.value.substr(sizeof vendor_id)) : std::nullopt;
  if (!parts) return attributes.push_back(decode_attribute(0, raw, keys));
  for (const RawAttribute& part : *parts) attributes.push_back(decode_attribute(vendor_id, part, keys));
}

std::string encode_packet(const Packet& packet, uint8_t identifier, const ExchangeKeys& keys) {
  const bool is_accounting = packet.code == Code::accounting_request || packet.code == Code::accounting_response;
  const bool is_signed = packet.has_message_authenticator && !is_accounting;
  std::string datagram{static_cast<char>(packet.code), static_cast<char>(identifier), '\0', '\0'};
  datagram += keys.authenticator;
  // As the first attribute, it protects against CVE-2024-3596 even a peer that does not verify it.
  if (is_signed) datagram += encode_raw_attribute(message_authenticator_type, zero_digest);
  for (const Attribute& attribute : packet.attributes) datagram += encode_attribute(attribute, keys);
  if (datagram.size() > max_packet_size)
    throw std::invalid_argument(fmt::format("a packet of {} bytes is too long", datagram.size()));
  datagram.replace(2, 2, encode_integer(datagram.size()), 2);
  if (is_signed)
    datagram.replace(header_size + attribute_header_size, digest_size, compute_hmac(keys.secret, datagram));
  if (packet.code != Code::access_request)
    datagram.replace(authenticator_offset, digest_size, compute_md5(datagram + std::string(keys.secret)));
  return datagram;
}

Packet decode_packet(std::string_view datagram, std::optional<Code> request_code, const ExchangeKeys& keys) {
  const size_t size = datagram.size() < header_size ? 0 : boost::endian::load_big_u16(&view_bytes(datagram)[2]);
  const bool has_valid_size = size >= header_size && size <= std::min(datagram.size(), max_packet_size);
  // Bytes beyond the length in the header are padding.
  datagram = datagram.substr(0, size);
  const auto raw_attributes = has_valid_size ? split_attributes(datagram.substr(header_size)) : std::nullopt;
  if (!raw_attributes) throw std::invalid_argument("the packet is malformed");
  Packet packet{.code = static_cast<Code>(datagram[0]), .has_message_authenticator = false};
  if (get_request_code(packet.code) != request_code)
    throw std::invalid_argument(fmt::format("the packet has the unexpected code {}", static_cast<int>(packet.code)));
  std::string signed_bytes = std::string(datagram).replace(authenticator_offset, digest_size, keys.authenticator);
  if (packet.code != Code::access_request)
    verify_digest(peek_authenticator(datagram), compute_md5(signed_bytes + std::string(keys.secret)));
  for (const RawAttribute& raw : *raw_attributes) {
    if (raw.type != message_authenticator_type) {
      append_attributes(raw, keys, packet.attributes);
    } else if (packet.code != Code::accounting_response) {
      // No standard defines it for an Accounting-Response, and servers compute it in different ways.
      signed_bytes.replace(raw.value.data() - datagram.data(), raw.value.size(), raw.value.size(), '\0');
      verify_digest(raw.value, compute_hmac(keys.secret, signed_bytes));
      packet.has_message_authenticator = true;
    }
  }
  return packet;
}

}  // namespace

std::string Codec::encode_request(const Packet& packet, uint8_t identifier, RandomSource& random) const {
  if (packet.code != Code::access_request) return encode_packet(packet, identifier, {secret_, zero_digest});
  return encode_packet(packet, identifier, {secret_, to_byte_string(random.generate_array<digest_size>())});
}

std::string Codec::encode_response(const Packet& packet, std::string_view request_datagram) const {
  return encode_packet(packet, peek_identifier(request_datagram).value(),
                       {secret_, peek_authenticator(request_datagram)});
}

Packet Codec::decode_request(std::string_view datagram) const {
  const bool is_access_request = datagram.starts_with(static_cast<char>(Code::access_request));
  return decode_packet(datagram, std::nullopt,
                       {secret_, is_access_request ? peek_authenticator(datagram) : zero_digest});
}

Packet Codec::decode_response(std::string_view datagram, std::string_view request_datagram) const {
  return decode_packet(datagram, static_cast<Code>(request_datagram.at(0)),
                       {secret_, peek_authenticator(request_datagram)});
}

std::optional<uint8_t> peek_identifier(std::string_view datagram) {
  return datagram.size() >= header_size ? std::optional<uint8_t>(datagram[1]) : std::nullopt;
}

std::string_view peek_authenticator(std::string_view datagram) {
  return datagram.size() >= header_size ? datagram.substr(authenticator_offset, digest_size) : std::string_view();
}

}  // namespace stackbond::radius
