#include "net/daemon_main.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "base/standard_error.h"
#include "net/logging.h"
#include "net/signals.h"

namespace stackbond {
namespace {

constexpr int run_time_failure_status = 1;
constexpr int bad_input_status = 2;

struct Flags {
  std::string config_path;
  std::string log_level = "info";
  std::string log_format = "text";
  bool is_check_only = false;
  std::optional<std::string> status_device;
  bool is_json_status = false;
};

void run_daemon(const DaemonProgram& program, const Flags& flags) {
  const DaemonFunction run = program.load_config(ConfigFile(flags.config_path));
  if (flags.is_check_only) {
    fmt::print("The configuration is valid.\n");
    return;
  }
  start_logging(program.name, flags.log_format == "json" ? LogFormat::json : LogFormat::text, flags.log_level);
  const absl::Cleanup flushing = [] { spdlog::default_logger()->flush(); };
  // Keeps SIGHUP pending until the daemon has a ConfigReloader.
  const FileDescriptor reload_signal = open_reload_signal();
  raise_descriptor_limit();
  const FileDescriptor termination_signals = open_termination_signals();
  spdlog::info("{} {} is starting", program.name, STACKBOND_VERSION);
  run(termination_signals.get());
  spdlog::info("{} has stopped", program.name);
}

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

int run_daemon_main(int argument_count, char** arguments, const DaemonProgram& program) {
  Flags flags;
  CLI::App parser(program.description, program.name);
  parser.set_version_flag("--version", program.name + " " STACKBOND_VERSION);
  parser.add_option("--config", flags.config_path, "The TOML configuration file; required to run")->type_name("FILE");
  parser.add_flag("--check", flags.is_check_only, "Validate the configuration file and exit");
  parser.add_option("--log-level", flags.log_level, "The least severe level written to standard error")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
      ->capture_default_str();
  parser.add_option("--log-format", flags.log_format, "Lines of text, or one JSON object per line")
      ->check(CLI::IsMember({"text", "json"}))
      ->capture_default_str();
  if (program.query_status) {
    CLI::App* status = parser.add_subcommand("status", "Show the state of the running process");
    status->add_option("DEVICE", flags.status_device, "The device of its configuration, unless that is the default");
    status->add_flag("--json", flags.is_json_status, "Print JSON");
  }
  if (program.add_commands) program.add_commands(parser);
  parser.require_subcommand(0, 1);
  try {
    parser.parse(argument_count, arguments);
    if (!parser.get_subcommands().empty()) {
      if (parser.got_subcommand("status"))
        fmt::print("{}", program.query_status(flags.status_device, flags.is_json_status));
      return 0;
    }
    if (flags.config_path.empty()) throw CLI::RequiredError("--config");
    run_daemon(program, flags);
    return 0;
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : bad_input_status;
  } catch (const ConfigError& error) {
    print_to_standard_error("{}\n", error.what());
    return bad_input_status;
  } catch (const std::exception& error) {
    print_to_standard_error("{}: {}\n", program.name, error.what());
    return run_time_failure_status;
  }
}

}  // namespace stackbond
