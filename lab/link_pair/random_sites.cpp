#include "lab/link_pair/random_sites.h"

#include <fmt/format.h>

#include <cmath>

#include "lab/link_pair/profiles.h"

namespace stackbond::lab {
namespace {

constexpr double max_rate_ratio = 50;

struct Technology {
  std::string_view name;
  ChannelModel (*make_model)(double down_mbps, double up_mbps, Duration delay);
  std::pair<double, double> down_mbps;
  double up_share;
  std::pair<double, double> delay_ms;
};

constexpr Technology dsl_technology{"DSL", make_dsl_channel, {3, 60}, 0.2, {6, 25}};
constexpr Technology cellular_technology{"cellular", make_lte_channel, {5, 200}, 0.2, {15, 60}};
// The first two are twice as frequent as the others.
constexpr std::array technologies{dsl_technology,
                                  dsl_technology,
                                  cellular_technology,
                                  cellular_technology,
                                  Technology{"fibre", make_fibre_channel, {30, 200}, 0.5, {2, 10}},
                                  Technology{"low orbit", make_leo_channel, {30, 200}, 0.12, {15, 35}},
                                  Technology{"geostationary", make_geo_channel, {10, 100}, 0.1, {280, 330}}};

double draw_log_uniform(std::mt19937_64& random, std::pair<double, double> range) {
  return range.first * std::pow(range.second / range.first, static_cast<double>(random() >> 11) * 0x1p-53);
}

}  // namespace

std::vector<RandomSite> draw_sites(uint64_t seed, int site_count) {
  std::mt19937_64 random(seed);
  std::vector<RandomSite> sites;
  for (int index = 0; index < site_count; ++index) {
    RandomSite site{.name = fmt::format("set-{:02}", index)};
    const auto channel_count = static_cast<size_t>(draw_log_uniform(random, {1.7, max_channel_count + 1}));
    while (site.channels.size() < std::max<size_t>(channel_count, 2)) {
      const Technology& technology = technologies[random() % technologies.size()];
      const double mbps = draw_log_uniform(random, technology.down_mbps);
      const double delay_ms = draw_log_uniform(random, technology.delay_ms);
      const bool exceeds_ratio = std::ranges::any_of(site.channels, [&](const ChannelModel& other) {
        return std::max(mbps / other.down.rate_mbps, other.down.rate_mbps / mbps) > max_rate_ratio;
      });
      if (exceeds_ratio) continue;
      site.description += fmt::format("{}{} {:.0f}/{:.1f} Mbit/s {:.0f} ms", site.channels.empty() ? "" : ", ",
                                      technology.name, mbps, mbps * technology.up_share, delay_ms);
      site.channels.push_back(
          technology.make_model(mbps, mbps * technology.up_share, Duration(std::lround(1000 * delay_ms))));
    }
    sites.push_back(std::move(site));
  }
  return sites;
}

}  // namespace stackbond::lab
