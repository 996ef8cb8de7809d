#include "lab/timeline/html_report.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <cmath>
#include <fstream>

namespace stackbond::lab {
namespace {

constexpr const char* style_sheet = R"(
body { max-width: 1100px; margin: 24px auto; padding: 0 20px; background: #f3f5f9; color: #182234; font: 14px/1.45 system-ui, sans-serif; }
section { margin: 14px 0; padding: 14px 18px; overflow-x: auto; background: #fff; border: 1px solid #e2e7ef; border-radius: 10px; }
h1 { font-size: 22px; overflow-wrap: anywhere; } h2 { margin: 0 0 6px; font-size: 15px; } pre { margin: 0; font-size: 12px; }
h1 span { margin-left: 10px; padding: 3px 12px; border-radius: 14px; font-size: 14px; vertical-align: middle; color: #fff; background: #dc2626; }
h1 .passed { background: #15803d; } h2 span { margin-left: 16px; font-size: 12px; font-weight: 400; } ol { margin: 0; }
text { fill: #5f6c82; font-size: 11px; } line { stroke: #e2e7ef; } polyline { fill: none; stroke-width: 1.8; stroke-linejoin: round; }
.fault rect { fill: #dc2626; opacity: .06; } .fault line { stroke: #dc2626; stroke-dasharray: 4 3; } .fault text { fill: #dc2626; font-weight: 700; }
)";

constexpr double plot_width = 1060;
constexpr double plot_height = 190;
constexpr double left_margin = 60;
constexpr double right_margin = 20;
constexpr double vertical_margin = 20;

struct Line {
  const char* key;
  const char* label;
  const char* color;
};

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

// Returns 1, 2 or 5 times a power of 10 that divides `range` into at most `max_count` steps.
double choose_step(double range, int max_count) {
  const double magnitude = std::pow(10, std::floor(std::log10(range / max_count)));
  for (const double factor : {1, 2, 5}) {
    if (factor * magnitude * max_count >= range) return factor * magnitude;
  }
  return 10 * magnitude;
}

class Plot {
 public:
  Plot(const Report& timeline, std::vector<Line> lines)
      : timeline_(timeline), lines_(std::move(lines)), interval_s_(timeline.at("interval_s")) {
    for (const Line& line : lines_) {
      const Report& values = timeline.at("series").at(line.key);
      duration_s_ = std::max(duration_s_, interval_s_ * static_cast<double>(values.size()));
      for (const double value : values) max_value_ = std::max(max_value_, value);
    }
    value_step_ = choose_step(max_value_, 4);
    max_value_ = std::ceil(max_value_ / value_step_ - 1e-6) * value_step_;
  }

  [[nodiscard]] std::string format_section(std::string_view title) const {
    std::string legend;
    std::string shapes = format_axes() + format_faults();
    for (const Line& line : lines_) {
      legend += fmt::format(R"(<span style="color: {}">&#x25cf; {}</span>)", line.color, line.label);
      shapes += format_line(line);
    }
    return fmt::format("<section><h2>{}{}</h2>\n<svg viewBox=\"0 0 {} {}\" role=\"img\">\n{}</svg></section>\n", title,
                       legend, plot_width, plot_height, shapes);
  }

 private:
  [[nodiscard]] double scale_time(double seconds) const {
    return left_margin + std::min(seconds / duration_s_, 1.0) * (plot_width - left_margin - right_margin);
  }

  [[nodiscard]] double scale_value(double value) const {
    return plot_height - vertical_margin - value / max_value_ * (plot_height - 2 * vertical_margin);
  }

  [[nodiscard]] std::string format_axes() const {
    std::string text;
    for (int index = 0; index <= std::lround(max_value_ / value_step_); ++index) {
      text += fmt::format(
          R"(<line x1="{0}" x2="{1}" y1="{2:.1f}" y2="{2:.1f}"/><text x="{0}" y="{2:.1f}" dx="-8" dy="4" text-anchor="end">{3:g}</text>)",
          scale_time(0), scale_time(duration_s_), scale_value(index * value_step_), index * value_step_);
    }
    const double time_step = choose_step(duration_s_, 12);
    for (int index = 0; index * time_step <= duration_s_; ++index) {
      text += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)",
                          scale_time(index * time_step), plot_height - 4, index * time_step);
    }
    return text + '\n';
  }

  [[nodiscard]] std::string format_faults() const {
    std::string text;
    int number = 0;
    for (const Report& fault : timeline_.at("faults")) {
      const double start_s = fault.at("at_s");
      const double end_s =
          fault.at("duration_s").is_null() ? duration_s_ : start_s + fault.at("duration_s").get<double>();
      text += fmt::format(
          R"(<g class="fault"><rect x="{0:.1f}" y="{1}" width="{2:.1f}" height="{3}"/>)"
          R"(<line x1="{0:.1f}" x2="{0:.1f}" y1="{1}" y2="{4}"/><text x="{0:.1f}" y="{1}" dy="-6" text-anchor="middle">{5}</text></g>)"
          "\n",
          scale_time(start_s), vertical_margin, scale_time(end_s) - scale_time(start_s),
          plot_height - 2 * vertical_margin, scale_value(0), ++number);
    }
    return text;
  }

  [[nodiscard]] std::string format_line(const Line& line) const {
    std::string points;
    double time_s = interval_s_ / 2;
    for (const double value : timeline_.at("series").at(line.key)) {
      points += fmt::format("{:.1f},{:.1f} ", scale_time(time_s), scale_value(value));
      time_s += interval_s_;
    }
    return fmt::format("<polyline stroke=\"{}\" points=\"{}\"/>\n", line.color, points);
  }

  const Report& timeline_;
  std::vector<Line> lines_;
  double interval_s_;
  double duration_s_ = 1;
  double max_value_ = 1;
  double value_step_ = 1;
};

std::string format_fault_list(const Report& faults) {
  if (faults.empty()) return {};
  std::string items;
  for (const Report& fault : faults) {
    const std::vector<std::string> servers = fault.at("servers");
    const Report& duration = fault.at("duration_s");
    items += fmt::format("<li><b>{}</b> {} at {:g} s{}</li>\n", fault.at("kind").get<std::string>(),
                         fmt::join(servers, ", "), fault.at("at_s").get<double>(),
                         duration.is_null() ? "" : fmt::format(" for {:g} s", duration.get<double>()));
  }
  return fmt::format("<section><h2>Faults</h2><ol>\n{}</ol></section>\n", items);
}

std::string format_plots(const Report& timeline) {
  constexpr const char* blue = "#2563eb";
  constexpr const char* orange = "#ea7a0c";
  constexpr const char* gray = "#9aa6b8";
  constexpr const char* red = "#dc2626";
  const auto format_plot = [&](const char* title, std::vector<Line> lines) {
    return Plot(timeline, std::move(lines)).format_section(title);
  };
  return format_plot("Downstream, Mbit/s",
                     {{"offered_down_mbps", "offered", gray}, {"delivered_down_mbps", "delivered", blue}}) +
         format_plot("Upstream, Mbit/s",
                     {{"offered_up_mbps", "offered", gray}, {"delivered_up_mbps", "delivered", orange}}) +
         format_plot("Channel joins and owner changes per second", {{"refused_joins_per_s", "refused", red},
                                                                    {"accepted_joins_per_s", "accepted", blue},
                                                                    {"owner_changes_per_s", "owner changes", orange}}) +
         format_plot("Stalled sites",
                     {{"stalled_sites_up", "upstream", orange}, {"stalled_sites_down", "downstream", blue}}) +
         format_plot("Connected sites", {{"connected_sites", "with a session", blue}});
}

}  // namespace

std::string format_html_report(const std::string& title, const Report& report) {
  const Report& timeline = report.at("timeline");
  return fmt::format(
      "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\"><title>{0}</title><style>{1}</style></head>\n"
      "<body><h1>{0}<span "
      "class=\"{2}\">{2}</span></h1>\n{3}{4}<section><h2>Summary</h2><pre>{5}</pre></section></body></html>\n",
      escape_html(title), style_sheet, std::array{"passed", "failed", "invalid"}.at(get_exit_status(report)),
      format_fault_list(timeline.at("faults")), format_plots(timeline), escape_html(format_summary(report)));
}

void write_html_report(const std::filesystem::path& path, const std::string& title, const Report& report) {
  std::ofstream stream(path);
  stream << format_html_report(title, report);
  if (!stream.flush()) throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

}  // namespace stackbond::lab
