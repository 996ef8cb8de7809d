#include "tests/gateway/forwarder_fixture.h"

namespace stackbond {
namespace {

using FallbackProbesTest = ForwarderTest;

TEST_F(FallbackProbesTest, DeliversPacketsWhileOnlyTheLastPoolOfAnotherShardHasARoute) {
  constexpr size_t block_count = 6;
  const auto make_address = [](ShardId shard_id, size_t block_index) {
    return IpAddress::from_ipv4(0x64410000 + 256 * static_cast<uint32_t>(block_index) + to_underlying(shard_id));
  };
  FallbackProbes& fallback_probes = forwarder_.get_path_monitor().get_fallback_probes();
  for (const ShardId shard_id : {first_shard, second_shard}) {
    fallback_probes.update_addresses(shard_id, [&](size_t index) {
      return index < block_count ? std::optional(make_address(shard_id, index)) : std::nullopt;
    });
  }
  const auto drop_unrouted_probes = [&](int /*index*/) {
    std::erase_if(core_.probes, [&](const Bytes& probe) {
      return parse_path_probe(probe).value().address != make_address(second_shard, block_count - 1);
    });
  };
  claim_bundle(1);
  run_for(250ms, drop_unrouted_probes);
  send_upstream(1);
  run_for(100ms, drop_unrouted_probes);
  EXPECT_THAT(core_.received[1], testing::ElementsAre(0));
  EXPECT_FALSE(forwarder_.get_path_monitor().has_failed());
  EXPECT_EQ(fallback_probes.get_block_index(block_count), block_count - 1);
}

}  // namespace
}  // namespace stackbond
