// Feeds malformed, forged and replayed datagrams to every input of a Worker, a ControlPlane and an Agent.

#include <gmock/gmock.h>

#include "tests/bad_input/wired_group.h"
#include "wire/handshake.h"
#include "wire/peer_envelope.h"

namespace stackbond {
namespace {

using DropCounts = std::map<std::string, uint64_t>;

bool is_channel_port(Port port) { return port == Port::site || port == Port::agent; }

DatagramType get_type(const RecordedDatagram& datagram) {
  return std::get<ChannelHeader>(parse_channel_header(datagram.bytes)).type;
}

class BadDatagram : public testing::TestWithParam<Port> {
 protected:
  // The second session adds confirmations and announcements to the history.
  BadDatagram() {
    group_.exchange_packets(5);
    group_.restart_agent();
    session_end_index_ = group_.history.size();
    group_.exchange_packets(20);
  }

  // Returns what arrived at the port under test. At a channel port, `is_current` selects data of the current term.
  [[nodiscard]] std::vector<RecordedDatagram> select_datagrams(bool is_current) const {
    std::vector<RecordedDatagram> selected;
    const bool is_filtered = is_current && is_channel_port(GetParam());
    // The most recent datagrams may not have arrived yet.
    for (size_t index = is_filtered ? session_end_index_ : 0; index + 10 < group_.history.size(); ++index) {
      const RecordedDatagram& datagram = group_.history[index];
      if (datagram.port != GetParam()) continue;
      if (!is_filtered || get_type(datagram) == DatagramType::data) selected.push_back(datagram);
    }
    EXPECT_GE(selected.size(), 2);
    return selected;
  }

  // Returns the counters that rose. Checks that no state changes, that the group sends no more than it received, and
  // that traffic still flows.
  DropCounts inject_datagrams(const std::vector<RecordedDatagram>& datagrams) {
    DropCounts before = group_.get_drop_counts();
    const std::string state = group_.describe_state();
    size_t injected_size = 0;
    for (size_t index = 0; index < datagrams.size(); ++index) {
      group_.inject_datagram(datagrams[index]);
      injected_size += datagrams[index].bytes.size();
      if (index % 8 == 0) group_.run_for(1ms);
    }
    DropCounts increases;
    for (const auto& [reason, count] : group_.get_drop_counts()) {
      if (count != before[reason]) increases[reason] = count - before[reason];
    }
    EXPECT_EQ(group_.describe_state(), state);
    EXPECT_LE(group_.reflected_size, injected_size);
    group_.exchange_packets(5);
    EXPECT_EQ(group_.core_port.written.size(), 30);
    EXPECT_EQ(group_.downstream_count, 30);
    return increases;
  }

  WiredGroup group_;
  size_t session_end_index_ = 0;
  SeededRandom random_{7};
};

TEST_P(BadDatagram, TruncatedHeaderIsMalformed) {
  const RecordedDatagram original = select_datagrams(true).front();
  std::vector<RecordedDatagram> datagrams(is_channel_port(GetParam()) ? channel_header_size : peer_envelope_overhead,
                                          original);
  for (size_t size = 0; size < datagrams.size(); ++size) datagrams[size].bytes.resize(size);
  EXPECT_EQ(inject_datagrams(datagrams), (DropCounts{{"malformed", datagrams.size()}}));
}

TEST_P(BadDatagram, OtherVersionIsUnsupported) {
  std::vector<RecordedDatagram> datagrams = select_datagrams(false);
  for (RecordedDatagram& datagram : datagrams) datagram.bytes[0] ^= 0x80;
  EXPECT_EQ(inject_datagrams(datagrams), (DropCounts{{"unsupported_version", datagrams.size()}}));
}

TEST_P(BadDatagram, UnusedNumberWithoutKeyIsForged) {
  std::vector<RecordedDatagram> datagrams = select_datagrams(true);
  // The second byte from the end of the header belongs to the datagram number.
  for (RecordedDatagram& datagram : datagrams) datagram.bytes[is_channel_port(GetParam()) ? 14 : 30] ^= 0x10;
  EXPECT_EQ(inject_datagrams(datagrams), (DropCounts{{"forged", datagrams.size()}}));
}

TEST_P(BadDatagram, RepeatIsReplayed) {
  const std::vector<RecordedDatagram> datagrams = select_datagrams(true);
  EXPECT_EQ(inject_datagrams(datagrams), (DropCounts{{"replayed", datagrams.size()}}));
}

TEST_P(BadDatagram, ReplayOfBothSessionsChangesNothing) {
  EXPECT_THAT(inject_datagrams(select_datagrams(false)), testing::Contains(testing::Key("replayed")));
}

TEST_P(BadDatagram, RandomMutationsChangeNothing) {
  const std::vector<RecordedDatagram> originals = select_datagrams(false);
  std::vector<RecordedDatagram> datagrams;
  for (size_t index = 0; index < 10'000; ++index) {
    Bytes& bytes = datagrams.emplace_back(originals[index % originals.size()]).bytes;
    const uint64_t value = random_.generate_uint64();
    // Half of the bit flips hit the header, which is parsed before authentication.
    bytes[(value >> 8) % (value % 2 == 0 ? channel_header_size : bytes.size())] ^= 1 << (value >> 1 & 7);
    if ((value >> 4 & 7) == 0) bytes.resize((value >> 32) % 1600);
  }
  EXPECT_THAT(inject_datagrams(datagrams), testing::IsSupersetOf({testing::Key("malformed"), testing::Key("forged")}));
}

INSTANTIATE_TEST_SUITE_P(, BadDatagram, testing::Values(Port::site, Port::tunnel, Port::control, Port::agent),
                         [](const auto& test) { return std::string(get_name(test.param)); });

TEST(BadHandshake, JoinWithoutKeyIsForgedAndUnanswered) {
  WiredGroup group;
  const std::string state = group.describe_state();
  Bytes body(join_request_size - channel_header_size);
  SeededRandom random(7);
  for (const BundleId bundle_id : {WiredGroup::bundle_id, BundleId{0}, BundleId{99}}) {
    random.fill_bytes(body);
    group.inject_datagram(
        {Port::site, 0, make_datagram({.type = DatagramType::join_request, .bundle_id = bundle_id}, body)});
  }
  group.run_for(2s);
  EXPECT_GE(group.get_drop_counts()["forged"], 3);
  EXPECT_EQ(group.reflected_size, 0);
  EXPECT_EQ(group.describe_state(), state);
}

}  // namespace
}  // namespace stackbond
