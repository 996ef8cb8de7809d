#include "lab/time_dilation/time_dilation.h"

#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>

#include "net/file_descriptor.h"
#include "net/files.h"

extern "C" const char preload_library_begin[];  // NOLINT(modernize-avoid-c-arrays)
extern "C" const char preload_library_end[];    // NOLINT(modernize-avoid-c-arrays)

namespace stackbond::lab {

int get_time_dilation() {
  static const auto get_factor = reinterpret_cast<int (*)()>(dlsym(RTLD_DEFAULT, "stackbond_get_time_dilation"));
  return get_factor != nullptr ? get_factor() : 1;
}

void require_time_dilation(int factor) {
  if (get_time_dilation() == factor) return;
  if (getenv(time_dilation_variable) != nullptr) {
    throw std::runtime_error(fmt::format("cannot slow the clocks {} times: {} is set, and the factor is {}", factor,
                                         time_dilation_variable, get_time_dilation()));
  }
  // The descriptor stays open in the next program, whose children load the library through its path.
  const int library = check_system_call(memfd_create("time-dilation", 0), "memfd_create");
  check_system_call(write(library, preload_library_begin, preload_library_end - preload_library_begin),
                    "cannot write the library for --time-dilation");
  setenv("LD_PRELOAD", fmt::format("/proc/{}/fd/{}", getpid(), library).c_str(), 1);
  setenv(time_dilation_variable, fmt::format("{} {}", factor, time(nullptr)).c_str(), 1);

  std::vector<std::string> words = absl::StrSplit(read_whole_file("/proc/self/cmdline"), absl::ByChar('\0'));
  std::vector<char*> arguments;
  arguments.reserve(words.size());
  for (std::string& word : words) arguments.push_back(word.data());
  // The last word is the empty one after the final terminator.
  arguments.back() = nullptr;
  execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), arguments.data());
  throw_system_error("cannot restart the lab with --time-dilation");
}

}  // namespace stackbond::lab
