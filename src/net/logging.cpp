#include "net/logging.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/token_bucket.h"
#include "net/log_writer.h"

namespace stackbond {
namespace {

constexpr Duration message_interval = 200ms;
constexpr int message_burst_count = 50;
// Further events share one limit.
constexpr size_t max_event_name_count = 512;

std::atomic<spdlog::level::level_enum> default_log_level = spdlog::level::info;

std::string get_event_key(std::string_view message, spdlog::level::level_enum level) {
  std::string key(message.substr(0, message.find_first_of(":=")));
  std::erase_if(key, absl::ascii_isdigit);
  return key + static_cast<char>('0' + level);
}

std::string format_text_line(const spdlog::details::log_msg& entry, std::string_view message) {
  std::string line =
      fmt::format("{:%F %T}.{:03} {}: ", fmt::localtime(spdlog::log_clock::to_time_t(entry.time)),
                  entry.time.time_since_epoch() / 1ms % 1000, spdlog::level::to_string_view(entry.level));
  // A line break or an escape sequence in a value must not pass for another message.
  for (const char character : message) {
    line += absl::ascii_iscntrl(character) ? fmt::format("\\x{:02x}", character) : std::string(1, character);
  }
  return line;
}

std::string format_json_line(const spdlog::details::log_msg& entry, std::string_view message) {
  nlohmann::ordered_json line{
      {"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(spdlog::log_clock::to_time_t(entry.time)),
                           entry.time.time_since_epoch() / 1ms % 1000)},
      {"level", fmt::to_string(spdlog::level::to_string_view(entry.level))},
      {"program", fmt::to_string(entry.logger_name)},
      {"message", message}};
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(std::string(message), ' '))) {
    const size_t separator = word.find('=');
    if (separator != 0 && separator != std::string::npos) {
      line["fields"][word.substr(0, separator)] = word.substr(separator + 1);
    }
  }
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

class RateLimitedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  RateLimitedSink(int descriptor, LogFormat format) : writer_(descriptor), format_(format) {}

 private:
  struct Limit {
    TokenBucket budget{message_interval, message_burst_count};
    uint64_t suppressed_count = 0;
  };

  void sink_it_(const spdlog::details::log_msg& entry) override {  // NOLINT(readability-identifier-naming)
    std::string message = fmt::to_string(entry.payload);
    const bool is_debug = entry.level <= spdlog::level::debug;
    Limit& limit = is_debug ? debug_limit_ : get_limit(get_event_key(message, entry.level));
    if (!is_debug && !limit.budget.try_acquire_token(read_monotonic_clock())) {
      ++limit.suppressed_count;
      return;
    }
    if (limit.suppressed_count > 0) message += fmt::format(" suppressed={}", limit.suppressed_count);
    const std::string line = (format_ == LogFormat::json ? format_json_line : format_text_line)(entry, message) + '\n';
    limit.suppressed_count =
        writer_.try_write_line(line, entry.level >= spdlog::level::err) ? 0 : limit.suppressed_count + 1;
  }

  void flush_() override { writer_.flush_backlog(); }  // NOLINT(readability-identifier-naming)

  Limit& get_limit(const std::string& key) {
    return limits_[limits_.size() < max_event_name_count || limits_.contains(key) ? key : std::string()];
  }

  LogWriter writer_;
  LogFormat format_;
  std::map<std::string, Limit> limits_;
  Limit debug_limit_;
};

}  // namespace

spdlog::sink_ptr create_log_sink(int descriptor, LogFormat format) {
  return std::make_shared<RateLimitedSink>(descriptor, format);
}

void start_logging(const std::string& program_name, LogFormat format, const std::string& default_level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(program_name, create_log_sink(STDERR_FILENO, format)));
  default_log_level = spdlog::level::from_str(default_level);
  set_log_level(std::nullopt);
}

std::optional<std::string> read_log_level(const ConfigValue& root) {
  const std::optional<ConfigValue> value = root.find("log_level");
  if (!value) return std::nullopt;
  const std::vector<std::string_view> names{"debug", "info", "warning", "error"};
  return std::string(names[value->to_choice(names)]);
}

void set_log_level(const std::optional<std::string>& level) {
  spdlog::set_level(level ? spdlog::level::from_str(*level) : default_log_level.load());
}

}  // namespace stackbond
