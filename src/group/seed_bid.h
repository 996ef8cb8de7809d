#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace stackbond {

// The configured part of a bid. Among the servers that have a free slot, the highest seed wins.
class SeedBid {
 public:
  // Accepts "default", "offload", "forward-only" and the numbers 0 to 9999.
  static std::optional<SeedBid> parse(std::string_view text);

  // Returns nothing for forward-only.
  [[nodiscard]] std::optional<uint32_t> get_value() const { return value_; }
  [[nodiscard]] const std::string& to_string() const { return text_; }

 private:
  std::string text_ = "default";
  std::optional<uint32_t> value_ = 50;
};

}  // namespace stackbond
