#include "lab/checker/history_file.h"
#include "tests/checker/history_fixture.h"
#include "tests/support/temporary_directory.h"

namespace stackbond::lab {
namespace {

using testing::HasSubstr;
using ReportTest = HistoryTest;

TEST(Histogram, GivesPercentilesWithinOnePercent) {
  Histogram histogram;
  for (int value = 1; value <= 1000; ++value) histogram.add(value * 1ms);
  EXPECT_NEAR(to_milliseconds(histogram.get_percentile(50)), 502.5, 2.5);
  EXPECT_NEAR(to_milliseconds(histogram.get_percentile(99)), 995, 5);
  EXPECT_EQ(histogram.get_percentile(100), 1s);
}

TEST_F(ReportTest, HasNullForWhatDoesNotApply) {
  offer_packet(Direction::down, 0);
  deliver_downstream(0, 0);
  check_events({.delivered_count = 1});
  Report report = make_report(make_sample_plan(), findings_, {.cpu_seconds = 2});
  EXPECT_EQ(report.at("violations").size(), 16);
  EXPECT_EQ(report.at("delivery_ratio").dump(), R"({"down":1.0,"up":null})");
  EXPECT_DOUBLE_EQ(report.at("gbit_per_cpu_second"), 400e-9);
  EXPECT_TRUE(report.at("orphan_stall_ms").at("max").is_null());
  EXPECT_TRUE(report.at("tcp_goodput_share").is_null());
  EXPECT_EQ(get_exit_status(report), 0);
  report["violations"]["duplicate"] = 1;
  EXPECT_EQ(get_exit_status(report), 1);
  report["invalid_reasons"].push_back("lag");
  EXPECT_EQ(get_exit_status(report), 2);
}

TEST_F(ReportTest, JudgesPlainIpPacketsByTheAgentsNumbersAndHasNullForTheirEpochs) {
  send_upstream(3);
  time_ += 1s;
  const auto deliver_plain_packet = [&](uint32_t id) {
    record_event(PacketDelivered{Direction::up, make_packet(id), unknown_epoch});
  };
  deliver_plain_packet(0);
  deliver_plain_packet(2);
  EXPECT_EQ(check_events({}, {.delivered_count = 2, .lost_count = 1}), Violations{});
  const Report report = make_report(make_sample_plan(), findings_, {});
  EXPECT_TRUE(report.at("violations").at("epoch_order").is_null());
  EXPECT_EQ(get_exit_status(report), 0);
  deliver_plain_packet(1);
  EXPECT_EQ(check_events({}, {.delivered_count = 3}), (Violations{{"sequence_order", 1}}));
}

TEST_F(ReportTest, NamesTheDeliveryRatioAndFailsBelowALimit) {
  for (uint32_t id = 0; id < 3; ++id) offer_packet(Direction::down, id);
  for (uint32_t id = 0; id < 2; ++id) deliver_downstream(id, id);
  EXPECT_EQ(check_events({.delivered_count = 2, .lost_count = 1}), Violations{});
  Report report = make_report(make_sample_plan(), findings_, {.cross_zone_bytes = 50});
  EXPECT_EQ(report.at("cross_zone_byte_ratio"), 0.25);
  EXPECT_TRUE(report.at("violations").at("resume_time").is_null());
  require_delivery_ratio(0.66, report);
  EXPECT_THAT(format_summary(report), HasSubstr("result: pass, 66.66% delivered down\n"));
  require_delivery_ratio(0.67, report);
  EXPECT_EQ(get_exit_status(report), 1);
}

TEST_F(ReportTest, CountsMovesAndTheSitesWithoutServiceAtTheEnd) {
  const auto count_served_sites = [&] {
    check_events();
    const Report sites = make_report(make_sample_plan(), findings_, {}).at("sites");
    return sites.at("total").get<int>() - sites.at("unserved").get<int>();
  };
  EXPECT_EQ(count_served_sites(), 1);
  record_event(ResumptionRefused{RefusalReason::no_gateway});
  EXPECT_EQ(count_served_sites(), 0);
  record_event(TermStarted{{Epoch{2}}, ServerId{2}});
  EXPECT_EQ(count_served_sites(), 1);
  EXPECT_EQ(make_report(make_sample_plan(), findings_, {}).at("moved_bundle_count"), 1);
  for (uint32_t id = 0; id < 6; ++id, time_ += 250ms) offer_packet(Direction::down, id);
  EXPECT_EQ(count_served_sites(), 0);
  deliver_downstream(5, 0);
  EXPECT_EQ(count_served_sites(), 1);
}

TEST_F(ReportTest, GivesTheSameVerdictFromAHistoryFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path scenario_path = directory / "scenario.toml";
  const std::filesystem::path path = directory / "history";
  std::ofstream(scenario_path) << make_sample_text();
  send_upstream(1);
  deliver_upstream(0);
  deliver_upstream(0);

  const RunPlan plan = make_sample_plan({}, "", {.scale = 0.5});
  Checker checker(plan);
  HistoryWriter writer(path, scenario_path, {.scale = 0.5});
  EventSink& sink = writer.add_sink(checker.add_sink());
  for (const Event& event : events_) sink.record_event(event);
  Report report = make_report(plan, checker.finish(), {});
  report["failures"].push_back("server-0 ended");
  writer.finish(report);
  EXPECT_EQ(check_history(path), report);
  EXPECT_THAT(format_summary(report), HasSubstr("site-0 at 6.000 s: up packet 0"));

  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 80);
  EXPECT_THAT([&] { check_history(path); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("truncated")));
  EXPECT_THROW(check_history(scenario_path), std::runtime_error);
}

}  // namespace
}  // namespace stackbond::lab
