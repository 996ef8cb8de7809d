#include "operations/speed_test.h"

#include <fmt/core.h>

#include <thread>

#include "multilink/speed_run.h"
#include "provisioning/history.h"
#include "provisioning/site_query.h"
#include "provisioning/speed_search.h"

namespace stackbond::ctl {
namespace {

constexpr Duration speed_poll_interval = 40ms;
// Most lines are slower upstream, which then leaves most of its part to the other direction.
constexpr double max_upstream_byte_fraction = 0.4;

// One site at its owner.
class TestedSite {
 public:
  TestedSite(const Context& context, const Subscriber& subscriber, const ledger::MemberRecord& owner)
      : subscriber_(subscriber),
        connection_(parse_target_address({owner.name(), owner.control_address()}), context.group_key,
                    context.query_timeout) {}

  management::OwnedBundle query_bundle(management::Request request) {
    request.add_bundle_ids(to_underlying(subscriber_.id));
    const management::Response response = connection_.send_request(request);
    if (response.owned_bundles().empty()) throw_error("has moved to another server; repeat the test");
    return response.owned_bundles(0);
  }

  uint32_t run_step(ChannelIndex channel, bool is_upstream, uint32_t rate_kbps, Duration duration) {
    const SpeedStep step{SystemRandom().generate_uint64() | 1, channel, is_upstream, rate_kbps,
                         static_cast<uint16_t>(duration / 1ms)};
    management::Request request;
    request.set_describes_only_sites(true);
    request.set_speed_step(to_byte_string(encode_to_bytes(step)));
    for (const TimePoint deadline = read_monotonic_clock() + SpeedRun::lifetime; read_monotonic_clock() < deadline;) {
      const management::Site site = query_bundle(request).site();
      if (site.speed_step_id() != step.id) throw_error("has another test running, or has reconnected; repeat the test");
      if (site.has_speed_kbps()) return site.speed_kbps();
      request.clear_speed_step();
      std::this_thread::sleep_for(speed_poll_interval);
    }
    throw_error("has stopped answering");
  }

  [[noreturn]] void throw_error(const char* cause) const {
    throw std::runtime_error(fmt::format("the site of {} {}", subscriber_.record.name(), cause));
  }

 private:
  const Subscriber& subscriber_;
  ManagementConnection connection_;
};

// Returns null values for a channel that does not work.
Json measure_channel(TestedSite& site, const management::Channel& channel, const SiteStatus& status, int megabytes) {
  const auto index = static_cast<ChannelIndex>(channel.index());
  Json row{{"index", index},
           {"interface", to_nullable(channel.interface_name())},
           {"state", channel.state()},
           {"rtt_ms", nullptr},
           {"down_mbps", nullptr},
           {"up_mbps", nullptr},
           {"sent_mb", 0},
           {"is_lower_bound", false}};
  if (channel.state() != "up" && channel.state() != "stalled") return row;
  const double max_bytes = 1e6 * megabytes;
  const LineRate up = search_line_rate(index < status.channels.size() ? status.channels[index].up_capacity_kbps : 0,
                                       static_cast<uint64_t>(max_upstream_byte_fraction * max_bytes),
                                       std::bind_front(&TestedSite::run_step, &site, index, /*is_upstream=*/true));
  const LineRate down = search_line_rate(static_cast<uint32_t>(channel.rate_bits_per_second() / 1000),
                                         static_cast<uint64_t>(max_bytes) - up.sent_bytes,
                                         std::bind_front(&TestedSite::run_step, &site, index, /*is_upstream=*/false));
  row.update({{"rtt_ms", channel.rtt_ms()},
              {"down_mbps", down.rate_kbps / 1e3},
              {"up_mbps", up.rate_kbps / 1e3},
              {"sent_mb", static_cast<double>(up.sent_bytes + down.sent_bytes) / 1e6},
              {"is_lower_bound", up.is_lower_bound || down.is_lower_bound}});
  return row;
}

}  // namespace

Report run_speed_test(Context& context, const SpeedTestOptions& options) {
  const Subscriber subscriber = get_subscriber(context.ledger, options.name);
  const GroupRecords group(context.ledger);
  const ledger::MemberRecord* const owner = group.find_owner(subscriber.record);
  if (owner == nullptr) throw std::runtime_error(fmt::format("the site of {} is offline", options.name));
  TestedSite site(context, subscriber, *owner);
  const management::OwnedBundle bundle = site.query_bundle({});
  const SiteView view = make_site_view(subscriber.record, group.profiles, bundle);
  if (view.state == RolloutState::offline) site.throw_error("is offline");
  if (!view.status) site.throw_error("has not reported its status; the test needs an agent of release 0.4.0");
  if (options.channel && std::ranges::count(bundle.channels(), *options.channel, &management::Channel::index) == 0)
    throw std::invalid_argument(fmt::format("the site of {} has no channel {}", options.name, *options.channel));
  commit_audit_record(context.ledger, subscriber, "speed test", {fmt::format("max_mb={}", options.megabytes)});
  Report report;
  Json rows = Json::array();
  for (const management::Channel& channel : bundle.channels()) {
    if (options.channel.value_or(channel.index()) != channel.index()) continue;
    if (rows.emplace_back(measure_channel(site, channel, *view.status, options.megabytes))["is_lower_bound"] == true) {
      report.warnings.push_back(fmt::format("channel {} may be faster, because {} MB did not fill it; see --max-mb",
                                            channel.index(), options.megabytes));
    }
  }
  report.text = format_table(rows, {"index", "interface", "state", "rtt_ms", "down_mbps", "up_mbps", "sent_mb"});
  report.json = {{"channels", std::move(rows)}};
  return report;
}

}  // namespace stackbond::ctl
