#include "wire/geneve.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

constexpr GenevePosition position{BundleId{0x01020304}, Epoch{5}, 0x060708090a0b0c0d};

Bytes get_encoded_datagram() {
  return {5, 0, 0x86, 0xdd, 0, 0, 0, 0, 0xff, 0x53, 1, 4, 1, 2, 3, 4, 0, 0, 0, 5, 6, 7, 8, 9, 10, 11, 12, 13, 0x60};
}

TEST(GeneveTest, WritesTheDocumentedBytes) {
  const Bytes packet{0x60};
  const GeneveDatagram datagram{position, packet};
  Bytes output(get_geneve_size(datagram));
  write_geneve_datagram(datagram, output);
  EXPECT_EQ(output, get_encoded_datagram());
  EXPECT_EQ(parse_geneve_datagram(output).value_or(GeneveDatagram{}).position, position);
}

TEST(GeneveTest, SkipsAnUnknownOption) {
  const Bytes input{2, 0, 0x08, 0, 0, 0, 0, 0, 1, 2, 3, 1, 9, 9, 9, 9, 0x45, 7};
  const GeneveDatagram datagram = parse_geneve_datagram(input).value_or(GeneveDatagram{});
  EXPECT_EQ(datagram.position, std::nullopt);
  EXPECT_EQ(Bytes(datagram.packet.begin(), datagram.packet.end()), (Bytes{0x45, 7}));
}

TEST(GeneveTest, RejectsEveryTruncation) {
  const Bytes input = get_encoded_datagram();
  for (size_t size = 0; size < input.size(); ++size)
    EXPECT_FALSE(parse_geneve_datagram(ByteView(input).first(size))) << size;
}

TEST(GeneveTest, RejectsUnsupportedFields) {
  // Version, control flag, protocol, VNI, critical option, short position, option beyond the header.
  const std::vector<std::pair<size_t, uint8_t>> changes{{0, 0x45},  {1, 0x80}, {2, 0x65}, {6, 1},
                                                        {10, 0x81}, {11, 3},   {11, 5}};
  for (const auto& [offset, value] : changes) {
    Bytes input = get_encoded_datagram();
    input[offset] = value;
    EXPECT_FALSE(parse_geneve_datagram(input)) << "offset " << offset;
  }
}

}  // namespace
}  // namespace stackbond
