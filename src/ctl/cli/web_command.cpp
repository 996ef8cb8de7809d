#include "ctl/cli/web_command.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>
#include <fmt/core.h>
#include <poll.h>

#include <mutex>
#include <semaphore>

#include "base/standard_error.h"
#include "ctl/cli/ledger_mirror.h"
#include "ctl/cli/subscriber_search.h"
#include "ctl/cli/web_assets.h"
#include "ledger/keys.h"
#include "monitoring/metric_list.h"
#include "net/group_key_watcher.h"
#include "operations/bundle_inspection.h"
#include "operations/channel_history.h"
#include "operations/group_activity.h"
#include "operations/group_health.h"

namespace stackbond::ctl {
namespace {

// However many pages are open, the group is sampled at most this often.
constexpr Duration min_sample_interval = 1500ms;
// A rate over a longer time is not the current one.
constexpr Duration max_rate_interval = 30s;
constexpr size_t max_listed_bundle_count = 12;
constexpr size_t max_search_result_count = 50;
constexpr int max_history_point_count = 240;
// A Prometheus that does not answer must leave threads for the other requests.
constexpr int max_history_query_count = 4;
constexpr int ledger_poll_interval_ms = 100;

std::string get_parameter(const QueryParameters& parameters, const std::string& name) {
  const auto entry = parameters.find(name);
  if (entry == parameters.end()) throw std::invalid_argument("expected the query parameter " + name);
  return entry->second;
}

HttpResponse make_json_response(const Json& json) {
  return {.content_type = "application/json", .body = json.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

// The data of the page. Every function but follow_ledger() is thread-safe.
class WebBackend {
 public:
  explicit WebBackend(Context& context) : context_(context), mirror_(context) {}

  void follow_ledger() { mirror_.follow_ledger(); }

  Json get_health() { return assess_group(get_observation()); }

  Json get_overview() {
    const std::lock_guard lock(overview_mutex_);
    if (read_monotonic_clock() - overview_time_ < min_sample_interval) return overview_;
    const GroupLayout layout = mirror_.get_layout();
    if (!layout.is_known) throw std::runtime_error("the ledger has not answered yet");
    const GroupView& group = layout.group;
    GroupSample sample = take_group_sample(context_, group);
    if (sample.time - sample_.time > max_rate_interval) sample_ = {.time = distant_past};
    overview_ = describe_activity(group, sample_, sample, max_listed_bundle_count, "down_mbps");
    sample_ = std::move(sample);
    mirror_.read_records([&](const LedgerMirror::Records& records) {
      for (Json& row : overview_["bundles"]) {
        const auto entry = records.find(row["id"].get<BundleId>());
        if (entry != records.end()) row.update(group.describe_bundle({entry->first, entry->second}));
      }
    });
    overview_time_ = read_monotonic_clock();
    return overview_;
  }

  Json find_subscribers(const std::string& text) {
    GroupView group = mirror_.get_layout().group;
    GroupView observed = get_observation().layout.group;
    group.unreachable_ids = std::move(observed.unreachable_ids);
    group.silent_bundle_ids = std::move(observed.silent_bundle_ids);
    return mirror_.read_records([&](const LedgerMirror::Records& records) {
      const SearchResult result = search_subscribers(records, text, max_search_result_count);
      Json json{{"match_count", result.match_count}, {"bundles", Json::array()}};
      for (const BundleId id : result.bundle_ids)
        json["bundles"].push_back(group.describe_bundle({id, records.at(id)}));
      return json;
    });
  }

  Json get_bundle(const std::string& id_text) {
    const auto read_group = [this] { return mirror_.get_layout().group; };
    return inspect_bundle(context_, read_group, get_subscriber(id_text), context_.query_timeout).json;
  }

  Json get_history(const QueryParameters& parameters) {
    if (!history_slots_.try_acquire()) throw std::runtime_error("Prometheus has not answered the earlier queries yet");
    const absl::Cleanup release = [this] { history_slots_.release(); };
    const TimeGrid grid = make_time_grid(get_parameter(parameters, "from"), get_parameter(parameters, "to"),
                                         max_history_point_count, absl::Now());
    return read_channel_history(context_.prometheus, get_subscriber(get_parameter(parameters, "id")).id, grid);
  }

 private:
  GroupObservation get_observation() {
    const std::lock_guard lock(observation_mutex_);
    if (read_monotonic_clock() - observation_time_ < min_sample_interval) return observation_;
    const auto count_records = [this](const GroupView& group) {
      return mirror_.read_records([&](const LedgerMirror::Records& records) {
        Census census;
        for (const auto& [id, record] : records) census.add_record(record, group);
        return census;
      });
    };
    observation_ = observe_group(context_, mirror_.get_layout(), count_records);
    if (observation_.layout.is_known) observation_.ledger_age = mirror_.get_age();
    observation_time_ = read_monotonic_clock();
    return observation_;
  }

  [[nodiscard]] Subscriber get_subscriber(const std::string& id_text) const {
    return mirror_.read_records([&](const LedgerMirror::Records& records) {
      const auto entry = records.find(BundleId{parse_key_id(id_text).value_or(0)});
      if (entry == records.end()) throw std::invalid_argument("no subscriber has this id");
      return Subscriber{entry->first, entry->second};
    });
  }

  const Context& context_;
  GroupKeyWatcher key_watcher_{context_.group_key_path, context_.group_key};
  LedgerMirror mirror_;
  std::counting_semaphore<> history_slots_{max_history_query_count};
  std::mutex observation_mutex_;
  GroupObservation observation_;
  TimePoint observation_time_ = distant_past;
  std::mutex overview_mutex_;
  GroupSample sample_{.time = distant_past};
  Json overview_;
  TimePoint overview_time_ = distant_past;
};

HttpRoutes make_routes(std::optional<WebBackend>& backend) {
  const auto serve_asset = [](const char* type, std::string_view text) {
    return [=](const QueryParameters&) {
      return HttpResponse{200, fmt::format("{}; charset=utf-8", type), std::string(text)};
    };
  };
  return {{"/", serve_asset("text/html", web_index_html)},
          {"/page.css", serve_asset("text/css", web_page_css)},
          {"/page.js", serve_asset("text/javascript", web_page_js)},
          {"/dom.js", serve_asset("text/javascript", web_dom_js)},
          {"/feed.js", serve_asset("text/javascript", web_feed_js)},
          {"/plot.js", serve_asset("text/javascript", web_plot_js)},
          {"/icon.svg", serve_asset("image/svg+xml", web_icon_svg)},
          {"/metrics",
           [&](const QueryParameters&) {
             return HttpResponse{200, metrics_content_type, format_health_metrics(backend->get_health())};
           }},
          {"/api/health", [&](const QueryParameters&) { return make_json_response(backend->get_health()); }},
          {"/api/overview", [&](const QueryParameters&) { return make_json_response(backend->get_overview()); }},
          {"/api/history",
           [&](const QueryParameters& parameters) { return make_json_response(backend->get_history(parameters)); }},
          {"/api/search",
           [&](const QueryParameters& parameters) {
             return make_json_response(backend->find_subscribers(get_parameter(parameters, "text")));
           }},
          {"/api/bundle", [&](const QueryParameters& parameters) {
             return make_json_response(backend->get_bundle(get_parameter(parameters, "id")));
           }}};
}

}  // namespace

Report run_web(const std::function<Context&()>& connect_to_group, const HttpOptions& options,
               int termination_descriptor) {
  std::optional<WebBackend> backend;
  HttpServer server(options, make_routes(backend));
  backend.emplace(connect_to_group());
  server.start();
  print_to_standard_error("serving http://{}/\n", server.get_address().to_string());
  pollfd request{.fd = termination_descriptor, .events = POLLIN};
  while (poll(&request, 1, ledger_poll_interval_ms) <= 0) backend->follow_ledger();
  return {Json::object()};
}

}  // namespace stackbond::ctl
