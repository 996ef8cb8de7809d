#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "base/bounded_file.h"
#include "base/config_file.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

std::string repeat_text(const std::string& text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(ConfigLimits, RefusesDeeplyDottedKeysInEveryNotation) {
  for (const char* part : {"a.", "a\t. ", R"("a,=".)", R"("\".#".)", R"('\'.)", R"("".)"}) {
    const std::string key = repeat_text(part, 200'000) + "a";
    for (const std::string& line : {key + " = 1", "[" + key + "]", "[[" + key + "]]", "a = {" + key + " = 1}"}) {
      EXPECT_THAT([&] { ConfigFile("a.toml", "# \"\n" + line); },
                  testing::ThrowsMessage<ConfigError>("a.toml:2: a key or a name has more than 32 dotted parts"))
          << part;
    }
  }
}

TEST(ConfigLimits, ParsesTheDeepestAllowedFileAndManyDotsInValues) {
  const std::string key = repeat_text("a.", 31) + "a";
  const ConfigFile file("a.toml", repeat_text(key + " = {", 250) + repeat_text("}", 250));
  EXPECT_THROW(file.reject_unknown_keys(), ConfigError);
  const ConfigFile values("a.toml",
                          "# " + std::string(100, '.') + "\na = [" + repeat_text(R"("10.0.0.1", 0.5, )", 500) + "]");
  EXPECT_EQ(values.get_root().get("a").to_array().size(), 1000);
}

TEST(ConfigLimits, RefusesLargeFilesAndDevicesAndDoesNotWaitForAPipe) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory / "a.toml";
  std::ofstream(path) << '#' << std::string(max_config_file_size - 1, ' ');
  EXPECT_NO_THROW(ConfigFile{path});
  std::filesystem::resize_file(path, size_t{1500} << 20);
  EXPECT_THAT([&] { ConfigFile{path}; },
              testing::ThrowsMessage<ConfigError>(testing::HasSubstr("more than 1048576 bytes")));
  EXPECT_THAT([] { ConfigFile{"/dev/zero"}; },
              testing::ThrowsMessage<ConfigError>(testing::HasSubstr("it is a device")));
  const std::filesystem::path pipe_path = directory / "pipe";
  ASSERT_EQ(mkfifo(pipe_path.c_str(), 0600), 0);
  EXPECT_EQ(read_bounded_file(pipe_path, 1), "");
}

}  // namespace
}  // namespace stackbond
