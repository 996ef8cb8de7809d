#include "ctl/cli/site_commands.h"

#include <fmt/ranges.h>

#include "ctl/cli/subscriber_arguments.h"
#include "operations/site_overview.h"
#include "operations/speed_test.h"

namespace stackbond::ctl {
namespace {

struct SiteArguments {
  SiteFilter filter;
  SpeedTestOptions test;
};

Report run_site_list(Context& context, const SiteFilter& filter, decltype(list_sites)* list_rows) {
  GroupView group(context.ledger);
  Report report;
  group.apply_server_responses(query_targets(context, group.list_server_targets(), {}, report.warnings));
  report.json = list_rows(group, context.ledger.list_bundles(), filter);
  return report;
}

std::string join_labels(const Json& labels) {
  std::vector<std::string> texts;
  for (const auto& label : labels.items()) texts.push_back(label.key() + '=' + format_value(label.value()));
  return texts.empty() ? "-" : fmt::to_string(fmt::join(texts, "; "));
}

Report run_show_sites(Context& context, const SiteFilter& filter) {
  Report report = run_site_list(context, filter, list_sites);
  Json rows = report.json["sites"];
  for (Json& row : rows) {
    std::vector<std::string> channels;
    for (const Json& channel : row["channels"])
      channels.push_back(format_value(channel["interface"]) + ' ' + format_value(channel["state"]));
    row["channels"] = to_nullable(fmt::to_string(fmt::join(channels, ", ")));
    row["labels"] = join_labels(row["labels"]);
  }
  report.text = format_table(rows, {"name", "id", "state", "offline_since", "restricted", "channels", "labels"});
  return report;
}

Report run_show_channels(Context& context, const SiteFilter& filter) {
  Report report = run_site_list(context, filter, list_channels);
  report.text = format_table(report.json["channels"], {"name", "site_state", "index", "interface", "kind", "state",
                                                       "down_since", "failure", "carrier"});
  return report;
}

Report run_show_events(LedgerClient& client, const std::string& name) {
  Report report{list_site_events(client, get_subscriber(client, name).id)};
  const Json& events = report.json["events"];
  report.text =
      events.empty() ? "no outage in the last 30 days\n" : format_table(events, {"start", "end", "cause", "message"});
  return report;
}

void add_filter_options(CLI::App& command, SiteFilter& filter, const char* states) {
  command.add_option("--state", filter.state, states);
  command.add_option("--kind", filter.kind, "Only with a channel of this kind, such as cellular");
  command.add_option("--carrier", filter.carrier, "Only with a channel of this carrier");
  add_label_option(command, filter.labels, "Only with this label, or without it for an empty value; repeatable");
  command.add_option("--limit", filter.max_count, "List at most so many")->check(CLI::Range(1, INT32_MAX));
}

}  // namespace

void add_site_commands(CLI::App& app, CLI::App& show, const CommandHost& host) {
  const auto arguments = std::make_shared<SiteArguments>();
  add_filter_options(*host.add_command(show, "sites", "List the sites, and since when each is offline",
                                       [=] { return run_show_sites(host.connect_to_group(), arguments->filter); }),
                     arguments->filter, "online, offline, new, suspended, restricted or unknown");
  add_filter_options(*host.add_command(show, "channels", "List the channels of all sites, and since when each is down",
                                       [=] { return run_show_channels(host.connect_to_group(), arguments->filter); }),
                     arguments->filter, "up, down, off or unknown");
  SpeedTestOptions& options = arguments->test;
  host.add_command(show, "events", "List the outages of a site and its channels in the last 30 days",
                   [=] { return run_show_events(host.connect_to_group().ledger, arguments->test.name); })
      ->add_option("NAME", options.name, "Subscriber name")
      ->required();
  CLI::App* const test = host.add_command(app, "speed-test", "Measure the rate of each line of a site",
                                          [=] { return run_speed_test(host.connect_to_group(), arguments->test); });
  test->add_option("NAME", options.name, "Subscriber name")->required();
  test->add_option_function<int>(
          "--channel", [&options](int index) { options.channel = static_cast<ChannelIndex>(index); },
          "Only the channel with this index")
      ->check(CLI::Range(0, int{max_channel_count} - 1));
  test->add_option("--max-mb", options.megabytes, "The most megabytes to send on each channel")
      ->check(CLI::Range(SpeedTestOptions::min_megabytes, SpeedTestOptions::max_megabytes))
      ->capture_default_str();
}

}  // namespace stackbond::ctl
