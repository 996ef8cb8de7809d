#include "group/seed_bid.h"

#include <absl/strings/numbers.h>

namespace stackbond {
namespace {

constexpr uint32_t offload_seed = 5000;
constexpr uint32_t max_seed = 9999;

}  // namespace

std::optional<SeedBid> SeedBid::parse(std::string_view text) {
  SeedBid result;
  result.text_ = text;
  uint32_t number = 0;
  if (text == "offload") {
    result.value_ = offload_seed;
  } else if (text == "forward-only") {
    result.value_ = std::nullopt;
  } else if (absl::SimpleAtoi(result.text_, &number) && number <= max_seed) {
    result.value_ = number;
  } else if (text != "default") {
    return std::nullopt;
  }
  return result;
}

}  // namespace stackbond
