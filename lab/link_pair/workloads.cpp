#include "lab/link_pair/workloads.h"

#include "lab/link_pair/bbr_flow.h"

namespace stackbond::lab {

void Workloads::warm_up(Duration duration) {
  network_.run_for(1s);
  for (int index = 0; index < 16 && duration > 0s; ++index) start_transfer(index % 2 == 0 ? Side::owner : Side::agent);
  network_.run_for(duration);
  stop_flows(duration);
}

BulkFlow& Workloads::start_transfer(Side sender, SenderModel model) {
  if (model.uses_bbr) {
    transfers_.push_back(std::make_unique<BbrFlow>(network_, sender, seed_ + transfers_.size(), model.transport));
  } else {
    transfers_.push_back(std::make_unique<CubicFlow>(network_, sender, model.transport, model.cubic_variant));
  }
  return *transfers_.back();
}

FrameFlow& Workloads::start_frames(Side sender, double rate_mbps, int frames_per_second, size_t packet_size) {
  return frame_flows_.emplace_back(network_, sender, rate_mbps, frames_per_second, packet_size);
}

double Workloads::measure_goodput(Duration duration) {
  double bytes = 0;
  for (const auto& flow : transfers_) bytes -= static_cast<double>(flow->get_delivered_bytes());
  network_.run_for(duration);
  for (const auto& flow : transfers_) bytes += static_cast<double>(flow->get_delivered_bytes());
  return bytes * 8e-6 / to_seconds(duration);
}

Duration Workloads::measure_object(Side sender, SenderModel model, size_t size, Duration timeout) {
  const TimePoint start_time = network_.get_time();
  BulkFlow& flow = start_transfer(sender, model);
  while (flow.get_delivered_bytes() < size && network_.get_time() < start_time + timeout) network_.run_for(2ms);
  flow.stop();
  return network_.get_time() - start_time;
}

void Workloads::stream_video(Side sender, SenderModel model, double rate_mbps, Duration interval, int segment_count) {
  BulkFlow& flow = start_transfer(sender, model);
  for (; segment_count > 0; --segment_count) {
    flow.request_bytes(static_cast<size_t>(rate_mbps * 125'000 * to_seconds(interval)));
    network_.run_for(interval);
  }
}

void Workloads::stop_flows(Duration pause) {
  for (const auto& flow : transfers_) flow->stop();
  for (FrameFlow& flow : frame_flows_) flow.stop();
  network_.run_for(pause);
}

}  // namespace stackbond::lab
