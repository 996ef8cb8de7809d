#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace stackbond::radius {

inline constexpr size_t max_packet_size = 4096;

enum class Code : uint8_t {
  access_request = 1,
  access_accept = 2,
  access_reject = 3,
  accounting_request = 4,
  accounting_response = 5,
  access_challenge = 11,
  disconnect_request = 40,
  disconnect_ack = 41,
  disconnect_nak = 42,
  coa_request = 43,
  coa_ack = 44,
  coa_nak = 45,
};

// The name is that of dictionary.h. A number, an enumerator and a time are decimal, and binary data is hexadecimal
// after "0x".
struct Attribute {
  std::string name;
  std::string value;

  friend bool operator==(const Attribute&, const Attribute&) = default;
};

struct Packet {
  Code code{};
  // Without the Message-Authenticator.
  std::vector<Attribute> attributes;
  // The encoder adds none to an accounting packet, which the authenticator in its header covers.
  bool has_message_authenticator = true;

  [[nodiscard]] std::optional<std::string> find_value(std::string_view name) const {
    for (const Attribute& attribute : attributes) {
      if (attribute.name == name) return attribute.value;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::vector<std::string> list_values(std::string_view name) const {
    std::vector<std::string> values;
    for (const Attribute& attribute : attributes) {
      if (attribute.name == name) values.push_back(attribute.value);
    }
    return values;
  }

  friend bool operator==(const Packet&, const Packet&) = default;
};

}  // namespace stackbond::radius
