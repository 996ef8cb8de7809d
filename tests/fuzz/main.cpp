// Usage: fuzzer                                   Lists the targets.
//        fuzzer TARGET CORPUS_DIRECTORY [FLAG...]  Adds the seeds to the directory and runs libFuzzer.
//        fuzzer TARGET FILE                        Repeats one input.

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "tests/fuzz/fuzz_target.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerRunDriver(int* argument_count, char*** arguments, int (*run_input)(const uint8_t*, size_t));

// libFuzzer keeps an input only if it raises a counter. In a build without coverage these are the only ones.
__attribute__((section("__libfuzzer_extra_counters"), used)) static std::array<uint8_t, 256> counters_by_size;

int main(int argument_count, char** arguments) {
  using stackbond::FuzzTarget;
  spdlog::set_level(spdlog::level::off);
  static std::vector<FuzzTarget> targets;
  for (const auto list : {stackbond::list_link_targets, stackbond::list_group_targets, stackbond::list_format_targets,
                          stackbond::list_radius_targets, stackbond::list_site_targets}) {
    std::ranges::move(list(), std::back_inserter(targets));
  }
  static const auto target = std::ranges::find(targets, argument_count > 2 ? arguments[1] : "", &FuzzTarget::name);
  if (target == targets.end()) {
    for (const FuzzTarget& listed : targets) fmt::print("{}\n", listed.name);
    return argument_count == 1 ? 0 : 2;
  }
  if (const std::filesystem::path corpus = arguments[2]; std::filesystem::is_directory(corpus)) {
    size_t index = 0;
    for (const stackbond::Bytes& seed : target->make_seeds()) {
      std::ofstream(corpus / fmt::format("seed-{}", index++), std::ios::binary) << stackbond::to_byte_string(seed);
    }
  }
  arguments[1] = arguments[0];
  ++arguments;
  --argument_count;
  return LLVMFuzzerRunDriver(&argument_count, &arguments, [](const uint8_t* data, size_t size) {
    counters_by_size[size / 16 % counters_by_size.size()] = 1;
    target->run_input({data, size});
    return 0;
  });
}
