#include "gateway/daemon/count_files.h"

#include <bpf/bpf.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <fstream>

#include "gateway/daemon/core_maps.h"
#include "net/bpf/bpf_calls.h"
#include "net/service_notifier.h"

namespace stackbond {
namespace {

constexpr const char* slot_descriptor_name = "core-slots";
constexpr const char* link_descriptor_name = "core-link";

ArrivalCounts read_previous_arrivals() {
  const FileDescriptor descriptor = take_stored_descriptor(slot_descriptor_name);
  bpf_map_info map{};
  uint32_t info_size = sizeof map;
  if (!descriptor.is_open() || bpf_obj_get_info_by_fd(descriptor.get(), &map, &info_size) != 0 ||
      map.value_size != sizeof(core_slot)) {
    return {};
  }
  const MappedMemory memory = map_bpf_memory(descriptor.get(), 0, map.max_entries * sizeof(core_slot), PROT_READ);
  ArrivalCounts counts;
  for (const core_slot& slot : std::span(static_cast<const core_slot*>(memory.get()), map.max_entries)) {
    if (slot.bundle_id != 0) counts[BundleId{slot.bundle_id}] += slot.arrived_count + slot.redirected_count;
  }
  return counts;
}

}  // namespace

FileDescriptor take_stored_receive_descriptor() { return take_stored_descriptor(link_descriptor_name); }

ArrivalCounts replace_stored_descriptors(const CorePortSet& ports) {
  ArrivalCounts counts = read_previous_arrivals();
  store_descriptor(slot_descriptor_name, ports.get_slot_descriptor());
  if (const std::optional<int> descriptor = ports.find_receive_descriptor())
    store_descriptor(link_descriptor_name, *descriptor);
  return counts;
}

uint64_t CountFiles::get_previous_arrival_count(BundleId bundle_id) const {
  const auto entry = previous_arrivals_.find(bundle_id);
  return entry != previous_arrivals_.end() ? entry->second : 0;
}

Bytes CountFiles::read_bytes(const std::string& name) {
  std::ifstream file(directory_ / name, std::ios::binary);
  return {std::istreambuf_iterator(file), {}};
}

void CountFiles::append_bytes(const std::string& name, ByteView bytes) {
  std::ofstream file(directory_ / name, std::ios::binary | std::ios::app);
  if (!(file << to_byte_string(bytes) << std::flush) && !has_logged_error_.exchange(true))
    spdlog::error("cannot save counts for the next process: path={}", (directory_ / name).string());
}

void CountFiles::remove_bytes(const std::string& name) {
  std::error_code ignored_error;
  std::filesystem::remove(directory_ / name, ignored_error);
}

}  // namespace stackbond
