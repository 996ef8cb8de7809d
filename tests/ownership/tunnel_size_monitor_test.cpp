#include "server/tunnel_size_monitor.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

class TunnelSizeMonitorTest : public testing::Test {
 protected:
  void exchange_report(size_t sent_size, size_t received_size) {
    sender.record_sent_size(sent_size);
    receiver.record_received_size(received_size);
    sender.handle_answer(receiver.answer_query(sender.start_query({})));
  }

  TunnelSizeMonitor sender;
  TunnelSizeMonitor receiver;
};

TEST_F(TunnelSizeMonitorTest, LimitLastsFromTheSecondLossUntilTheFailedSizeArrives) {
  exchange_report(8000, 1400);
  exchange_report(8000, 8000);
  exchange_report(8000, 1400);
  EXPECT_FALSE(sender.is_limited());
  exchange_report(8000, 1400);
  EXPECT_TRUE(sender.is_limited());
  exchange_report(1400, 1400);
  EXPECT_TRUE(sender.is_limited());
  exchange_report(8000, 8000);
  EXPECT_FALSE(sender.is_limited());
}

TEST_F(TunnelSizeMonitorTest, OnlyALargeDatagramCausesAQuery) {
  sender.record_sent_size(TunnelSizeMonitor::safe_size);
  EXPECT_FALSE(sender.is_query_due({}));
  sender.record_sent_size(TunnelSizeMonitor::safe_size + 1);
  EXPECT_TRUE(sender.is_query_due({}));
}

}  // namespace
}  // namespace stackbond
