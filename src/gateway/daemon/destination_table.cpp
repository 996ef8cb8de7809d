#include "gateway/daemon/destination_table.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <bit>

namespace stackbond {
namespace {

void set_slot_rate(core_slot& slot, uint32_t packet_rate) {
  std::atomic_ref(slot.packet_interval_ns).store(1'000'000'000 / std::max(packet_rate, 1U), std::memory_order_relaxed);
}

void log_full_table(const IpPrefix& prefix) {
  spdlog::error("the core port drops the packets for {}: its table is full; raise max_subscribers", prefix.to_string());
}

}  // namespace

DestinationTable::DestinationTable(const CorePrograms& programs, size_t thread_count)
    : programs_(programs), threads_(thread_count) {}

void DestinationTable::add_pool(const IpPrefix& prefix) {
  const std::scoped_lock lock(mutex_);
  if (slot_indexes_.try_emplace({prefix.address, prefix.length}, 0).second && !programs_.set_slot_index(prefix, 0)) {
    log_full_table(prefix);
  }
}

void DestinationTable::remove_pool(const IpPrefix& prefix) {
  const std::scoped_lock lock(mutex_);
  const auto entry = slot_indexes_.find({prefix.address, prefix.length});
  if (entry == slot_indexes_.end() || entry->second != 0) return;
  programs_.erase_prefix(prefix);
  slot_indexes_.erase(entry);
}

uint32_t DestinationTable::find_free_slot(const IpAddress& address) const {
  // An odd step visits every slot.
  constexpr uint32_t step = 0x4f1bd;
  const uint32_t slot_count = programs_.get_slot_count();
  if (used_slot_count_ == slot_count) return 0;
  uint32_t index = get_address_slot_index(
      address.is_ipv4() ? address.to_ipv4() : static_cast<uint32_t>(address.get_word(0)), slot_count);
  while (index == 0 || programs_.get_slot(index).bundle_id != 0) index = (index + step) % slot_count;
  return index;
}

void DestinationTable::set_slot_address(uint32_t slot_index, const IpPrefix& prefix, bool is_assigned) const {
  const uint32_t address = prefix.address.to_ipv4();
  if (slot_index == 0 || !prefix.address.is_ipv4() || prefix.length != 32 ||
      get_address_slot_index(address, programs_.get_slot_count()) != slot_index)
    return;
  std::atomic_ref(programs_.get_slot(slot_index).ipv4_address).store(is_assigned ? address : 0);
}

void DestinationTable::add_destination(size_t thread_index, const IpPrefix& prefix, BundleId bundle_id) {
  auto& bundles = threads_[thread_index].bundles;
  const std::scoped_lock lock(mutex_);
  if (!bundles.contains(bundle_id)) {
    const uint32_t slot_index = find_free_slot(prefix.address);
    if (slot_index == 0) return log_full_table(prefix);
    ++used_slot_count_;
    core_slot& slot = programs_.get_slot(bundles[bundle_id].slot_index = slot_index);
    slot = {.thread_index = static_cast<uint32_t>(thread_index), .bundle_id = to_underlying(bundle_id)};
    if (const auto count = threads_[thread_index].arrived_counts.extract(bundle_id))
      slot.arrived_count = count.mapped();
    set_slot_rate(slot, CorePort::max_bundle_packet_rate);
  }
  BundleEntry& bundle = bundles[bundle_id];
  if (std::ranges::count(bundle.prefixes, prefix) == 0) bundle.prefixes.push_back(prefix);
  const uint32_t previous_index = std::exchange(slot_indexes_[{prefix.address, prefix.length}], bundle.slot_index);
  if (previous_index == bundle.slot_index) return;
  if (!programs_.set_slot_index(prefix, bundle.slot_index)) log_full_table(prefix);
  set_slot_address(previous_index, prefix, false);
  set_slot_address(bundle.slot_index, prefix, true);
}

void DestinationTable::remove_destination(size_t thread_index, const IpPrefix& prefix, BundleId bundle_id) {
  auto& bundles = threads_[thread_index].bundles;
  const auto bundle = bundles.find(bundle_id);
  if (bundle == bundles.end() || std::erase(bundle->second.prefixes, prefix) == 0) return;
  const uint32_t slot_index = bundle->second.slot_index;
  const std::scoped_lock lock(mutex_);
  if (const auto entry = slot_indexes_.find({prefix.address, prefix.length});
      entry != slot_indexes_.end() && entry->second == slot_index) {
    set_slot_address(slot_index, prefix, false);
    programs_.erase_prefix(prefix);
    slot_indexes_.erase(entry);
  }
  if (!bundle->second.prefixes.empty()) return;
  collect_drops(thread_index, slot_index);
  core_slot& slot = programs_.get_slot(slot_index);
  if (slot.arrived_count > 0) threads_[thread_index].arrived_counts[bundle_id] = slot.arrived_count;
  slot.bundle_id = 0;
  --used_slot_count_;
  bundles.erase(bundle);
}

void DestinationTable::set_packet_rate_limit(size_t thread_index, BundleId bundle_id, uint32_t packet_rate) {
  const auto& bundles = threads_[thread_index].bundles;
  if (const auto bundle = bundles.find(bundle_id); bundle != bundles.end()) {
    set_slot_rate(programs_.get_slot(bundle->second.slot_index), packet_rate);
  }
}

void DestinationTable::set_owner_share(size_t thread_index, BundleId bundle_id, uint32_t packet_rate) {
  const auto& bundles = threads_[thread_index].bundles;
  if (const auto bundle = bundles.find(bundle_id); bundle != bundles.end()) {
    std::atomic_ref(programs_.get_slot(bundle->second.slot_index).share_interval_ns)
        .store(get_share_interval_ns(packet_rate), std::memory_order_relaxed);
  }
}

void DestinationTable::add_drops(size_t thread_index, const CoreDrops& drops) {
  if (drops.flood_count + drops.overflow_count == 0) return;
  CoreDrops& total =
      threads_[thread_index].pending_drops.try_emplace(drops.bundle_id, CoreDrops{drops.bundle_id}).first->second;
  total.flood_count += drops.flood_count;
  total.overflow_count += drops.overflow_count;
}

void DestinationTable::collect_drops(size_t thread_index, uint32_t slot_index) {
  core_slot& slot = programs_.get_slot(slot_index);
  // Another thread may have got the slot since the drops.
  if (slot.thread_index != thread_index) return;
  const uint64_t counts = std::atomic_ref(slot.drop_counts).exchange(0);
  add_drops(thread_index, {BundleId{slot.bundle_id}, counts & UINT32_MAX, counts >> 32});
}

void DestinationTable::take_drops(size_t thread_index, const std::function<void(const CoreDrops&)>& handle_drops) {
  core_thread& thread = programs_.get_thread(thread_index);
  if (std::atomic_ref(thread.has_drops).exchange(0) != 0) {
    const std::scoped_lock lock(mutex_);
    for (uint32_t word_index = 0; word_index < programs_.get_slot_count() / 64; ++word_index) {
      const std::atomic_ref word(thread.dropping_slots[word_index]);
      if (word.load(std::memory_order_relaxed) == 0) continue;
      for (uint64_t bits = word.exchange(0); bits != 0; bits &= bits - 1) {
        collect_drops(thread_index, 64 * word_index + std::countr_zero(bits));
      }
    }
  }
  for (const auto& [bundle_id, drops] : std::exchange(threads_[thread_index].pending_drops, {})) handle_drops(drops);
}

}  // namespace stackbond
