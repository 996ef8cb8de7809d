#include "ctl/cli/inspection_commands.h"

#include <absl/time/clock.h>
#include <unistd.h>

#include "api/web_service.h"
#include "ctl/cli/config_check.h"
#include "ctl/cli/show_commands.h"
#include "ctl/cli/subscriber_arguments.h"
#include "net/signals.h"
#include "operations/capture_command.h"
#include "operations/channel_history.h"

namespace stackbond::ctl {
namespace {

constexpr int max_history_column_count = 72;

struct Arguments {
  std::string name;
  std::optional<std::string> from;
  std::string to = "now";
  SubscriberPage page;
  size_t max_count = 20;
  double interval_s = 2;
  std::string sort_order = "down";
  bool is_once = false;
  CaptureOptions capture;
  std::string listen_address = "127.0.0.1:4706";
  WebOptions web;
  std::string path;
  std::string kind;
};

using SharedArguments = std::shared_ptr<Arguments>;

Duration to_duration(double seconds) { return std::chrono::round<Duration>(seconds * 1s); }

void add_limit_option(CLI::App& command, Arguments& arguments) {
  command.add_option("--limit", arguments.max_count, "The most bundles to list")
      ->check(CLI::Range(0, 1000))
      ->capture_default_str();
}

void add_show_commands(CLI::App& app, CLI::App& show, const CommandHost& host, const SharedArguments& arguments) {
  const auto add_plain_command = [&](CLI::App& group, const char* name, const char* description,
                                     Report (*run)(Context&)) {
    host.add_command(group, name, description, [host, run] { return run(host.connect_to_group()); });
  };
  add_plain_command(app, "status", "Summarize the group (the default command)", run_show_status);
  add_plain_command(show, "status", "Summarize the group, its spare capacity and its fault tolerance", run_show_status);
  add_plain_command(show, "servers", "List the servers", run_show_servers);
  add_plain_command(show, "gateways", "List the gateways", run_show_gateways);
  add_page_options(*host.add_command(show, "bundles", "List each bundle's owner and epoch",
                                     [=] { return run_show_bundles(host.connect_to_group(), arguments->page); }),
                   arguments->page);
  CLI::App* bundle =
      host.add_command(show, "bundle", "Show what limits a bundle, its channels and its recent epochs", [=] {
        const auto grid =
            arguments->from
                ? std::optional(make_time_grid(*arguments->from, arguments->to, max_history_column_count, absl::Now()))
                : std::nullopt;
        return run_show_bundle(host.connect_to_group(), arguments->name, grid);
      });
  bundle->add_option("NAME", arguments->name, "Subscriber name")->required();
  CLI::Option* from = bundle->add_option(
      "--from", arguments->from, "Plot the channels' history since an RFC 3339 time, or an age such as 12h or 7d");
  bundle->add_option("--to", arguments->to, "The end of the history")->needs(from)->capture_default_str();
  add_limit_option(*host.add_command(show, "loss", "Show the loss by reason, and the bundles that lost most",
                                     [=] { return run_show_loss(host.connect_to_group(), arguments->max_count); }),
                   *arguments);
}

void add_top_command(CLI::App& app, const CommandHost& host, const SharedArguments& arguments) {
  static const std::map<std::string, std::string> sort_keys{
      {"down", "down_mbps"}, {"up", "up_mbps"}, {"lost", "lost_pps"}, {"dropped", "dropped_pps"}};
  CLI::App* top = host.add_command(app, "top", "Show the throughput of the servers and the busiest bundles", [=] {
    return run_top(host.connect_to_group(),
                   {to_duration(arguments->interval_s), arguments->max_count, sort_keys.at(arguments->sort_order),
                    !arguments->is_once && !host.prints_json && isatty(STDOUT_FILENO) != 0});
  });
  top->add_option("--interval", arguments->interval_s, "Seconds between samples")
      ->check(CLI::Range(1.0, 3600.0))
      ->capture_default_str();
  top->add_option("--sort", arguments->sort_order, "The order of the bundles")
      ->check(CLI::IsMember(sort_keys))
      ->capture_default_str();
  top->add_flag("--once", arguments->is_once, "Print one sample even on a terminal");
  add_limit_option(*top, *arguments);
}

void add_capture_command(CLI::App& app, const CommandHost& host, const SharedArguments& arguments) {
  CLI::App* capture = host.add_command(app, "capture", "Write one bundle's IP packets to a pcapng file", [=] {
    if (host.prints_json && arguments->capture.output_path == "-") {
      throw std::invalid_argument("--json and --output - would share standard output");
    }
    const FileDescriptor signals = open_termination_signals();
    return run_capture(host.connect_to_group(), arguments->capture, signals.get());
  });
  CaptureOptions& options = arguments->capture;
  capture->add_option("NAME", options.name, "Subscriber name")->required();
  capture->add_option("-w,--output", options.output_path, "A new file, or - for standard output")->required();
  capture->add_option("--snap-length", options.snap_length, "The most bytes to keep of each packet")
      ->check(CLI::Range(20, 1500))
      ->capture_default_str();
  capture->add_option("--count", options.max_packet_count, "Stop after this many packets")->check(CLI::PositiveNumber);
  capture->add_option("--duration", options.duration_s, "Stop after this many seconds")->check(CLI::PositiveNumber);
}

void add_web_command(CLI::App& app, const CommandHost& host, const SharedArguments& arguments) {
  CLI::App* web =
      host.add_command(app, "web", "Serve the HTTP API, the web page, and the group's health for Prometheus", [=] {
        const std::optional<SocketAddress> address = SocketAddress::parse(arguments->listen_address);
        if (!address) throw std::invalid_argument("--listen: expected ADDRESS:PORT, got " + arguments->listen_address);
        arguments->web.address = *address;
        const FileDescriptor signals = open_termination_signals();
        run_web_service(host.connect_to_group, arguments->web, signals.get());
        return Report{Json::object()};
      });
  WebOptions& options = arguments->web;
  web->add_option("--listen", arguments->listen_address, "ADDRESS:PORT")->capture_default_str();
  CLI::Option* certificate =
      web->add_option("--tls-certificate", options.tls.certificate_file, "Serve HTTPS with this chain in PEM form");
  certificate->needs(web->add_option("--tls-key", options.tls.key_file, "Its private key")->needs(certificate));
  CLI::Option* token_file =
      web->add_option("--token-file", options.token_file, "Holds a password with the role read, as for Prometheus");
  CLI::Option* api = web->add_option("--api", options.api_url,
                                     "Serve only the page, with the API at this URL; needs no configuration");
  api->excludes(token_file);
  web->add_option("--api-ca-file", options.api_ca_file, "Verifies that API, instead of the system's authorities")
      ->needs(api);
}

void add_config_commands(CLI::App& app, const CommandHost& host, const SharedArguments& arguments) {
  CLI::App& group = *app.add_subcommand("config", "Validate configuration files")->require_subcommand(1);
  CLI::App* check = host.add_command(group, "check", "Validate the configuration file of any stackbond program", [=] {
    return run_config_check(arguments->path.empty() ? host.config_path : arguments->path, arguments->kind);
  });
  check->add_option("FILE", arguments->path, "By default, the file of --config");
  check->add_option("--kind", arguments->kind, "By default, it follows from the file's keys")
      ->check(CLI::IsMember(list_config_kinds()));
}

}  // namespace

void add_inspection_commands(CLI::App& app, CLI::App& show, const CommandHost& host) {
  const auto arguments = std::make_shared<Arguments>();
  add_show_commands(app, show, host, arguments);
  add_top_command(app, host, arguments);
  add_capture_command(app, host, arguments);
  add_web_command(app, host, arguments);
  add_config_commands(app, host, arguments);
}

}  // namespace stackbond::ctl
