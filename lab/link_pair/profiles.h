#pragma once

#include "lab/link_pair/link_pair.h"

namespace stackbond::lab {

ChannelModel make_channel(double down_mbps, double up_mbps, Duration delay, double loss_percent = 0);

// Typical access links, with their jitter, loss, buffers, stalls and MTUs.
ChannelModel make_dsl_channel(double down_mbps = 25, double up_mbps = 3, Duration delay = 15ms);
ChannelModel make_fibre_channel(double down_mbps, double up_mbps, Duration delay);
ChannelModel make_lte_channel(double down_mbps = 25, double up_mbps = 8, Duration delay = 30ms);
ChannelModel make_leo_channel(double down_mbps = 100, double up_mbps = 15, Duration delay = 20ms);
ChannelModel make_geo_channel(double down_mbps = 25, double up_mbps = 3, Duration delay = 315ms);

// 4 x 25 Mbit/s at 10, 25, 40 and 310 ms. The lossy variant loses 0.1, 0.5, 0.5 and 1%.
std::vector<ChannelModel> make_skewed_site(bool is_lossy = false);
// Two DSL lines, a cellular modem and a geostationary satellite, each with 25 Mbit/s downstream.
std::vector<ChannelModel> make_typical_site();

// Returns the TCP goodput that fills the channels of `sender`, in Mbit/s.
double get_goodput_ceiling(std::span<const ChannelModel> channels, Side sender);

}  // namespace stackbond::lab
