#include "base/random.h"
#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class DocumentTest : public LinkPairTest {
 protected:
  void SetUp() override {
    const PathOptions path{.rate_mbps = 20, .delay = 15ms};
    start({{path, path}, {path, path}});
  }

  Bytes make_document(size_t size) {
    Bytes document(size);
    std::ranges::generate(document, [this] { return static_cast<uint8_t>(random.generate_uint64()); });
    return document;
  }

  Bytes get_received_document() {
    const ByteView document = pair->get_link(sender == Side::owner ? Side::agent : Side::owner).get_peer_document();
    return {document.begin(), document.end()};
  }

  AgentLink& get_agent_link() { return static_cast<AgentLink&>(pair->get_link(Side::agent)); }

  SeededRandom random{1};
};

TEST_P(DocumentTest, TransfersEverySizeThroughLoss) {
  for (const ChannelIndex channel : {0, 1}) set_loss(channel, 20);
  for (const size_t size :
       {size_t{1}, size_t{0}, max_document_part_size, max_document_part_size + 1, max_document_size}) {
    const Bytes document = make_document(size);
    pair->get_link(sender).send_document(document);
    pair->run_for(30s);
    EXPECT_EQ(get_received_document(), document);
    EXPECT_FALSE(pair->get_link(sender).has_unconfirmed_document());
  }
  for (const ChannelIndex channel : {0, 1}) set_loss(channel, 0);
}

TEST_P(DocumentTest, NeverMixesTheVersionsOfAChangingDocument) {
  set_loss(0, 10);
  std::vector<Bytes> documents{Bytes()};
  for (int round = 0; round < 200; ++round) {
    pair->get_link(sender).send_document(documents.emplace_back(make_document(1500)));
    pair->run_for(random.generate_uint64() % 800 * 1ms);
    ASSERT_THAT(documents, testing::Contains(get_received_document()));
  }
  set_loss(0, 0);
  pair->run_for(5s);
  EXPECT_EQ(get_received_document(), documents.back());
}

TEST_P(DocumentTest, ChangesOfPoliciesAndOptionsLoseNoPacket) {
  const UdpFlow& flow = add_udp_flow(sender, 8);
  for (int round = 0; round < 8; ++round) {
    const auto backup_index = static_cast<ChannelIndex>(round % 2);
    get_agent_link().set_channel_policy(backup_index, ChannelPolicy::backup, pair->get_time());
    get_agent_link().set_channel_policy(1 - backup_index, ChannelPolicy::normal, pair->get_time());
    get_agent_link().set_link_options(
        {.batch_delay = round * 1ms,
         .queue_discipline = round / 2 % 2 == 0 ? QueueDiscipline::fair : QueueDiscipline::fifo},
        pair->get_time());
    pair->run_for(1s);
    EXPECT_LT(measure_load(backup_index, 1s), 0.01);
  }
  expect_complete(flow);
}

INSTANTIATE_TEST_SUITE_P(Directions, DocumentTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
