#include "tests/bad_input/wired_group.h"

namespace stackbond {
namespace {

// The site's datagrams wait for `queue_delay_` at the servers, whose workers are never idle.
class LateWorkerTest : public testing::Test, protected WiredGroup {
 protected:
  static constexpr Duration step = 2ms;

  void deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& source_address) override {
    if (datagram.port == Port::site) {
      ++site_datagram_count_;
      if (datagram.index == dropped_channel_) return;
      return queue_.push_back({datagram, source_address, now_});
    }
    if (datagram.port == Port::agent && std::exchange(owner_send_time_, now_) != now_) ++owner_send_count_;
    WiredGroup::deliver_datagram(datagram, source_address);
  }

  // The delay changes evenly to `final_delay`. `offer_packets` gets the index of each step.
  void run_late(Duration duration, Duration final_delay, const std::function<void(int)>& offer_packets) {
    site_datagram_count_ = owner_send_count_ = 0;
    const Duration delay_step = (final_delay - queue_delay_) / (duration / step);
    for (int index = 0; index < duration / step; ++index, queue_delay_ += delay_step) {
      offer_packets(index);
      for (; !queue_.empty() && queue_.front().time + queue_delay_ <= now_; queue_.pop_front()) {
        const auto& [datagram, source_address, time] = queue_.front();
        Server& server = servers_.at(datagram.index);
        server.worker.handle_site_datagram({server.options.published_addresses.front(), source_address}, datagram.bytes,
                                           now_, now_ - time);
      }
      for (Server& server : servers_) {
        // It stands for the other sites' datagrams.
        server.worker.handle_site_datagram({}, {}, now_, queue_delay_);
        server.worker.record_iteration(step, now_);
      }
      run_for(step);
    }
  }

  void offer_download(int packet_count) {
    for (; packet_count > 0; --packet_count)
      gateway_.handle_core_packet(make_ip_packet(core_address_, site_address_, 600));
  }

  void offer_call(int step_index) {
    const Bytes packet = make_ip_packet(site_address_, core_address_, 200);
    if (step_index % (20ms / step) == 0) agent_->enqueue_packet(packet, now_);
  }

  struct QueuedDatagram {
    RecordedDatagram datagram;
    SocketAddress source_address;
    TimePoint time;
  };

  const IpAddress site_address_ = *IpAddress::parse("100.64.0.2");
  const IpAddress core_address_ = *IpAddress::parse("198.18.0.1");
  std::deque<QueuedDatagram> queue_;
  Duration queue_delay_{};
  // The servers receive none of its datagrams.
  std::optional<size_t> dropped_channel_;
  // Of the latest run_late(). The second counts the steps in which the owner has sent anything to the site.
  size_t site_datagram_count_ = 0;
  size_t owner_send_count_ = 0;
  TimePoint owner_send_time_;
};

TEST_F(LateWorkerTest, IdleSiteSendsOnlyItsKeepalivesWhileTheDelayGrows) {
  run_late(4s, 400ms, [](int /*index*/) {});
  run_late(6s, 900ms, [](int /*index*/) {});
  EXPECT_LE(site_datagram_count_, 6s / 550ms);
}

TEST_F(LateWorkerTest, UnansweredJoinBacksOffWhileTheOwnerIsLate) {
  run_late(2s, 80ms, [](int /*index*/) {});
  dropped_channel_ = 1;
  for (const bool is_available : {false, true}) agent_->set_channel_available(1, is_available, now_);
  run_late(10s, 80ms, [](int /*index*/) {});
  EXPECT_LT(site_datagram_count_, 10s / 100ms);
}

TEST_F(LateWorkerTest, BatchesGrowWithTheDelayExceptBesideACall) {
  run_late(1s, 0ms, [this](int /*index*/) { offer_download(1); });
  run_late(200ms, 200ms, [this](int /*index*/) { offer_download(8); });
  const auto offer_light_download = [this](int index) { offer_download(index % 5 == 0 ? 1 : 0); };
  run_late(2s, 200ms, offer_light_download);
  run_late(2s, 200ms, offer_light_download);
  EXPECT_LE(owner_send_count_, 2s / 100ms + 1);
  for (int count = 0; count < 2; ++count) {
    run_late(2s, 200ms, [&](int index) {
      offer_light_download(index);
      offer_call(index);
    });
  }
  EXPECT_GT(owner_send_count_, 2 * (2s / 100ms));
}

}  // namespace
}  // namespace stackbond
