#include "operations/channel_history.h"

#include <gmock/gmock.h>

#include "monitoring/channel_metrics.h"

namespace stackbond::ctl {
namespace {

// 2027-01-08T00:00:00Z.
constexpr absl::Time history_now = absl::FromUnixSeconds(1'799'366'400);

TEST(TimeGrid, CoversTheRangeInWholeScrapeIntervals) {
  const auto make_grid = [](const char* from, const char* to) { return make_time_grid(from, to, 72, history_now); };
  using testing::FieldsAre;
  EXPECT_THAT(make_grid("90m", "now"), FieldsAre(history_now, absl::Minutes(2), 45));
  EXPECT_THAT(make_grid("7d", "1d"), FieldsAre(history_now - absl::Hours(24), absl::Hours(2), 72));
  EXPECT_THAT(make_grid("2027-01-07T23:00:00+01:00", "2027-01-07T22:00:30Z"),
              FieldsAre(history_now - absl::Seconds(7170), absl::Minutes(1), 1));
  EXPECT_THAT(make_grid("1h", "2030-01-01T00:00:00Z"), FieldsAre(history_now, absl::Minutes(1), 60));
  EXPECT_EQ(make_grid("4294967295d", "now").count, 72);
  for (const char* from : {"", "h", "-1h", "1.5h", "12", "now", "2027-01-07", "2027-01-07T10:00:00", "infinite-past",
                           "2030-01-01T00:00:00Z"}) {
    EXPECT_THROW(make_grid(from, "now"), std::invalid_argument) << from;
  }
}

TEST(ChannelHistory, PlotsFromZeroAndMarksGaps) {
  const Json history = Json::parse(R"({"step_s": 120, "times": [120, 240, 360, 480], "channels": [
      {"index": 1, "up_percent": [100, 50, 0, null], "rate_mbps": [null, null, null, null], "down_mbps": [0, 0, 0, 0],
       "up_mbps": [1, 1, 1, 1], "rtt_ms": [20, 80, null, null], "loss_percent": [0, 0, 0, 0]}]})");
  EXPECT_THAT(format_channel_history(history, Json::parse(R"([{"index": 1, "interface": "wwan0"}])")),
              testing::AllOf(testing::HasSubstr("2 min per column\n  channel 1 (wwan0)\n"),
                             testing::HasSubstr(" █▄_·  0.0 to 100.0\n"), testing::HasSubstr(" no data\n"),
                             testing::HasSubstr(" ____  0.0 to 0.0\n"), testing::HasSubstr(" ▂█··  20.0 to 80.0\n")));
}

TEST(ChannelHistory, ExportsNoMeasurementOfAChannelThatIsDown) {
  management::OwnedBundle bundle;
  bundle.set_bundle_id(7);
  management::Channel& channel = *bundle.add_channels();
  channel.set_rtt_ms(20.3);
  const auto scrape_channel = [&](const char* state) {
    channel.set_state(state);
    MetricList metrics;
    ChannelMetrics().add_series(bundle, metrics, {});
    return metrics.format_text();
  };
  EXPECT_THAT(scrape_channel("up"),
              testing::HasSubstr(R"(stackbond_channel_rtt_seconds{subscriber_id="7",channel="0"} 0.02)"));
  EXPECT_THAT(scrape_channel("down"),
              testing::AllOf(testing::HasSubstr(R"(stackbond_channel_up{subscriber_id="7",channel="0"} 0)"),
                             testing::Not(testing::HasSubstr("rtt_seconds"))));
}

TEST(ChannelHistory, ContinuesTheCountersInANewTerm) {
  management::OwnedBundle bundle;
  management::Channel& channel = *bundle.add_channels();
  ChannelMetrics channel_metrics;
  for (const auto& [term_start_time_us, value, total] :
       {std::tuple(1, 100, 100), {1, 150, 150}, {1, 20, 170}, {1, 20, 170}, {1, 30, 180}, {2, 50, 230}, {2, 60, 240}}) {
    bundle.set_term_start_time_us(term_start_time_us);
    channel.set_term_sent_bytes(value);
    channel.set_term_received_bytes(value);
    channel.set_sent_datagrams(value);
    channel.set_lost_datagrams(value);
    MetricList metrics;
    channel_metrics.add_series(bundle, metrics, {});
    const std::string suffix = R"(_total{subscriber_id="0",channel="0"} )" + std::to_string(total) + "\n";
    const std::string text = metrics.format_text();
    for (const char* name : {"down_bytes", "up_bytes", "down_datagrams", "lost_datagrams"})
      EXPECT_THAT(text, testing::HasSubstr(name + suffix));
  }
}

TEST(PrometheusClient, AcceptsOnlyHttpUrls) {
  for (const char* url : {"http://127.0.0.1:9090", "https://metrics.example/prometheus/", "http://[::1]:9090"}) {
    EXPECT_NO_THROW(PrometheusClient{url}) << url;
  }
  for (const char* url :
       {"", "127.0.0.1:9090", "ftp://host", "http://", "http://host/a?b", "http://user:secret@host"}) {
    EXPECT_THROW(PrometheusClient{url}, std::invalid_argument) << url;
  }
}

}  // namespace
}  // namespace stackbond::ctl
