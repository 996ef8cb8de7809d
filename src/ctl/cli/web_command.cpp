#include "ctl/cli/web_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>
#include <poll.h>

#include <mutex>

#include "ctl/cli/bundle_inspection.h"
#include "ctl/cli/group_activity.h"
#include "ctl/cli/process_list.h"
#include "ctl/cli/web_assets.h"
#include "ledger/bundle_state.h"
#include "ledger/keys.h"

namespace stackbond::ctl {
namespace {

// However many pages are open, the group is sampled at most this often.
constexpr Duration min_overview_interval = 1500ms;
constexpr Duration max_overview_interval = 30s;
constexpr size_t max_listed_bundle_count = 12;
constexpr size_t max_search_result_count = 50;
constexpr int ledger_poll_interval_ms = 100;

std::string get_parameter(const QueryParameters& parameters, const std::string& name) {
  const auto entry = parameters.find(name);
  if (entry == parameters.end()) throw std::invalid_argument("expected the query parameter " + name);
  return entry->second;
}

HttpResponse make_json_response(const Json& json) {
  return {.content_type = "application/json", .body = json.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

// The data of the page. Every function is thread-safe.
class WebBackend {
 public:
  explicit WebBackend(Context& context) : context_(context), group_(context.ledger) {
    context.store.start_watch(std::string(bundle_prefix), [this](const WatchUpdate& update) { apply_update(update); });
    context.store.start_watch(std::string(group_prefix), [this](const WatchUpdate&) { has_group_changed_ = true; });
  }

  void follow_ledger() {
    const std::lock_guard lock(ledger_mutex_);
    context_.store.run_callbacks();
  }

  Json get_overview() {
    const std::lock_guard lock(overview_mutex_);
    const Duration age = read_monotonic_clock() - sample_.time;
    if (age < min_overview_interval) return overview_;
    const GroupView group = get_group();
    GroupSample sample = take_group_sample(context_, group);
    // Without a recent sample there are no rates yet.
    if (age > max_overview_interval) sample_ = {.time = distant_past};
    overview_ = describe_activity(group, sample_, sample, max_listed_bundle_count, "down_mbps");
    overview_["has_rates"] = age <= max_overview_interval;
    overview_["warnings"] = sample.warnings;
    sample_ = std::move(sample);
    add_ledger_values(group, overview_);
    return overview_;
  }

  Json search_subscribers(const std::string& query) {
    const GroupView group = get_group();
    const std::string text = absl::AsciiStrToLower(query);
    const std::lock_guard lock(ledger_mutex_);
    std::vector<std::pair<std::string_view, BundleId>> matches;
    for (const auto& [bundle_id, record] : records_) {
      if (record.is_removed()) continue;
      if (absl::StrContains(absl::AsciiStrToLower(record.name()), text) || matches_address(record, text)) {
        matches.emplace_back(record.name(), bundle_id);
      }
    }
    Json json{{"match_count", matches.size()}, {"bundles", Json::array()}};
    const auto end = matches.begin() + static_cast<ptrdiff_t>(std::min(matches.size(), max_search_result_count));
    // Shorter names first, so that an exact match leads and numbers are in order.
    std::ranges::partial_sort(matches, end, {},
                              [](const auto& match) { return std::pair(match.first.size(), match.first); });
    for (auto match = matches.begin(); match != end; ++match) {
      json["bundles"].push_back(group.describe_bundle({match->second, records_.at(match->second)}));
    }
    return json;
  }

  Json get_bundle(const std::string& id_text) {
    const GroupView group = get_group();
    const Report report = inspect_bundle(context_, group, get_subscriber(id_text));
    Json json = report.json;
    json["warnings"] = report.warnings;
    return json;
  }

 private:
  static bool matches_address(const ledger::BundleRecord& record, const std::string& text) {
    return absl::StrContains(text, '.') && IpAddress::from_ipv4(record.ipv4_address()).to_string().starts_with(text);
  }

  void apply_update(const WatchUpdate& update) {
    if (update.is_snapshot) records_.clear();
    for (const KeyValue& entry : update.entries) {
      const BundleId bundle_id{parse_key_id(entry.key).value_or(0)};
      if (entry.revision == 0 || !records_[bundle_id].ParseFromString(entry.value)) records_.erase(bundle_id);
    }
  }

  // While the ledger is unreachable, the page continues with the last known members.
  GroupView get_group() {
    const std::lock_guard lock(ledger_mutex_);
    if (context_.store.has_quorum() && std::exchange(has_group_changed_, false)) {
      try {
        group_ = GroupView(context_.ledger);
      } catch (const std::runtime_error&) {
        has_group_changed_ = true;
      }
    }
    return group_;
  }

  Subscriber get_subscriber(const std::string& id_text) {
    const std::lock_guard lock(ledger_mutex_);
    const auto entry = records_.find(BundleId{parse_key_id(id_text).value_or(0)});
    if (entry == records_.end()) throw std::invalid_argument("no subscriber has this id");
    return {entry->first, entry->second};
  }

  void add_ledger_values(const GroupView& group, Json& overview) {
    const std::lock_guard lock(ledger_mutex_);
    Counters<BundleState> counts;
    for (const auto& [bundle_id, record] : records_)
      ++counts[classify_bundle(record, group.find_owner(record) != nullptr)];
    std::map<std::string, uint64_t> counts_by_name;
    counts.add_to_map(counts_by_name);
    overview["bundle_counts"] = counts_by_name;
    overview["capacity"] =
        compute_capacity(overview["servers"], counts[BundleState::active] + counts[BundleState::orphaned]);
    if (!context_.store.has_quorum()) overview["warnings"].push_back("the ledger is unreachable or has no quorum");
    for (Json& row : overview["bundles"]) {
      const auto entry = records_.find(row["id"].get<BundleId>());
      if (entry != records_.end()) row.update(group.describe_bundle({entry->first, entry->second}));
    }
  }

  Context& context_;
  // Guards the store, whose callbacks change the next three members.
  std::mutex ledger_mutex_;
  std::map<BundleId, ledger::BundleRecord> records_;
  GroupView group_;
  bool has_group_changed_ = false;
  // Taken before ledger_mutex_.
  std::mutex overview_mutex_;
  GroupSample sample_{.time = distant_past};
  Json overview_;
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
          {"/plot.js", serve_asset("text/javascript", web_plot_js)},
          {"/icon.svg", serve_asset("image/svg+xml", web_icon_svg)},
          {"/api/overview", [&](const QueryParameters&) { return make_json_response(backend->get_overview()); }},
          {"/api/search",
           [&](const QueryParameters& parameters) {
             return make_json_response(backend->search_subscribers(get_parameter(parameters, "text")));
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
  fmt::print(stderr, "serving http://{}/\n", server.get_address().to_string());
  pollfd request{.fd = termination_descriptor, .events = POLLIN};
  while (poll(&request, 1, ledger_poll_interval_ms) <= 0) backend->follow_ledger();
  return {Json::object()};
}

}  // namespace stackbond::ctl
