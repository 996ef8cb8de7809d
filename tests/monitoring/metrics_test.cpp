#include "monitoring/metrics.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

TEST(Metrics, CounterNeverFallsAndGaugeDoes) {
  CounterMaxima maxima;
  const auto scrape_gateway = [&maxima](uint32_t value) {
    management::Response response;
    response.mutable_gateway()->set_trunk_count(value);
    response.mutable_gateway()->add_shards()->set_shard_id(1);
    ShardTotals totals;
    (*totals[1].mutable_down()->mutable_lost_packets_by_reason())["unconfirmed"] = value;
    (*totals[1].mutable_up()->mutable_lost_packets_by_reason())["unconfirmed"] = 1;
    return format_metrics(response, totals, /*is_reload_successful=*/true, maxima);
  };
  const auto has_counter = [](const std::string& direction, int value) {
    return testing::HasSubstr(direction + R"(",reason="unconfirmed"} )" + std::to_string(value) + '\n');
  };
  EXPECT_THAT(scrape_gateway(40), has_counter("down", 40));
  EXPECT_THAT(scrape_gateway(10), testing::AllOf(has_counter("down", 40), has_counter("up", 1),
                                                 testing::HasSubstr("\nstackbond_gateway_trunks 10\n")));
  EXPECT_THAT(scrape_gateway(45), has_counter("down", 45));
}

TEST(Metrics, EachTenureOfAShardHasItsOwnSeries) {
  CounterMaxima maxima;
  for (const auto& [tenure, byte_count] : {std::pair(1, 900), std::pair(2, 800)}) {
    management::Response response;
    management::ShardStatus& shard = *response.mutable_gateway()->add_shards();
    shard.set_shard_id(1);
    shard.set_tenure(tenure);
    ShardTotals totals;
    totals[1].mutable_up()->set_delivered_bytes(byte_count);
    EXPECT_THAT(format_metrics(response, totals, /*is_reload_successful=*/true, maxima),
                testing::HasSubstr(R"(bytes_total{shard="1",tenure=")" + std::to_string(tenure) +
                                   R"(",direction="up"} )" + std::to_string(byte_count) + '\n'));
  }
}

}  // namespace
}  // namespace stackbond
