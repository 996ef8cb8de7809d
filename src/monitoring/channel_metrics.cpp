#include "monitoring/channel_metrics.h"

#include <cmath>
#include <utility>

namespace stackbond {
namespace {

// A worker describes this many bundles in less time than it takes for one batch of packets.
constexpr int page_bundle_count = 50;
// The counters of a channel outlast its absence for this time, as during a restart of its agent.
constexpr Duration counter_retention = 600s;

}  // namespace

uint64_t ChannelMetrics::Counter::add_sample(uint64_t value) {
  total += value < previous_value ? value : value - previous_value;
  previous_value = value;
  return total;
}

void ChannelMetrics::add_series(const management::OwnedBundle& bundle, MetricList& metrics, TimePoint now) {
  for (const management::Channel& channel : bundle.channels()) {
    const MetricList::Labels labels{{"subscriber_id", std::to_string(bundle.bundle_id())},
                                    {"channel", std::to_string(channel.index())}};
    ChannelCounters& counters = counters_[{bundle.bundle_id(), channel.index()}];
    counters.scrape_time = now;
    if (std::exchange(counters.term_start_time_us, bundle.term_start_time_us()) != bundle.term_start_time_us()) {
      for (Counter* counter :
           {&counters.down_bytes, &counters.up_bytes, &counters.down_datagrams, &counters.lost_datagrams})
        counter->previous_value = 0;
    }
    const bool is_up = channel.state() == "up";
    metrics.add_gauge("stackbond_channel_up", "1 if the channel works.", is_up, labels);
    metrics.add_counter("stackbond_channel_down_bytes_total", "Bytes of datagrams to the site.",
                        counters.down_bytes.add_sample(channel.term_sent_bytes()), labels);
    metrics.add_counter("stackbond_channel_up_bytes_total", "Bytes of datagrams from the site.",
                        counters.up_bytes.add_sample(channel.term_received_bytes()), labels);
    metrics.add_counter("stackbond_channel_down_datagrams_total", "Datagrams to the site.",
                        counters.down_datagrams.add_sample(channel.sent_datagrams()), labels);
    metrics.add_counter("stackbond_channel_lost_datagrams_total", "Datagrams to the site that got no receipt.",
                        counters.lost_datagrams.add_sample(channel.lost_datagrams()), labels);
    if (!is_up) continue;
    if (channel.transport() == "tcp")
      metrics.add_gauge("stackbond_channel_over_tcp", "1 for a working channel that has fallen back to TCP.", 1,
                        labels);
    // A value that repeats takes almost no space in the store, so the noise below 1 ms is removed.
    metrics.add_gauge("stackbond_channel_rtt_seconds", "The round-trip time of a working channel.",
                      std::round(channel.rtt_ms()) / 1e3, labels);
    if (channel.rate_bits_per_second() == 0) continue;
    metrics.add_gauge("stackbond_channel_capacity_bytes_per_second", "The estimated downstream capacity.",
                      channel.rate_bits_per_second() / 8, labels);
  }
}

std::string ChannelMetrics::scrape_server(ManagementConnection& connection, TimePoint now) {
  management::Request listing;
  listing.set_includes_owned_bundle_ids(true);
  const auto bundle_ids = connection.send_request(listing).owned_bundle_ids();
  MetricList metrics;
  for (int start = 0; start < bundle_ids.size(); start += page_bundle_count) {
    management::Request request;
    request.mutable_bundle_ids()->Add(bundle_ids.begin() + start,
                                      bundle_ids.begin() + std::min(start + page_bundle_count, bundle_ids.size()));
    const management::Response response = connection.send_request(request);
    for (const management::OwnedBundle& bundle : response.owned_bundles()) add_series(bundle, metrics, now);
  }
  std::erase_if(counters_, [&](const auto& entry) { return now - entry.second.scrape_time > counter_retention; });
  return metrics.format_text();
}

}  // namespace stackbond
