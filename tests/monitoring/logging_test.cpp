#include "net/logging.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/time.h"
#include "net/file_descriptor.h"
#include "net/files.h"
#include "net/log_writer.h"

namespace stackbond {
namespace {

using testing::EndsWith;

std::vector<std::string> collect_lines(LogFormat format, const std::function<void(spdlog::logger&)>& write_messages) {
  const FileDescriptor output(memfd_create("log", MFD_CLOEXEC));
  spdlog::logger logger("program", create_log_sink(output.get(), format));
  write_messages(logger);
  logger.flush();
  return absl::StrSplit(read_whole_file(fmt::format("/proc/self/fd/{}", output.get())), '\n', absl::SkipEmpty());
}

TEST(Logging, LimitsEachEventAndCountsWhatItSuppressed) {
  constexpr size_t message_count = 5000;
  const auto lines = collect_lines(LogFormat::json, [](spdlog::logger& logger) {
    for (size_t index = 1; index < message_count; ++index) logger.warn("channel {} moved: bundle_id={}", index, index);
    logger.warn("another event");
    std::this_thread::sleep_for(250ms);
    logger.warn("channel 0 moved: bundle_id=0");
  });
  size_t suppressed_count = 0;
  for (const std::string& line : lines) {
    suppressed_count += std::stoul(nlohmann::json::parse(line).value("/fields/suppressed"_json_pointer, "0"));
  }
  EXPECT_THAT(lines, testing::Contains(testing::HasSubstr("another event")));
  EXPECT_LT(lines.size(), message_count / 10);
  EXPECT_EQ(lines.size() - 1 + suppressed_count, message_count);
}

TEST(Logging, KeepsAMessageOnOneLine) {
  const auto write_message = [](spdlog::logger& logger) { logger.error("bad record: name={} id=7", "a\nb\x1b\xff"); };
  EXPECT_THAT(collect_lines(LogFormat::text, write_message),
              testing::ElementsAre(EndsWith(" error: bad record: name=a\\x0ab\\x1b\xff id=7")));
  const auto line = nlohmann::json::parse(collect_lines(LogFormat::json, write_message).at(0));
  EXPECT_EQ(line["level"], "error");
  EXPECT_EQ(line["program"], "program");
  EXPECT_EQ(line["fields"]["id"], "7");
}

TEST(Logging, CountsWhatItSuppressedWhileTheReaderDoesNotRead) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor reader(descriptors[0]);
  FileDescriptor writer(descriptors[1]);
  spdlog::logger logger("program", create_log_sink(writer.get(), LogFormat::json));
  logger.set_level(spdlog::level::debug);
  constexpr size_t message_count = 4 * LogWriter::max_backlog_size / 1000;
  for (size_t index = 1; index < message_count; ++index) logger.debug(std::string(1000, 'a'));
  std::string text;
  std::thread reading([&] { text = read_whole_file(fmt::format("/proc/self/fd/{}", reader.get())); });
  logger.flush();
  logger.debug("last");
  logger.flush();
  writer = {};
  reading.join();
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  // If the writer's thread starts late, the backlog fills twice, and two lines have a count.
  size_t suppressed_count = 0;
  for (const std::string& line : lines)
    suppressed_count += std::stoul(nlohmann::json::parse(line).value("/fields/suppressed"_json_pointer, "0"));
  EXPECT_GT(suppressed_count, 0);
  EXPECT_EQ(lines.size() + suppressed_count, message_count);
}

}  // namespace
}  // namespace stackbond
