#include "operations/diagnosis.h"

#include <gmock/gmock.h>

namespace stackbond::ctl {
namespace {

// A download that uses a fifth of two channels.
constexpr const char* healthy_bundle = R"({
  "state": "active", "owner": "server-1", "epoch": 1, "address": "100.64.0.2", "owner_utilization_percent": 30,
  "rate_plan": {"down_mbps": null, "up_mbps": null}, "traffic": {"down_mbps": 10, "up_mbps": 0.2, "queued_bytes": 0},
  "down": {"delivered_packets": 10000, "lost_packets": 3, "queue_dropped_packets": 5},
  "up": {"delivered_packets": 0, "lost_packets": 0, "queue_dropped_packets": 0, "last_rejected_source": null},
  "epochs": [{"age_s": 5, "reason": "join"}, {"age_s": 9, "reason": "idle"}, {"age_s": 900, "reason": "join"}],
  "channels": [
    {"index": 0, "interface": null, "state": "up", "failure": null, "peak_mbps": 24, "policy": "normal", "is_slow": false, "rtt_ms": 20, "loss_percent": 0.5, "rate_mbps": 25, "down_mbps": 10},
    {"index": 1, "interface": null, "state": "up", "failure": null, "peak_mbps": 24, "policy": "normal", "is_slow": false, "rtt_ms": 60, "loss_percent": 0, "rate_mbps": 25, "down_mbps": 0}]})";

std::string list_codes(const std::map<std::string, Json>& changes) {
  Json bundle = Json::parse(healthy_bundle);
  for (const auto& [pointer, value] : changes) bundle.at(Json::json_pointer(pointer)) = value;
  std::string codes;
  for (const Json& finding : diagnose_bundle(bundle))
    codes += (codes.empty() ? "" : " ") + format_value(finding["code"]);
  return codes;
}

TEST(Diagnosis, NamesWhyABundleCarriesNothing) {
  EXPECT_EQ(list_codes({{"/state", "removed"}}), "removed");
  EXPECT_EQ(list_codes({{"/state", "suspended"}}), "suspended");
  EXPECT_EQ(list_codes({{"/state", "orphaned"}}), "orphaned");
  EXPECT_EQ(list_codes({{"/state", "offline"}}), "offline");
  EXPECT_EQ(list_codes({{"/state", "offline"}, {"/epoch", 0}}), "never_joined");
  EXPECT_EQ(list_codes({{"/state", "offline"}, {"/address", nullptr}}), "no_address");
  EXPECT_EQ(list_codes({{"/down", nullptr}, {"/up", nullptr}}), "gateway_unreachable");
  EXPECT_EQ(list_codes({{"/traffic", nullptr}}), "owner_unreachable");
  EXPECT_EQ(list_codes({{"/channels/0/state", "down"}, {"/channels/1/state", "stalled"}}),
            "no_channel channel_down channel_down");
}

TEST(Diagnosis, NamesTheLimitOfTheThroughput) {
  EXPECT_EQ(list_codes({}), "not_limited");
  EXPECT_EQ(list_codes({{"/traffic/down_mbps", 0}, {"/traffic/up_mbps", 0.01}}), "idle");
  EXPECT_EQ(list_codes({{"/traffic/up_mbps", 20}}), "uploading");
  EXPECT_EQ(list_codes({{"/rate_plan/down_mbps", 50}}), "not_limited");
  EXPECT_EQ(list_codes({{"/rate_plan/down_mbps", 10}, {"/traffic/queued_bytes", 900'000}}), "rate_plan");
  EXPECT_EQ(list_codes({{"/rate_plan/up_mbps", 0.2}}), "rate_plan");
  EXPECT_EQ(list_codes({{"/owner_utilization_percent", 97}}), "owner_overloaded");
  EXPECT_EQ(list_codes({{"/traffic/queued_bytes", 900'000}}), "channels_full");
  // One burst of a sender is no standing queue.
  EXPECT_EQ(list_codes({{"/traffic/queued_bytes", 128'000}}), "not_limited");
}

TEST(Diagnosis, CountsOnlyTheChannelsThatCouldTakeMoreTraffic) {
  const auto list_codes_with_full_channel = [](const std::string& key, const Json& value) {
    return list_codes({{"/channels/0/down_mbps", 24}, {"/traffic/down_mbps", 24}, {"/channels/1/" + key, value}});
  };
  EXPECT_EQ(list_codes_with_full_channel("down_mbps", 0), "not_limited");
  EXPECT_EQ(list_codes_with_full_channel("rate_mbps", 0), "not_limited");
  EXPECT_EQ(list_codes_with_full_channel("down_mbps", 23), "channels_full");
  EXPECT_EQ(list_codes_with_full_channel("policy", "backup"), "channels_full");
  EXPECT_EQ(list_codes_with_full_channel("state", "stalled"), "channels_full channel_down");
  EXPECT_EQ(list_codes_with_full_channel("is_slow", true), "channels_full");
}

TEST(Diagnosis, ListsContributingProblems) {
  EXPECT_EQ(list_codes({{"/channels/1/loss_percent", 12}}), "not_limited channel_loss");
  EXPECT_EQ(list_codes({{"/channels/1/rate_mbps", 5}}), "not_limited channel_degraded");
  EXPECT_EQ(list_codes({{"/channels/1/rate_mbps", 15}}), "not_limited");
  // A satellite channel beside a faster one works as designed.
  EXPECT_EQ(list_codes({{"/channels/0/rtt_ms", 600}, {"/channels/0/is_slow", true}}), "not_limited");
  EXPECT_EQ(list_codes({{"/channels/0/rtt_ms", 600}}), "not_limited");
  EXPECT_EQ(list_codes({{"/channels/0/rtt_ms", 600}, {"/channels/1/rtt_ms", 640}}), "not_limited high_delay");
  EXPECT_EQ(list_codes({{"/down/lost_packets", 500}}), "not_limited packet_loss");
  EXPECT_EQ(list_codes({{"/up/queue_dropped_packets", 500}}), "not_limited queue_drops");
  const auto make_rejection = [](int age_s) { return Json{{"address", "192.168.1.7"}, {"age_s", age_s}}; };
  EXPECT_EQ(list_codes({{"/up/last_rejected_source", make_rejection(5)}}), "not_limited wrong_source");
  EXPECT_EQ(list_codes({{"/up/last_rejected_source", make_rejection(900)}}), "not_limited");
  EXPECT_EQ(list_codes({{"/epochs/2/age_s", 300}}), "not_limited frequent_epochs");
}

Json diagnose_patched_bundle(const char* patch) {
  Json bundle = Json::parse(healthy_bundle);
  const Json changes = Json::parse(patch);
  for (const auto& change : changes.items()) bundle[Json::json_pointer(change.key())] = change.value();
  return diagnose_bundle(bundle);
}

TEST(Diagnosis, BlamesAFaultOfTheGatewayOnNoSite) {
  EXPECT_EQ(diagnose_patched_bundle(R"({"/has_core_path": false, "/traffic/down_mbps": 0})")[0]["code"],
            "no_core_path");
  EXPECT_EQ(diagnose_patched_bundle(R"({"/owner_reaches_gateway": false, "/channels": []})")[0]["code"],
            "gateway_unreachable");
}

TEST(Diagnosis, DoesNotCallAnOldEstimateCurrent) {
  EXPECT_THAT(format_value(diagnose_patched_bundle(R"({"/channels/1/rate_mbps": 5})")[1]["message"]),
              testing::HasSubstr("when it was last full"));
  EXPECT_THAT(format_value(
                  diagnose_patched_bundle(R"({"/channels/1/rate_mbps": 5, "/channels/1/down_mbps": 5})")[1]["message"]),
              testing::HasSubstr("has slowed to 5.0 Mbit/s;"));
}

TEST(Diagnosis, GivesOnlyTheWorkingChannelsTraffic) {
  const Json findings = diagnose_patched_bundle(R"({"/channels/0/down_mbps": 24, "/channels/1/down_mbps": 20,
      "/channels/1/state": "stalled", "/traffic/down_mbps": 44})");
  EXPECT_EQ(findings[0]["message"], "only 1 of 2 channels work, and 24.0 Mbit/s downstream fill them");
}

TEST(Diagnosis, CountsTheFirstJoinAsNoChange) {
  EXPECT_EQ(diagnose_patched_bundle(R"({"/epochs/2/age_s": 300, "/epochs/2/epoch": 1})").size(), 1);
}

}  // namespace
}  // namespace stackbond::ctl
