// The operations on the whole group and its sites.

#include "api/assets.h"
#include "api/routes.h"
#include "ledger/keys.h"
#include "monitoring/metric_list.h"
#include "operations/group_health.h"
#include "operations/provisioning_commands.h"
#include "operations/subscriber_usage.h"

namespace stackbond::ctl {
namespace {

std::string get_required_parameter(const ApiCall& call, const std::string& name) {
  std::optional<std::string> value = call.find_parameter(name);
  if (!value) throw std::invalid_argument("expected the query parameter " + name);
  return *std::move(value);
}

ApiResponse handle_metrics(const ApiCall& call) {
  return {200, format_health_metrics(call.backend.monitor.get_health()), metrics_content_type};
}

ApiResponse handle_description(const ApiCall& /*call*/) { return find_asset("openapi.json").value(); }
ApiResponse handle_status(const ApiCall& call) { return make_json_response(call.backend.monitor.get_health()); }
ApiResponse handle_overview(const ApiCall& call) { return make_json_response(call.backend.monitor.get_overview()); }

ApiResponse handle_search(const ApiCall& call) {
  return make_json_response(call.backend.monitor.find_subscribers(get_required_parameter(call, "text")));
}

template <decltype(list_sites)* List>
ApiResponse handle_site_list(const ApiCall& call) {
  const auto get_text = [&call](const char* name) { return call.find_parameter(name).value_or(""); };
  const SiteFilter filter{get_text("state"),
                          get_text("kind"),
                          get_text("carrier"),
                          call.get_labels(),
                          call.get_number("offset", 0, UINT32_MAX),
                          call.get_limit()};
  return make_json_response(call.backend.monitor.list_rows(List, filter));
}

ApiResponse handle_site(const ApiCall& call) {
  GroupMonitor& monitor = call.backend.monitor;
  return make_json_response(monitor.get_bundle(monitor.get_subscriber(call.argument)));
}

ApiResponse handle_site_events(const ApiCall& call) {
  const BundleId id = call.backend.monitor.get_subscriber(call.argument).id;
  return make_json_response(list_site_events(call.acquire_context()->ledger, id));
}

ApiResponse handle_site_history(const ApiCall& call) {
  GroupMonitor& monitor = call.backend.monitor;
  return make_json_response(monitor.get_history(monitor.get_subscriber(call.argument).id,
                                                get_required_parameter(call, "from"),
                                                call.find_parameter("to").value_or("now")));
}

// Returns each subscriber that has had `name`. The ledger has an index of only the latest one.
BundleRecords read_records_of_name(const ApiCall& call, LedgerClient& client, const std::string& name) {
  const std::optional<Subscriber> latest = find_subscriber(client, name);
  if (!latest) throw ApiError(404, "no subscriber is named " + name);
  std::vector<std::string> keys{make_bundle_key(latest->id)};
  call.backend.monitor.get_mirror().read_records([&](const LedgerMirror::Records& records) {
    for (const auto& [id, record] : records) {
      if (record.name() == name) keys.push_back(make_bundle_key(id));
    }
  });
  BundleRecords records;
  for (const KeyValue& entry : client.read_keys(keys))
    records[BundleId{parse_key_id(entry.key).value_or(0)}] = parse_ledger_record<ledger::BundleRecord>(entry);
  return records;
}

ApiResponse handle_usage(const ApiCall& call) {
  UsagePeriod period;
  if (const auto date = call.find_parameter("from")) period.start_date = parse_date(*date);
  if (const auto date = call.find_parameter("to")) period.end_date = parse_date(*date);
  const std::optional<std::string> name = call.find_parameter("name");
  const auto context = call.acquire_slow_context();
  const auto records = name ? std::optional(read_records_of_name(call, context->ledger, *name)) : std::nullopt;
  return make_report_response(run_subscriber_usage(*context, period, ',', records));
}

ApiResponse handle_audit_events(const ApiCall& call) {
  call.backend.require_ledger();
  return make_json_response(
      call.backend.audit_feed.list_events(call.find_parameter("after").value_or(""), call.get_limit()));
}

ApiResponse handle_pool_list(const ApiCall& call) {
  return make_json_response(run_pool_list(call.acquire_slow_context()->ledger).json);
}

}  // namespace

std::vector<Route> list_group_routes() {
  const std::vector<std::string_view> filter{"state", "kind", "carrier", "label", "offset", "limit"};
  return {{"GET", "/metrics", ApiRole::read, {}, handle_metrics},
          {"GET", "/v1/openapi.json", ApiRole::read, {}, handle_description},
          {"GET", "/v1/status", ApiRole::read, {}, handle_status},
          {"GET", "/v1/overview", ApiRole::read, {}, handle_overview},
          {"GET", "/v1/search", ApiRole::read, {"text"}, handle_search},
          {"GET", "/v1/sites", ApiRole::read, filter, handle_site_list<list_sites>},
          {"GET", "/v1/channels", ApiRole::read, filter, handle_site_list<list_channels>},
          {"GET", "/v1/sites/{id}", ApiRole::read, {}, handle_site},
          {"GET", "/v1/sites/{id}/events", ApiRole::read, {}, handle_site_events},
          {"GET", "/v1/sites/{id}/history", ApiRole::read, {"from", "to"}, handle_site_history},
          {"GET", "/v1/usage", ApiRole::read, {"from", "to", "name"}, handle_usage},
          {"GET", "/v1/events", ApiRole::read, {"after", "limit"}, handle_audit_events},
          {"GET", "/v1/pools", ApiRole::read, {}, handle_pool_list}};
}

}  // namespace stackbond::ctl
