#include "operations/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "operations/process_list.h"

namespace stackbond::ctl {
namespace {

// The share of a limit from which traffic counts as limited by it. TCP leaves some of it unused.
constexpr double saturation_share = 0.85;
// A queue that the channels need this long to send is more than one burst of a sender.
constexpr double standing_queue_s = 0.1;
// Keepalives and receipts stay below this.
constexpr double idle_mbps = 0.05;
constexpr double high_loss_percent = 3;
// Ordinary variation of a cellular channel stays above this share of its peak.
constexpr double degraded_share = 0.5;
constexpr double high_rtt_ms = 250;
constexpr double high_drop_share = 0.01;
constexpr double recent_change_s = 600;
constexpr int frequent_change_count = 3;

template <typename... Arguments>
Json make_finding(const char* code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {{"code", code}, {"message", fmt::format(format, std::forward<Arguments>(arguments)...)}};
}

double get_number(const Json& object, const char* key) {
  return object.contains(key) && object.at(key).is_number() ? object.at(key).get<double>() : 0;
}

bool is_up(const Json& channel) { return channel.at("state") == "up"; }

double get_capacity_mbps(const Json& channel) {
  return std::max(get_number(channel, "rate_mbps"), get_number(channel, "down_mbps"));
}

// Slow, metered and backup channels get traffic only once the others are full or down.
bool are_preferred_channels_full(const Json& channels) {
  double capacity_mbps = 0;
  double down_mbps = 0;
  for (const Json& channel : channels) {
    if (!is_up(channel) || channel.at("policy") != "normal" || channel.at("is_slow") == true) continue;
    // A channel that has never been full has no estimate.
    if (get_number(channel, "rate_mbps") == 0) return false;
    capacity_mbps += get_number(channel, "rate_mbps");
    down_mbps += get_number(channel, "down_mbps");
  }
  return capacity_mbps > 0 && down_mbps >= saturation_share * capacity_mbps;
}

bool has_standing_queue(const Json& bundle) {
  double capacity_mbps = 0;
  for (const Json& channel : bundle.at("channels")) {
    if (is_up(channel)) capacity_mbps += get_capacity_mbps(channel);
  }
  return 8e-6 * get_number(bundle.at("traffic"), "queued_bytes") > standing_queue_s * capacity_mbps;
}

Json find_outage(const Json& bundle) {
  const Json& state = bundle.at("state");
  if (state == "removed") return make_finding("removed", "the subscriber is removed, and its joins are refused");
  if (state == "suspended") return make_finding("suspended", "the subscriber is suspended, and its joins are refused");
  if (bundle.at("address").is_null()) {
    return make_finding("no_address", "the subscriber has no address; add a pool and add the subscriber again");
  }
  if (state == "orphaned") {
    return make_finding("orphaned", "the owner failed or resigned, and no server has taken over; see `status`");
  }
  if (state == "offline" && bundle.at("epoch") == 0) {
    return make_finding("never_joined", "the site has never joined; check its agent's log, key and subscriber_id");
  }
  if (state == "offline")
    return make_finding("offline", "the site has gone silent: it has no power or no working channel");
  if (bundle.at("down").is_null())
    return make_finding("gateway_unreachable", "the gateway does not answer for the bundle");
  if (bundle.value("has_core_path", Json()) == false)
    return make_finding("no_core_path", "the bundle's gateway has no path to the core");
  if (bundle.value("owner_reaches_gateway", Json()) == false) {
    return make_finding("gateway_unreachable", "the owner {} does not reach the bundle's gateway",
                        format_value(bundle.at("owner")));
  }
  if (bundle.at("traffic").is_null()) {
    return make_finding("owner_unreachable", "the owner {} does not answer for the bundle",
                        format_value(bundle.at("owner")));
  }
  const Json& channels = bundle.at("channels");
  if (std::none_of(channels.begin(), channels.end(), is_up)) return make_finding("no_channel", "no channel is up");
  if (bundle.value("restricted", false))
    return make_finding("restricted", "the subscriber is restricted, and reaches only the restricted_prefixes");
  return nullptr;
}

Json find_throughput_limit(const Json& bundle) {
  const Json& traffic = bundle.at("traffic");
  for (const auto& [key, direction] : {std::pair("down_mbps", "downstream"), std::pair("up_mbps", "upstream")}) {
    const double limit_mbps = get_number(bundle.at("rate_plan"), key);
    if (limit_mbps > 0 && get_number(traffic, key) >= saturation_share * limit_mbps) {
      return make_finding("rate_plan", "the rate plan limits {} traffic to {:g} Mbit/s", direction, limit_mbps);
    }
  }
  if (const double percent = get_number(bundle, "owner_utilization_percent"); percent >= overload_percent) {
    return make_finding("owner_overloaded", "the owner {} uses {:.0f}% of a worker's CPU or buffers",
                        format_value(bundle.at("owner")), percent);
  }
  const double down_mbps = get_number(traffic, "down_mbps");
  const double up_mbps = get_number(traffic, "up_mbps");
  if (has_standing_queue(bundle) || are_preferred_channels_full(bundle.at("channels"))) {
    const Json& channels = bundle.at("channels");
    const size_t up_count = std::count_if(channels.begin(), channels.end(), is_up);
    if (up_count < channels.size()) {
      double working_mbps = 0;
      for (const Json& channel : channels) working_mbps += is_up(channel) ? get_number(channel, "down_mbps") : 0;
      return make_finding("channels_full", "only {} of {} channels work, and {:.1f} Mbit/s downstream fill them",
                          up_count, channels.size(), working_mbps);
    }
    return make_finding("channels_full", "the channels are full: they carry {:.1f} Mbit/s downstream", down_mbps);
  }
  if (std::max(down_mbps, up_mbps) < idle_mbps) return make_finding("idle", "the bundle is idle");
  if (up_mbps > down_mbps) {
    return make_finding("uploading", "the site sends {:.1f} Mbit/s upstream", up_mbps);
  }
  return make_finding("not_limited", "the channels have room: the senders offer only {:.1f} Mbit/s downstream",
                      down_mbps);
}

std::string explain_failure(const std::string& failure) {
  static const std::map<std::string, std::string> explanations{
      {"no_interface", "the router has no such interface"},
      {"no_carrier", "its interface is down or has no carrier"},
      {"no_address", "its interface has no address"},
      {"no_server_address", "the router cannot resolve the server's name for it"},
      {"socket_error", "the agent cannot open a socket on it"},
      {"no_answer", "its datagrams get no answer"},
      {"refused", "its server refuses it"},
      {"over_quota", "its data cap is used up"},
      {"closed", "the agent has closed it"},
      {"site_silent", "nothing arrives from the site"}};
  const auto entry = explanations.find(failure);
  return entry != explanations.end() ? entry->second : "the agent reports a failure";
}

void add_channel_findings(const Json& channel, Json& findings) {
  std::string name = "channel " + format_value(channel.at("index"));
  if (!channel.at("interface").is_null()) name += fmt::format(" ({})", format_value(channel.at("interface")));
  if (channel.at("failure") == "disabled") return;
  if (!channel.at("failure").is_null()) {
    return findings.push_back(
        make_finding("channel_down", "{} is down: {}", name, explain_failure(channel.at("failure"))));
  }
  if (!is_up(channel)) {
    const std::string state = channel.at("state");
    if (state == "stalled")
      return findings.push_back(
          make_finding("channel_down", "{} is stalled: its datagrams get no timely answer", name));
    return findings.push_back(make_finding("channel_down", "{} is {} and carries nothing", name,
                                           state == "joining" ? "still joining" : state));
  }
  if (channel.at("policy") == "rationed") {
    findings.push_back(make_finding(
        "data_cap", "{} is ahead of its data cap: it is used only while no other works, and then slows transfers",
        name));
  }
  const double capacity_mbps = get_capacity_mbps(channel);
  if (get_number(channel, "rate_mbps") > 0 && capacity_mbps < degraded_share * get_number(channel, "peak_mbps")) {
    // Only traffic that fills the channel renews its estimate.
    const bool is_current = get_number(channel, "down_mbps") >= degraded_share * capacity_mbps;
    findings.push_back(make_finding(
        "channel_degraded", "{} {} slowed to {:.1f} Mbit/s{}; it carried {:.1f} Mbit/s {} ago", name,
        is_current ? "has" : "had", capacity_mbps, is_current ? "" : " when it was last full, and may have recovered",
        get_number(channel, "peak_mbps"), format_age(get_number(channel, "peak_age_s"))));
  }
  if (const double percent = get_number(channel, "loss_percent"); percent >= high_loss_percent) {
    findings.push_back(make_finding("channel_loss", "{} loses {:.0f}% of its downstream datagrams", name, percent));
  }
  if (channel.value("transport", Json()) == "tcp")
    findings.push_back(make_finding("channel_over_tcp", "{} uses TCP, because its uplink blocks UDP", name));
}

void add_channel_set_findings(const Json& channels, Json& findings) {
  std::vector<double> rtts_ms;
  for (const Json& channel : channels) {
    add_channel_findings(channel, findings);
    if (is_up(channel)) rtts_ms.push_back(get_number(channel, "rtt_ms"));
  }
  if (!rtts_ms.empty() && std::ranges::min(rtts_ms) >= high_rtt_ms) {
    findings.push_back(
        make_finding("high_delay", "the fastest channel has a round trip of {:.0f} ms", std::ranges::min(rtts_ms)));
  }
}

void add_counter_findings(const Json& bundle, Json& findings) {
  for (const char* direction : {"down", "up"}) {
    const Json& counters = bundle.at(direction);
    for (const auto& [key, code, verb] :
         {std::tuple("lost_packets", "packet_loss", "were lost"),
          std::tuple("queue_dropped_packets", "queue_drops", "were dropped in a full queue")}) {
      const double count = get_number(counters, key);
      const double share = count / (count + get_number(counters, "delivered_packets"));
      if (count == 0 || share < high_drop_share) continue;
      findings.push_back(make_finding(code, "{:.1f}% of all {}stream packets so far {}", 100 * share, direction, verb));
    }
  }
  const Json rejected = bundle.at("up").is_null() ? Json() : bundle.at("up").at("last_rejected_source");
  if (rejected.is_null() || get_number(rejected, "age_s") >= recent_change_s) return;
  findings.push_back(make_finding("wrong_source",
                                  "{} ago, the site sent from {}, which is not the subscriber's address",
                                  format_age(get_number(rejected, "age_s")), format_value(rejected.at("address"))));
}

void add_epoch_findings(const Json& epochs, Json& findings) {
  const auto count = std::count_if(epochs.begin(), epochs.end(), [](const Json& change) {
    // The first join changes no owner and no session.
    return get_number(change, "age_s") < recent_change_s && get_number(change, "epoch") != 1;
  });
  if (count < frequent_change_count) return;
  findings.push_back(make_finding("frequent_epochs",
                                  "the owner or the session changed {} times in {}; the latest reason is {}", count,
                                  format_age(recent_change_s), format_value(epochs.front().at("reason"))));
}

}  // namespace

Json diagnose_bundle(const Json& bundle) {
  const Json outage = find_outage(bundle);
  Json findings = Json::array();
  findings.push_back(outage.is_null() ? find_throughput_limit(bundle) : outage);
  add_channel_set_findings(bundle.at("channels"), findings);
  add_counter_findings(bundle, findings);
  add_epoch_findings(bundle.at("epochs"), findings);
  return findings;
}

}  // namespace stackbond::ctl
