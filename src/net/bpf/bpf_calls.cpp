#include "net/bpf/bpf_calls.h"

#include <bpf/libbpf.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <system_error>

#include "net/file_descriptor.h"

namespace stackbond {
namespace {

constexpr std::string_view capability_hint = " (it needs CAP_BPF and CAP_NET_ADMIN)";

// libbpf warns about expected errors too, such as a qdisc that exists. The verifier's log is one of these messages.
[[gnu::format(printf, 2, 0)]] int log_libbpf_message(libbpf_print_level level, const char* format, va_list arguments) {
  char* text = nullptr;
  if (level != LIBBPF_WARN || vasprintf(&text, format, arguments) < 0) return 0;
  const std::unique_ptr<char, decltype(&std::free)> owner(text, &std::free);
  spdlog::warn("{}", text);
  return 0;
}

}  // namespace

void MemoryUnmapper::operator()(void* address) const { munmap(address, size); }

int check_bpf_call(int result, const std::string& action) {
  if (result >= 0) return result;
  throw std::system_error(-result, std::generic_category(),
                          action + std::string(result == -EPERM ? capability_hint : ""));
}

MappedMemory map_bpf_memory(int map_descriptor, size_t offset, size_t size, int protection) {
  void* address = mmap(nullptr, size, protection, MAP_SHARED, map_descriptor, static_cast<off_t>(offset));
  if (address == MAP_FAILED) throw_system_error("cannot map the BPF map");
  return {address, {size}};
}

void enable_libbpf_logging() { libbpf_set_print(log_libbpf_message); }

}  // namespace stackbond
