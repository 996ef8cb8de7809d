#include "monitoring/monitoring_service.h"

#include <spdlog/spdlog.h>

#include "monitoring/management_client.h"
#include "monitoring/metrics.h"
#include "net/logging.h"
#include "wire/readiness.h"

namespace stackbond {
namespace {

constexpr Duration query_timeout = 1s;

std::set<std::string> add_monitoring_keys(std::set<std::string> keys) {
  keys.insert({"log_level", "monitoring"});
  return keys;
}

HttpResponse make_check_response(std::string_view subject, std::optional<std::string_view> cause) {
  if (!cause) return {.body = "ok\n"};
  return {.status = 503, .body = fmt::format("the {} {}\n", subject, *cause)};
}

}  // namespace

MonitoringConfig read_monitoring_config(const ConfigValue& root) {
  MonitoringConfig config{read_log_level(root)};
  const std::optional<ConfigValue> table = root.find("monitoring");
  if (!table) return config;
  const ConfigValue address = table->get("address");
  if (address.to_socket_address().port == 0) address.throw_error("expected a port above 0");
  const std::optional<ConfigValue> token_file = table->find("token_file");
  try {
    config.http = make_http_options(address.to_socket_address(), token_file ? token_file->to_path().string() : "");
  } catch (const std::invalid_argument& error) {
    token_file.value_or(address).throw_error(error.what());
  }
  return config;
}

MonitoringService::MonitoringService(const ConfigFile& file, MonitoredProcess process)
    : process_(std::move(process)),
      reloader_(file, add_monitoring_keys(process_.reloadable_keys),
                std::bind_front(&MonitoringService::reload_config, this)) {
  apply_config(read_monitoring_config(file.get_root()));
  reloader_.start();
}

void MonitoringService::apply_config(const MonitoringConfig& config) {
  if (!config.http) {
    http_server_.reset();
  } else if (http_server_ && http_server_->get_address() == config.http->address) {
    http_server_->set_token(config.http->token);
  } else {
    move_http_server(*config.http);
  }
  if (config.http) http_options_ = *config.http;
  set_log_level(config.log_level);
}

void MonitoringService::start_http_server(const HttpOptions& options) {
  http_server_ = std::make_unique<HttpServer>(
      options, HttpRoutes{{"/metrics", [this](const QueryParameters&) { return serve_metrics(); }},
                          {"/metrics/channels", [this](const QueryParameters&) { return serve_channel_metrics(); }},
                          {"/healthz", [this](const QueryParameters&) { return serve_health(); }},
                          {"/readyz", [this](const QueryParameters&) { return serve_readiness(); }}});
  http_server_->start();
  spdlog::info("serving metrics: address={}", options.address.to_string());
}

// A wildcard and a specific address cannot listen on one port together, so the previous listener closes first.
void MonitoringService::move_http_server(const HttpOptions& options) {
  if (!http_server_ || http_options_.address.port != options.address.port) return start_http_server(options);
  http_server_.reset();
  try {
    start_http_server(options);
  } catch (const std::runtime_error&) {
    start_http_server(http_options_);
    throw;
  }
}

void MonitoringService::reload_config(const ConfigFile& file) {
  const ReloadedConfig config = process_.read_config(file);
  apply_config(config.monitoring);
  config.apply_settings();
}

management::Response MonitoringService::query_status() const {
  return query_management(process_.management_address, process_.group_key, {}, query_timeout);
}

HttpResponse MonitoringService::serve_metrics() {
  const std::lock_guard lock(scrape_mutex_);
  ManagementConnection connection(process_.management_address, process_.group_key, query_timeout);
  management::Request request;
  request.set_includes_census(true);
  const management::Response response = connection.send_request(request);
  ShardTotals totals;
  if (response.has_gateway()) {
    scan_gateway(connection, /*includes_rows=*/false,
                 [&totals](const auto& page) { add_scan_totals(page, totals[page.shard_id()]); });
  }
  return {.content_type = metrics_content_type,
          .body = format_metrics(response, totals, reloader_.is_last_reload_successful(), counter_maxima_)};
}

HttpResponse MonitoringService::serve_channel_metrics() {
  const std::lock_guard lock(scrape_mutex_);
  ManagementConnection connection(process_.management_address, process_.group_key, query_timeout);
  return {.content_type = metrics_content_type,
          .body = channel_metrics_.scrape_server(connection, read_monotonic_clock())};
}

HttpResponse MonitoringService::serve_health() const {
  const management::Response response = query_status();
  const bool is_stuck = response.has_server() && !response.server().is_healthy();
  return make_check_response("server", is_stuck ? find_unreadiness_cause(response.server()) : std::nullopt);
}

HttpResponse MonitoringService::serve_readiness() const {
  const management::Response response = query_status();
  return response.has_server() ? make_check_response("server", find_unreadiness_cause(response.server()))
                               : make_check_response("gateway", find_unreadiness_cause(response.gateway()));
}

}  // namespace stackbond
