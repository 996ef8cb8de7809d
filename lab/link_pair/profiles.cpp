#include "lab/link_pair/profiles.h"

namespace stackbond::lab {
namespace {

ChannelModel make_model(const PathOptions& down, double up_mbps) {
  ChannelModel model{down, down};
  model.up.rate_mbps = up_mbps;
  return model;
}

}  // namespace

ChannelModel make_channel(double down_mbps, double up_mbps, Duration delay, double loss_percent) {
  return make_model({.rate_mbps = down_mbps, .delay = delay, .loss_percent = loss_percent}, up_mbps);
}

ChannelModel make_dsl_channel(double down_mbps, double up_mbps, Duration delay) {
  ChannelModel model = make_model({.rate_mbps = down_mbps,
                                   .delay = delay,
                                   .jitter = 1ms,
                                   .loss_percent = 0.05,
                                   .queue_duration = 200ms,
                                   .mtu = 1492},
                                  up_mbps);
  model.up.queue_duration = 1s;
  return model;
}

ChannelModel make_fibre_channel(double down_mbps, double up_mbps, Duration delay) {
  return make_model({.rate_mbps = down_mbps, .delay = delay, .queue_duration = 30ms}, up_mbps);
}

ChannelModel make_lte_channel(double down_mbps, double up_mbps, Duration delay) {
  return make_model({.rate_mbps = down_mbps,
                     .delay = delay,
                     .jitter = 10ms,
                     .loss_percent = 0.1,
                     .queue_duration = 2s,
                     .mtu = 1420,
                     .stall_period = 30s,
                     .stall_duration = 200ms,
                     .rate_variation_percent = 50},
                    up_mbps);
}

ChannelModel make_leo_channel(double down_mbps, double up_mbps, Duration delay) {
  return make_model({.rate_mbps = down_mbps,
                     .delay = delay,
                     .jitter = 4ms,
                     .loss_percent = 0.4,
                     .loss_burst_packets = 5,
                     .queue_duration = 200ms,
                     .stall_period = 15s,
                     .stall_duration = 100ms},
                    up_mbps);
}

ChannelModel make_geo_channel(double down_mbps, double up_mbps, Duration delay) {
  return make_model({.rate_mbps = down_mbps, .delay = delay, .jitter = 10ms, .loss_percent = 0.1, .queue_duration = 1s},
                    up_mbps);
}

std::vector<ChannelModel> make_skewed_site(bool is_lossy) {
  const double scale = is_lossy ? 1 : 0;
  return {make_channel(25, 25, 10ms, 0.1 * scale), make_channel(25, 25, 25ms, 0.5 * scale),
          make_channel(25, 25, 40ms, 0.5 * scale), make_channel(25, 25, 310ms, scale)};
}

std::vector<ChannelModel> make_typical_site() {
  const ChannelModel dsl =
      make_model({.delay = 12ms, .jitter = 2ms, .loss_percent = 0.05, .queue_duration = 60ms, .mtu = 1492}, 5);
  return {
      dsl, dsl,
      make_model({.delay = 35ms,
                  .jitter = 15ms,
                  .loss_percent = 0.2,
                  .loss_burst_packets = 3,
                  .queue_duration = 250ms,
                  .mtu = 1428},
                 8),
      make_model(
          {.delay = 312ms, .jitter = 10ms, .loss_percent = 0.3, .loss_burst_packets = 3, .queue_duration = 300ms}, 3)};
}

double get_goodput_ceiling(std::span<const ChannelModel> channels, Side sender) {
  // The outer headers, the channel header, the authentication tag, the flags and two fragment headers.
  constexpr double overhead = 75;
  double ceiling = 0;
  for (const ChannelModel& channel : channels) {
    const PathOptions& path = sender == Side::owner ? channel.down : channel.up;
    ceiling += path.rate_mbps * (1 - overhead / static_cast<double>(path.mtu)) * (1 - path.loss_percent / 100);
  }
  return ceiling * 1448 / 1500;
}

}  // namespace stackbond::lab
