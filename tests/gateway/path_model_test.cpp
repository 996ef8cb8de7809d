// Random faults of the core, against a model that knows the fate of every packet.

#include "tests/gateway/path_monitor_fixture.h"

namespace stackbond {
namespace {

// Drops what takes one member of a link aggregate, which with one member is everything.
struct CoreFault {
  // Bit N selects router N.
  uint64_t router_mask = 0;
  bool affects_ipv4 = false;
  bool affects_ipv6 = false;
  uint64_t member_count = 1;
  uint64_t hash_seed = 0;
  Duration duration{};

  [[nodiscard]] bool affects_path(uint32_t router_index, bool is_ipv4) const {
    return (router_mask >> router_index & 1) != 0 && (is_ipv4 ? affects_ipv4 : affects_ipv6);
  }
  [[nodiscard]] bool drops_probe(uint32_t router_index, const PathProbe& probe) const {
    uint64_t hash = hash_seed;
    for (const uint64_t word : {uint64_t{probe.source.port}, probe.destination.get_word(1), uint64_t{router_index}}) {
      hash = (hash ^ word) * 0x9e37'79b9'7f4a'7c15;
      hash ^= hash >> 29;
    }
    return affects_path(router_index, probe.destination.is_ipv4()) && hash % member_count == 0;
  }
};

CoreFault draw_core_fault(uint32_t router_count, RandomSource& random) {
  const uint64_t families = 1 + random.generate_uint64() % 3;
  const bool is_partial = random.generate_uint64() % 3 == 0;
  const auto duration_ms =
      static_cast<int64_t>(random.generate_uint64() % (random.generate_uint64() % 2 == 0 ? 300 : 4000));
  return {.router_mask = 1 + random.generate_uint64() % ((1 << router_count) - 1),
          .affects_ipv4 = (families & 1) != 0,
          .affects_ipv6 = (families & 2) != 0,
          .member_count = is_partial ? uint64_t{2} << random.generate_uint64() % 3 : 1,
          .hash_seed = random.generate_uint64(),
          .duration = (is_partial ? 8000 : 26 + duration_ms) * 1ms};
}

class PathModel : public PathFixture {
 public:
  using PathFixture::PathFixture;

  void check_fault(const CoreFault& fault) {
    start_time_ = now;
    fault_ = fault;
    drops_probe = [this](uint32_t router_index, const PathProbe& probe) {
      return fault_->drops_probe(router_index, probe);
    };
    run_traffic(fault.duration);
    if (fault.duration > 1s) check_states();
    const TimePoint end_time = now;
    fault_.reset();
    drops_probe = nullptr;
    run_traffic(2s);
    EXPECT_EQ(path->get_stable_quality(), PathQuality::full);
    EXPECT_TRUE(path->is_usable());
    check_gaps(fault, end_time);
  }

 private:
  struct Write {
    uint64_t probe_number = 0;
    // The path has dropped it, or has dropped some flows for longer than their detection may take.
    bool is_lost = false;
  };

  // The sweep needs about 3 rounds for each member to find 3 dead ports. This leaves room for bad luck.
  [[nodiscard]] Duration get_detection_time() const { return 500ms + 500ms * static_cast<int>(fault_->member_count); }

  void run_traffic(Duration duration) {
    const auto write_packets = [this] {
      for (const bool is_ipv4 : {true, false}) {
        if (!path->is_usable()) return;
        const bool is_lost = fault_ && fault_->affects_path(get_upstream_router(), is_ipv4) &&
                             (fault_->member_count == 1 || now > start_time_ + get_detection_time());
        writes_.push_back({path->request_probe(is_ipv4), is_lost});
      }
    };
    run_for(duration, write_packets, [this] {
      std::erase_if(writes_, [this](const Write& write) {
        const WriteVerdict verdict = path->get_verdict(write.probe_number);
        EXPECT_FALSE(verdict == WriteVerdict::confirmed && write.is_lost) << (now - start_time_) / 1ms << " ms";
        return verdict != WriteVerdict::pending;
      });
    });
  }

  void check_states() {
    bool has_working_router = false;
    for (uint32_t index = 0; index < core.router_count; ++index) {
      for (const bool is_ipv4 : {true, false}) {
        const management::PathStatus::State state = get_status(index, is_ipv4).state();
        EXPECT_EQ(state != management::PathStatus::UP, fault_->affects_path(index, is_ipv4));
        EXPECT_EQ(state == management::PathStatus::PARTIAL,
                  fault_->affects_path(index, is_ipv4) && fault_->member_count > 1);
      }
      has_working_router = has_working_router || (fault_->router_mask >> index & 1) == 0;
    }
    if (!has_working_router) {
      EXPECT_NE(path->get_quality(), PathQuality::full);
    } else if (core.has_link_address || fault_->affects_ipv4 || fault_->member_count > 1) {
      EXPECT_EQ(fault_->router_mask >> get_upstream_router() & 1, 0);
    }
  }

  void check_gaps(const CoreFault& fault, TimePoint end_time) {
    const std::vector<ProbeGap> gaps = take_gaps();
    ASSERT_FALSE(gaps.empty());
    EXPECT_GE(gaps.front().start_time, start_time_ - (fault.member_count > 1 ? FlowSweep::max_detection_time : 225ms));
    EXPECT_LE(gaps.back().end_time, end_time + (fault.member_count > 1 ? 350ms : 225ms));
    EXPECT_LE(gaps.back().start_time, start_time_);
    EXPECT_GE(gaps.back().end_time, end_time);
  }

  std::optional<CoreFault> fault_;
  TimePoint start_time_;
  std::vector<Write> writes_;
};

TEST(PathModelTest, NoLostPacketIsConfirmedAndEachFaultIsOneGapAndAState) {
  const char* const count_text = std::getenv("STACKBOND_SEED_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 60;
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    SeededRandom random(seed);
    const auto router_count = static_cast<uint32_t>(1 + random.generate_uint64() % 3);
    PathModel model(router_count, /*has_link_address=*/random.generate_uint64() % 3 > 0);
    model.delay = static_cast<int64_t>(1 + random.generate_uint64() % 15) * 1ms;
    for (int count = 0; count < 2; ++count) {
      model.run_for(static_cast<int64_t>(random.generate_uint64() % 200) * 1ms);
      const CoreFault fault = draw_core_fault(router_count, random);
      SCOPED_TRACE(testing::Message() << "routers=" << fault.router_mask << "/" << router_count
                                      << " ipv4=" << fault.affects_ipv4 << " ipv6=" << fault.affects_ipv6
                                      << " members=" << fault.member_count << " duration_ms=" << fault.duration / 1ms
                                      << " link=" << model.core.has_link_address);
      model.check_fault(fault);
    }
  }
}

}  // namespace
}  // namespace stackbond
