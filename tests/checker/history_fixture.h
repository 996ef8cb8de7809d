#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "lab/checker/checker.h"
#include "tests/scenario/sample_scenario.h"

namespace stackbond::lab {

using Violations = std::map<std::string, uint64_t>;

// Builds a history of site 0, which has a session with owner 1 in epoch 1 from 6 s on.
class HistoryTest : public testing::Test {
 protected:
  static PacketSummary make_packet(uint32_t id) { return {id, id * 7 + 1, 100}; }

  void record_event(const EventData& data, uint32_t site_index = 0) { events_.push_back({time_, site_index, data}); }

  void start_session(uint32_t epoch) {
    record_event(SessionStarted{0x64400002});
    record_event(TermStarted{{Epoch{epoch}}, ServerId{1}});
  }

  void offer_packet(Direction direction, uint32_t id, uint8_t flow = 0) {
    record_event(PacketOffered{direction, flow, make_packet(id)});
  }

  // Offers upstream packets 0 to `count` - 1, each in its own flow, and numbers each with its identifier.
  void send_upstream(uint32_t count) {
    for (uint32_t id = 0; id < count; ++id) {
      offer_packet(Direction::up, id, id % burst_flow_count);
      record_event(PacketNumbered{id, id});
    }
  }

  void deliver_upstream(uint32_t id, uint32_t epoch = 1) {
    record_event(PacketDelivered{Direction::up, make_packet(id), Epoch{epoch}, id});
  }

  void deliver_downstream(uint32_t id, SequenceNumber sequence) {
    record_event(PacketDelivered{Direction::down, make_packet(id), {}, sequence});
  }

  // Only intact first deliveries count.
  [[nodiscard]] uint64_t sum_received_bytes(Direction direction) const {
    std::set<uint32_t> digests;
    uint64_t byte_count = 0;
    for (const Event& event : events_) {
      if (const auto* offer = std::get_if<PacketOffered>(&event.data); offer && offer->direction == direction)
        digests.insert(offer->packet.digest);
      const auto* delivery = std::get_if<PacketDelivered>(&event.data);
      if (delivery && delivery->direction == direction)
        byte_count += digests.erase(delivery->packet.digest) * delivery->packet.size;
    }
    return byte_count;
  }

  // Checks the history with the given final counters, and returns the violations above 0. By default, the received
  // bytes are billed.
  Violations check_events(CountersRead down = {}, CountersRead up = {}) {
    up.direction = Direction::up;
    const RunPlan plan = make_sample_plan(replacements_, fault_text_);
    Checker checker(plan);
    EventSink& sink = checker.add_sink();
    for (const Event& event : events_) sink.record_event(event);
    for (CountersRead counters : {down, up}) {
      if (counters.billed_bytes == 0) counters.billed_bytes = sum_received_bytes(counters.direction);
      if (has_counters_) sink.record_event({35s, 0, counters});
    }
    findings_ = checker.finish();
    Violations violations;
    findings_.violations.add_to_map(violations);
    std::erase_if(violations, [](const auto& entry) { return entry.second == 0; });
    EXPECT_EQ(findings_.examples.size(), violations.size());
    return violations;
  }

  void SetUp() override { start_session(1); }

  Duration time_ = 6s;
  bool has_counters_ = true;
  Replacements replacements_;
  std::string fault_text_;
  std::vector<Event> events_;
  Findings findings_;
};

}  // namespace stackbond::lab
