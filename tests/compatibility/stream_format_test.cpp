// Servers and gateways of two releases with the same stream_version exchange these messages during a rolling upgrade.

#include <map>

#include "tests/compatibility/stored_message.h"
#include "wire/trunk.h"

namespace stackbond {
namespace {

static_assert(stream_version == 4, "replace the stored stream messages, and describe the upgrade in CHANGELOG.md");

constexpr const char* stream_messages_path = "stream_messages.txt";
const Bytes stream_packet{0x45, 1, 2, 3};

struct StoredStreamEndpoint final : StreamTransport {
  StoredStreamEndpoint(std::optional<StreamPurpose> purpose, uint64_t seed)
      : random(seed), stream(Key{1}, purpose, *this, StreamId{1}, random, /*max_usage_bytes=*/1) {}

  StreamId connect_stream(const SocketAddress& /*address*/) override { return StreamId{1}; }
  MutableByteView append_stream_data(StreamId /*id*/, size_t size) override {
    output.resize(output.size() + size);
    return MutableByteView(output).last(size);
  }
  [[nodiscard]] size_t get_backlog_size(StreamId /*id*/) const override { return 0; }
  void close_stream(StreamId /*id*/) override {}

  Bytes output;
  SeededRandom random;
  SecureStream stream;
};

TEST(StreamFormat, KeepsTheHelloTheEncryptionAndTheKeyChange) {
  StoredStreamEndpoint client(StreamPurpose::witness, 1);
  StoredStreamEndpoint server(std::nullopt, 2);
  ASSERT_TRUE(server.stream.handle_data(client.output, {}));
  ASSERT_TRUE(client.stream.handle_data(server.output, {}));
  for (StoredStreamEndpoint* endpoint : {&client, &client, &server}) endpoint->stream.send_message(stream_packet);
  expect_stored_message("stream.connecting_side", client.output, stream_messages_path);
  expect_stored_message("stream.accepting_side", server.output, stream_messages_path);
}

// The other tests compare this build with today's files, in which a record that has grown keeps its line as NAME.0.4.0.
TEST(StreamFormat, KeepsEveryMessageOfTheFirstReleaseOfItsVersion) {
  const auto read_messages = [](const std::string& path) {
    std::ifstream file(STACKBOND_SOURCE_DIRECTORY "/tests/compatibility/" + path);
    std::map<std::string, std::string> messages;
    for (std::string name, hex; file >> name >> hex;) messages[name] = hex;
    return messages;
  };
  auto messages = read_messages("stream_records.txt");
  messages.merge(read_messages(stream_messages_path));
  const auto release_messages = read_messages("82f11e3b/messages.txt");
  ASSERT_FALSE(release_messages.empty());
  for (const auto& [name, hex] : release_messages)
    EXPECT_EQ(messages[messages.contains(name + ".0.4.0") ? name + ".0.4.0" : name], hex) << name;
}

struct GrownFenced {
  trunk::Fenced fenced;
  uint64_t appended_field = 0;
  STACKBOND_FIELDS(fenced, appended_field);
};

TEST(StreamFormat, SkipsUnknownRecordsAndAppendedFields) {
  using LaterRecords = RecordList<GrownFenced, trunk::Credit>;
  Bytes message = LaterRecords::encode_message(trunk::Credit{1});
  for (const uint32_t id : {2, 3})
    std::ranges::copy(LaterRecords::encode_message(GrownFenced{{BundleId{id}}, 4}), std::back_inserter(message));

  std::vector<BundleId> ids;
  const auto record_id = [&](const trunk::Fenced& record) { ids.push_back(record.bundle_id); };
  EXPECT_TRUE(RecordList<trunk::Fenced>::parse_message(message, record_id));
  EXPECT_EQ(ids, (std::vector{BundleId{2}, BundleId{3}}));
  EXPECT_FALSE(RecordList<trunk::Fenced>::parse_message(ByteView(message).first(message.size() - 1), record_id));
}

}  // namespace
}  // namespace stackbond
