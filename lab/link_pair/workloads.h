#pragma once

// What a subscriber's applications get from a site, in virtual time. Tests and bench/link_bench.cpp use it.

#include "lab/link_pair/flows.h"

namespace stackbond::lab {

struct SenderModel {
  bool uses_bbr = false;
  Transport transport = Transport::tcp;
  CubicVariant cubic_variant = CubicVariant::standard;
};

// Runs workloads one after another on a LinkPair or a BareChannel. It must exist for as long as the network runs.
class Workloads {
 public:
  Workloads(VirtualFlowNetwork& network, uint64_t seed) : network_(network), seed_(seed) {}

  // Lets a bundle measure its channels with eight CUBIC flows in each direction, and then pauses.
  void warm_up(Duration duration = 3s);
  BulkFlow& start_transfer(Side sender, SenderModel model = {});
  FrameFlow& start_frames(Side sender, double rate_mbps, int frames_per_second = 30, size_t packet_size = 1178);
  // Returns the goodput of all transfers during `duration`, in Mbit/s.
  double measure_goodput(Duration duration);
  // Returns the time in which a new connection delivers `size` bytes, or `timeout`.
  Duration measure_object(Side sender, SenderModel model, size_t size, Duration timeout = 30s);
  // Requests a segment of a video with `rate_mbps` every `interval`, on one connection.
  void stream_video(Side sender, SenderModel model, double rate_mbps, Duration interval, int segment_count);
  // Stops every flow, and runs the network for `pause`.
  void stop_flows(Duration pause = 3s);

 private:
  VirtualFlowNetwork& network_;
  uint64_t seed_;
  std::vector<std::unique_ptr<BulkFlow>> transfers_;
  std::deque<FrameFlow> frame_flows_;
};

}  // namespace stackbond::lab
