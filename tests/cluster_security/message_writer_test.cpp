#include <gtest/gtest.h>

#include "base/random.h"
#include "wire/trunk.h"

namespace stackbond {
namespace {

struct MessageLog {
  void send_message(ByteView message) { messages.emplace_back(message.begin(), message.end()); }

  std::vector<Bytes> messages;
};

TEST(MessageWriterTest, HoldsFourFullMessagesForOneWrite) {
  MessageWriter<trunk::GatewayRecords> writer;
  MessageLog log;
  const Bytes packet(1500);
  while (log.messages.empty()) writer.append_record(trunk::DownstreamPacket{.packet = packet}, log);
  ASSERT_EQ(log.messages.size(), 4);
  for (const Bytes& message : log.messages) EXPECT_NEAR(message.size(), 59 << 10, 1 << 10);
  EXPECT_FALSE(writer.empty());
}

TEST(MessageWriterTest, SendsWholeRecordsInOrderAndNoEmptyMessage) {
  constexpr uint32_t record_count = 5000;
  MessageWriter<trunk::GatewayRecords> writer;
  MessageLog log;
  SeededRandom random(1);
  for (uint32_t index = 0; index < record_count; ++index) {
    // Some records are larger than a full message.
    const Bytes packet(random.generate_uint64() % 20 == 0 ? UINT16_MAX : random.generate_uint64() % 1500);
    writer.append_record(trunk::DownstreamPacket{.bundle_id = BundleId{index}, .packet = packet}, log);
    while (random.generate_uint64() % 50 == 0) writer.flush(log);
  }
  writer.flush(log);
  writer.flush(log);
  uint32_t next_index = 0;
  uint64_t byte_count = 0;
  for (const Bytes& message : log.messages) {
    EXPECT_FALSE(message.empty());
    byte_count += message.size();
    EXPECT_TRUE(trunk::GatewayRecords::parse_message(
        message, [&](const auto& record) { EXPECT_EQ(record.bundle_id, BundleId{next_index++}); }));
  }
  EXPECT_EQ(next_index, record_count);
  EXPECT_EQ(byte_count, writer.get_flushed_bytes());
}

}  // namespace
}  // namespace stackbond
