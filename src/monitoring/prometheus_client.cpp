#include "monitoring/prometheus_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <regex>

namespace stackbond {
namespace {

constexpr std::chrono::seconds request_timeout{10};

TimeSeries parse_series(const nlohmann::json& samples, const TimeGrid& grid) {
  TimeSeries series(grid.count);
  for (const nlohmann::json& sample : samples) {
    const int64_t index = (absl::FromUnixSeconds(sample.at(0).get<int64_t>()) - grid.get_time(0)) / grid.step;
    const double value = std::stod(sample.at(1).get<std::string>());
    if (std::isfinite(value)) series.at(index) = value;
  }
  return series;
}

}  // namespace

PrometheusClient::PrometheusClient(const std::string& url) {
  static const std::regex pattern(R"((https?://(?:[\w.-]+|\[[0-9a-fA-F:]+\])(?::\d{1,5})?)((?:/[\w.~-]+)*)/?)");
  constexpr size_t max_url_size = 1000;
  std::smatch match;
  if (url.size() > max_url_size || !std::regex_match(url, match, pattern)) {
    throw std::invalid_argument("expected a URL such as http://127.0.0.1:9090");
  }
  origin_ = match[1];
  path_ = match[2];
}

std::map<std::string, TimeSeries> PrometheusClient::query_range(const std::string& expression, const TimeGrid& grid,
                                                                const std::string& label_name) const {
  httplib::Client client(origin_);
  client.set_connection_timeout(request_timeout);
  client.set_read_timeout(request_timeout);
  const httplib::Params parameters{{"query", expression},
                                   {"start", std::to_string(absl::ToUnixSeconds(grid.get_time(0)))},
                                   {"end", std::to_string(absl::ToUnixSeconds(grid.end))},
                                   {"step", std::to_string(absl::ToInt64Seconds(grid.step))}};
  const httplib::Result result = client.Post(path_ + "/api/v1/query_range", parameters);
  const auto make_error = [this](const std::string& cause) {
    return std::runtime_error(
        fmt::format("cannot read the history from Prometheus at {}{}: {}", origin_, path_, cause));
  };
  if (!result) throw make_error(fmt::format("no answer ({})", httplib::to_string(result.error())));
  if (result->status != 200) throw make_error(fmt::format("HTTP status {}", result->status));
  try {
    std::map<std::string, TimeSeries> series_by_label;
    const nlohmann::json document = nlohmann::json::parse(result->body);
    for (const nlohmann::json& entry : document.at("data").at("result")) {
      series_by_label[entry.at("metric").at(label_name)] = parse_series(entry.at("values"), grid);
    }
    return series_by_label;
  } catch (const std::exception&) {
    throw make_error("the answer is no result of a range query");
  }
}

}  // namespace stackbond
