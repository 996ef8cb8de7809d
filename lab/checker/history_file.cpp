#include "lab/checker/history_file.h"

#include <fmt/format.h>

#include <boost/mp11/algorithm.hpp>
#include <sstream>

#include "lab/checker/checker.h"

namespace stackbond::lab {
namespace {

constexpr std::string_view format_name = "stackbond-history " STACKBOND_VERSION;
// Takes the place of an event's index in EventData.
constexpr uint8_t end_marker = 0xff;
constexpr size_t flush_size = 256 << 10;

template <typename T>
void append_value(const T& value, std::string& buffer) {
  static_assert(std::is_trivially_copyable_v<T>);
  buffer.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename T>
T read_value(std::istream& file) {
  T value{};
  if (!file.read(reinterpret_cast<char*>(&value), sizeof value)) throw std::runtime_error("the file is truncated");
  return value;
}

template <typename T>
void write_optional(const char* key, const std::optional<T>& value, Report& header) {
  if (value) header[key] = *value;
}

template <typename T>
std::optional<T> read_optional(const char* key, const Report& header) {
  return header.contains(key) ? std::optional(header.at(key).get<T>()) : std::nullopt;
}

Report read_json_line(std::istream& file) {
  std::string line;
  std::getline(file, line);
  Report value = Report::parse(line, nullptr, false);
  return value.is_object() ? value : Report::object();
}

}  // namespace

Report encode_plan_header(const std::string& scenario_text, const ScenarioOverrides& overrides) {
  Report header{{"format", format_name}, {"scenario", scenario_text}};
  write_optional("scale", overrides.scale, header);
  write_optional("traffic_scale", overrides.traffic_scale, header);
  write_optional("max_interactive_pps", overrides.max_interactive_pps, header);
  write_optional("seed", overrides.seed, header);
  return header;
}

RunPlan decode_plan_header(const Report& header) {
  if (header.value("format", "") != format_name)
    throw std::runtime_error(fmt::format("expected format {}", format_name));
  const ScenarioOverrides overrides{
      read_optional<double>("scale", header), read_optional<double>("traffic_scale", header),
      read_optional<double>("max_interactive_pps", header), read_optional<uint64_t>("seed", header)};
  return make_run_plan(parse_scenario("scenario", header.at("scenario").get<std::string>(), overrides));
}

void append_event(const Event& event, std::string& buffer) {
  append_value(static_cast<uint8_t>(event.data.index()), buffer);
  append_value(event.time, buffer);
  append_value(event.site_index, buffer);
  std::visit([&](const auto& data) { append_value(data, buffer); }, event.data);
}

void append_end_marker(std::string& buffer) { append_value(end_marker, buffer); }

void replay_events(std::istream& file, size_t site_count, EventSink& sink) {
  constexpr size_t kind_count = std::variant_size_v<EventData>;
  for (auto kind = read_value<uint8_t>(file); kind != end_marker; kind = read_value<uint8_t>(file)) {
    Event event{read_value<Duration>(file), read_value<uint32_t>(file)};
    if (kind >= kind_count || event.site_index >= site_count) {
      throw std::runtime_error(fmt::format("invalid event with kind={} and site_index={}", kind, event.site_index));
    }
    boost::mp11::mp_with_index<kind_count>(
        kind, [&](auto index) { event.data = read_value<std::variant_alternative_t<index, EventData>>(file); });
    sink.record_event(event);
  }
}

HistoryWriter::HistoryWriter(const std::filesystem::path& path, const std::filesystem::path& scenario_path,
                             const ScenarioOverrides& overrides)
    : path_(path), file_(path, std::ios::binary) {
  if (!file_) throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {}", path.string()));
  std::ostringstream scenario_text;
  scenario_text << std::ifstream(scenario_path).rdbuf();
  file_ << encode_plan_header(scenario_text.str(), overrides) << '\n';
}

void HistoryWriter::finish(const Report& report) {
  for (Sink& sink : sinks_) sink.flush();
  const Report trailer{{"invalid_reasons", report.at("invalid_reasons")}, {"failures", report.at("failures")}};
  file_ << static_cast<char>(end_marker) << trailer.dump(-1, ' ', false, Report::error_handler_t::replace) << '\n'
        << std::flush;
  if (!file_) throw std::runtime_error(fmt::format("cannot write all of {}", path_.string()));
}

void HistoryWriter::Sink::record_event(const Event& event) {
  append_event(event, buffer_);
  if (buffer_.size() >= flush_size) flush();
  next_.record_event(event);
}

void HistoryWriter::Sink::flush() {
  const std::lock_guard lock(writer_.file_mutex_);
  writer_.file_ << buffer_;
  buffer_.clear();
}

Report check_history(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), fmt::format("cannot read {}", path.string()));
  try {
    const RunPlan plan = decode_plan_header(read_json_line(file));
    Checker checker(plan);
    replay_events(file, plan.sites.size(), checker.add_sink());
    Report report = make_report(plan, checker.finish(), {});
    const Report trailer = read_json_line(file);
    for (const char* key : {"invalid_reasons", "failures"})
      report[key] = trailer.at(key).get<std::vector<std::string>>();
    return report;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace stackbond::lab
