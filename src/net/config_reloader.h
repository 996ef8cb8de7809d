#pragma once

#include <atomic>
#include <functional>
#include <set>
#include <string>
#include <thread>

#include "base/config_file.h"
#include "net/event_loop.h"

namespace stackbond {

// Reads a configuration file again at each SIGHUP. It has a thread of its own, so that a slow disk delays no heartbeat.
class ConfigReloader {
 public:
  // Runs on the reloader's thread. It validates the whole file, and changes nothing if it throws.
  using ApplyFunction = std::function<void(const ConfigFile&)>;

  // `file` is the one with which the process started. A change of a key outside `reloadable_keys` causes a warning.
  ConfigReloader(ConfigFile file, std::set<std::string> reloadable_keys, ApplyFunction apply_config);
  ConfigReloader(const ConfigReloader&) = delete;
  ConfigReloader& operator=(const ConfigReloader&) = delete;
  ~ConfigReloader();

  void start();
  // Returns after a reload in progress has ended.
  void stop();

  // False from a failed reload until the next successful one. Thread-safe.
  [[nodiscard]] bool is_last_reload_successful() const { return is_last_reload_successful_; }

 private:
  void wait_for_signals();
  void reload_config();

  ConfigFile initial_file_;
  std::set<std::string> reloadable_keys_;
  ApplyFunction apply_config_;
  std::atomic<bool> is_last_reload_successful_ = true;
  Notifier stop_notifier_;
  std::thread thread_;
};

}  // namespace stackbond
