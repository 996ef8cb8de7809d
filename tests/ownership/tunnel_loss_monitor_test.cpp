#include "server/tunnel_loss_monitor.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The monitors of a group, on links whose loss and delay the test sets. Server identifiers equal indexes.
class ProbedGroup {
 public:
  explicit ProbedGroup(uint64_t seed) : random_(seed), server_count_(3 + seed % 6) {
    for (size_t index = 0; index < server_count_; ++index) {
      std::vector<ServerId> peer_ids;
      for (size_t peer = 0; peer < server_count_; ++peer) {
        if (peer != index) peer_ids.push_back(static_cast<ServerId>(peer));
      }
      monitors_.emplace_back(static_cast<ServerId>(index)).select_peers(peer_ids);
      round_times_.push_back(now_ + Duration(random_() % TunnelLossMonitor::round_interval.count()));
    }
    delay_ = Duration(100 + random_() % 15'000);
    run_for(500ms);
  }

  double draw_between(double min, double max) { return std::uniform_real_distribution(min, max)(random_); }

  // Returns the servers that have reported loss at any time in `duration`.
  std::set<size_t> run_for(Duration duration) {
    std::set<size_t> lossy_indexes;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_)
        deliver_probe(in_flight_.extract(in_flight_.begin()).mapped());
      for (size_t index = 0; index < server_count_; ++index) {
        poll_monitor(index);
        if (monitors_[index].has_loss()) lossy_indexes.insert(index);
      }
    }
    return lossy_indexes;
  }

  std::function<double(size_t source, size_t destination)> get_loss = [](size_t, size_t) { return 0; };
  std::set<size_t> overloaded_indexes;

 private:
  struct Datagram {
    size_t source = 0;
    size_t destination = 0;
    TunnelProbe probe;
  };

  void poll_monitor(size_t index) {
    TunnelLossMonitor& monitor = monitors_[index];
    if (now_ >= round_times_[index]) {
      round_times_[index] += TunnelLossMonitor::round_interval;
      monitor.finish_round(overloaded_indexes.contains(index), now_);
    }
    if (now_ < monitor.get_probe_time()) return;
    const TunnelProbe probe = monitor.start_probe(now_);
    for (const auto& peer : monitor.get_peers()) send_probe({index, to_underlying(peer.server_id), probe});
  }

  void send_probe(const Datagram& datagram) {
    if (draw_between(0, 1) >= get_loss(datagram.source, datagram.destination))
      in_flight_.emplace(now_ + delay_, datagram);
  }

  void deliver_probe(const Datagram& datagram) {
    TunnelLossMonitor& monitor = monitors_[datagram.destination];
    const auto sender = static_cast<ServerId>(datagram.source);
    if (datagram.probe.is_answer) return monitor.handle_answer(sender, datagram.probe);
    send_probe({datagram.destination, datagram.source, monitor.answer_probe(sender, datagram.probe, now_)});
  }

  std::mt19937_64 random_;
  size_t server_count_;
  TimePoint now_{3600s};
  Duration delay_{};
  std::vector<TunnelLossMonitor> monitors_;
  std::vector<TimePoint> round_times_;
  std::multimap<TimePoint, Datagram> in_flight_;
};

class TunnelLossMonitorTest : public testing::Test {
 protected:
  static void run_cases(const std::function<void(ProbedGroup&)>& run_case) {
    for (uint64_t seed = 0; seed < 200; ++seed) {
      SCOPED_TRACE(seed);
      ProbedGroup group(seed);
      run_case(group);
    }
  }
};

TEST_F(TunnelLossMonitorTest, OnlyTheLossyServerReportsLossUntilItEnds) {
  run_cases([](ProbedGroup& group) {
    const double loss = group.draw_between(0.5, 0.8);
    const bool is_inbound = group.draw_between(0, 1) < 0.5;
    group.get_loss = [=](size_t source, size_t destination) {
      return (is_inbound ? destination : source) == 1 ? loss : 0.001;
    };
    EXPECT_THAT(group.run_for(1s), ElementsAre(1));
    group.run_for(2s);
    EXPECT_THAT(group.run_for(1ms), ElementsAre(1));
    group.get_loss = [](size_t, size_t) { return 0; };
    group.run_for(1200ms);
    EXPECT_THAT(group.run_for(500ms), IsEmpty());
  });
}

TEST_F(TunnelLossMonitorTest, ChangingLossOfTheWholeFabricIsNobodysFault) {
  run_cases([](ProbedGroup& group) {
    for (int phase = 0; phase < 8; ++phase) {
      const double loss = std::pow(group.draw_between(0, 1.05), 3);
      group.get_loss = [=](size_t, size_t) { return loss; };
      EXPECT_THAT(group.run_for(Duration(static_cast<int>(group.draw_between(1e4, 1e6)))), IsEmpty()) << loss;
    }
  });
}

TEST_F(TunnelLossMonitorTest, LossBetweenTwoServersIsNobodysFault) {
  run_cases([](ProbedGroup& group) {
    const double loss = group.draw_between(0.2, 1);
    group.get_loss = [=](size_t source, size_t destination) { return source + destination == 1 ? loss : 0; };
    EXPECT_THAT(group.run_for(2s), IsEmpty());
  });
}

TEST_F(TunnelLossMonitorTest, DropsOfOverloadedServersAreNobodysFault) {
  run_cases([](ProbedGroup& group) {
    for (size_t index = 0; index < 8; ++index) {
      if (group.draw_between(0, 1) < 0.5) group.overloaded_indexes.insert(index);
    }
    const double loss = group.draw_between(0.2, 0.9);
    group.get_loss = [&, loss](size_t, size_t destination) {
      return group.overloaded_indexes.contains(destination) ? loss : 0;
    };
    EXPECT_THAT(group.run_for(2s), IsEmpty());
  });
}

TEST_F(TunnelLossMonitorTest, OneInterruptionIsNoLoss) {
  run_cases([](ProbedGroup& group) {
    group.get_loss = [](size_t source, size_t destination) { return source == 1 || destination == 1 ? 1 : 0; };
    EXPECT_THAT(group.run_for(Duration(static_cast<int>(group.draw_between(1e4, 1e6)))), IsEmpty());
    group.get_loss = [](size_t, size_t) { return 0; };
    EXPECT_THAT(group.run_for(1s), IsEmpty());
  });
}

}  // namespace
}  // namespace stackbond
