#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "crypto/group_keyring.h"
#include "monitoring/channel_metrics.h"
#include "monitoring/http_server.h"
#include "monitoring/metric_list.h"
#include "net/config_reloader.h"
#include "wire/management.pb.h"

namespace stackbond {

// The keys log_level and monitoring of a server or a gateway.
struct MonitoringConfig {
  std::optional<std::string> log_level;
  std::optional<HttpOptions> http;
};

// Throws ConfigError.
MonitoringConfig read_monitoring_config(const ConfigValue& root);

// The result of validating a reloaded file.
struct ReloadedConfig {
  MonitoringConfig monitoring;
  // Applies the daemon's own reloadable keys. It must not throw.
  std::function<void()> apply_settings = [] {};
};

struct MonitoredProcess {
  // Where the process answers management queries.
  SocketAddress management_address;
  GroupKeyring group_key{};
  // In addition to log_level and monitoring.
  std::set<std::string> reloadable_keys;
  // Throws if the file has any error.
  std::function<ReloadedConfig(const ConfigFile&)> read_config;
};

// Serves /metrics, /metrics/channels, /healthz and /readyz, and reloads the configuration at SIGHUP. It reads the
// process's state with management queries, as stackbondctl does, so it shares no memory and no lock with the data
// plane.
class MonitoringService {
 public:
  // Throws std::runtime_error if it cannot listen.
  MonitoringService(const ConfigFile& file, MonitoredProcess process);
  ~MonitoringService() { reloader_.stop(); }

 private:
  void apply_config(const MonitoringConfig& config);
  void start_http_server(const HttpOptions& options);
  void move_http_server(const HttpOptions& options);
  void reload_config(const ConfigFile& file);
  [[nodiscard]] management::Response query_status() const;
  [[nodiscard]] HttpResponse serve_metrics();
  [[nodiscard]] HttpResponse serve_channel_metrics();
  [[nodiscard]] HttpResponse serve_health() const;
  [[nodiscard]] HttpResponse serve_readiness() const;

  MonitoredProcess process_;
  ConfigReloader reloader_;
  // Concurrent scrapes take turns, so that the process answers one at a time.
  std::mutex scrape_mutex_;
  CounterMaxima counter_maxima_;
  ChannelMetrics channel_metrics_;
  std::unique_ptr<HttpServer> http_server_;
  HttpOptions http_options_;
};

}  // namespace stackbond
