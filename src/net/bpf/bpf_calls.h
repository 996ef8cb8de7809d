#pragma once

#include <memory>
#include <string>

namespace stackbond {

struct MemoryUnmapper {
  size_t size = 0;

  void operator()(void* address) const;
};

using MappedMemory = std::unique_ptr<void, MemoryUnmapper>;

// These two throw std::system_error. libbpf returns a negative errno value.
int check_bpf_call(int result, const std::string& action);
MappedMemory map_bpf_memory(int map_descriptor, size_t offset, size_t size, int protection);

// Sends libbpf's warnings to the log.
void enable_libbpf_logging();

}  // namespace stackbond
