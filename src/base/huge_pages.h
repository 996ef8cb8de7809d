#pragma once

#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace stackbond {

// Makes malloc() use transparent huge pages, which saves TLB misses in a process that touches thousands of bundles in
// random order. glibc reads this setting only at startup, so the function executes the program again. It does nothing
// if GLIBC_TUNABLES is set, and child processes do not inherit the setting. Call it before starting a thread.
inline void restart_with_huge_pages(char** arguments) {
  constexpr const char* tunables_variable = "GLIBC_TUNABLES";
  constexpr const char* marker_variable = "STACKBOND_HAS_RESTARTED";
  if (std::getenv(marker_variable) == nullptr) {
    std::error_code error;
    const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
    if (error || std::getenv(tunables_variable) != nullptr) return;
    // The heaps of threads get huge pages only for their initial size, which top_pad sets.
    setenv(tunables_variable, "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864", 1);
    setenv(marker_variable, "1", 1);
    execv(program.c_str(), arguments);
  }
  unsetenv(tunables_variable);
  unsetenv(marker_variable);
}

}  // namespace stackbond
