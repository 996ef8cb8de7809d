#include "net/config_reloader.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include "net/signals.h"

namespace stackbond {

ConfigReloader::ConfigReloader(ConfigFile file, std::set<std::string> reloadable_keys, ApplyFunction apply_config)
    : initial_file_(std::move(file)),
      reloadable_keys_(std::move(reloadable_keys)),
      apply_config_(std::move(apply_config)) {}

ConfigReloader::~ConfigReloader() { stop(); }

void ConfigReloader::start() { thread_ = std::thread(&ConfigReloader::wait_for_signals, this); }

void ConfigReloader::stop() {
  stop_notifier_.notify();
  if (thread_.joinable()) thread_.join();
}

void ConfigReloader::wait_for_signals() {
  const FileDescriptor signals = open_reload_signal();
  EventLoop loop;
  bool is_running = true;
  loop.add_descriptor(stop_notifier_.get_descriptor(), [&] { is_running = false; });
  loop.add_descriptor(signals.get(), [&] {
    signalfd_siginfo information{};
    if (read(signals.get(), &information, sizeof information) > 0) reload_config();
  });
  while (is_running) loop.run_once(no_deadline);
}

void ConfigReloader::reload_config() {
  try {
    const ConfigFile file(initial_file_.get_path());
    apply_config_(file);
    is_last_reload_successful_ = true;
    std::vector<std::string> keys = initial_file_.list_changed_keys(file);
    std::erase_if(keys, [this](const std::string& key) { return reloadable_keys_.contains(key); });
    if (!keys.empty()) spdlog::warn("changed keys take effect only after a restart: keys={}", fmt::join(keys, ","));
    spdlog::info("reloaded the configuration: path={}", file.get_path().string());
  } catch (const std::exception& error) {
    is_last_reload_successful_ = false;
    spdlog::error("the reload failed, and the previous configuration stays in effect: {}", error.what());
  }
}

}  // namespace stackbond
