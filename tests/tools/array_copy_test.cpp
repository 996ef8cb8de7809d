// Exits with status 1 if the compiler assumes that an assignment to a std::array leaves its elements unchanged.
// g++ 12.2 does at -O2 with strict aliasing (journal/bugs/daemon/compiler_drops_array_copy_dependency.md).

#include <array>
#include <cstdint>
#include <cstdio>
#include <optional>

namespace {

struct Address {
  std::array<uint8_t, 16> bytes;
};

// The compiler bug needs std::optional<Address> to be instantiated first as the element of this array.
using AddressArray = std::array<std::optional<Address>, 8>;
static_assert(sizeof(AddressArray) > sizeof(Address));

// `element` belongs to `destination`. The attribute hides that from the optimizer.
[[gnu::noipa]] bool has_value_after_copy(AddressArray& destination, const AddressArray& source,
                                         std::optional<Address>& element) {
  element.reset();
  destination = source;
  return element.has_value();
}

}  // namespace

int main() {
  const AddressArray source{Address{}};
  AddressArray destination;
  if (has_value_after_copy(destination, source, destination[0])) return 0;
  std::puts("expected destination[0] to have a value after the assignment; got std::nullopt");
  return 1;
}
