#include "gateway/counters/address_archive.h"

#include <fmt/format.h>

namespace stackbond {
namespace {

// Beyond this many entries per bundle the archive starts again.
constexpr size_t max_address_entries_per_bundle = 4;

}  // namespace

AddressArchive::AddressArchive(ShardContext& context)
    : context_(context),
      archive_(context.options.count_archive.get()),
      name_(fmt::format("addresses-{}-{}", to_underlying(context.options.gateway_id), context.options.thread_index)) {
  const Bytes bytes = archive_ != nullptr ? archive_->read_bytes(name_) : Bytes();
  for (ByteReader reader(bytes); reader.get_remaining_size() > 0;) {
    Entry entry;
    decode_value(reader, entry);
    if (!reader.is_valid()) break;
    if (get_thread_index(entry.shard_id, context.options.thread_count) != context.options.thread_index) continue;
    cluster_id_ = entry.cluster_id;
    shard_ids_.insert(entry.shard_id);
    context.forwarder.get_fence(entry.shard_id)
        .inherit_addresses(entry.bundle_id, entry.addresses, to_byte_string(entry.routed_prefixes));
  }
}

void AddressArchive::check_ledger() {
  if (std::exchange(is_checked_, true)) return;
  const bool is_same_ledger =
      std::exchange(cluster_id_, context_.store.get_cluster_id()) == context_.store.get_cluster_id();
  for (const ShardId shard_id : shard_ids_) {
    EpochFence& fence = context_.forwarder.get_fence(shard_id);
    if (!is_same_ledger) {
      fence.expire_addresses();
      for (FencedBundle& bundle : fence.get_bundles()) bundle.counters = BundleCounters(fence.get_counter_writer());
    }
    fence.take_address_changes();
  }
  // Nothing could be read behind an entry that a crash has truncated.
  if (archive_ != nullptr) rewrite_archive();
}

void AddressArchive::save_changes(ShardId shard_id) {
  const std::vector<const FencedBundle*> bundles = context_.forwarder.get_fence(shard_id).take_address_changes();
  if (bundles.empty() || archive_ == nullptr) return;
  shard_ids_.insert(shard_id);
  size_t bundle_count = 0;
  for (const ShardId id : shard_ids_) bundle_count += context_.forwarder.get_fence(id).get_bundle_count();
  if (entry_count_ + bundles.size() > max_address_entries_per_bundle * bundle_count) return rewrite_archive();
  Bytes bytes;
  for (const FencedBundle* bundle : bundles) append_entry(*bundle, bytes);
  archive_->append_bytes(name_, bytes);
}

void AddressArchive::append_entry(const FencedBundle& bundle, Bytes& bytes) {
  ++entry_count_;
  const Entry entry{cluster_id_, bundle.shard_id, bundle.id, bundle.addresses, view_bytes(bundle.routed_prefixes)};
  std::ranges::copy(encode_to_bytes(entry), std::back_inserter(bytes));
}

void AddressArchive::rewrite_archive() {
  entry_count_ = 0;
  Bytes bytes;
  for (const ShardId shard_id : shard_ids_) {
    for (const FencedBundle& bundle : context_.forwarder.get_fence(shard_id).get_bundles()) {
      if (bundle.addresses != SubscriberAddresses()) append_entry(bundle, bytes);
    }
  }
  archive_->remove_bytes(name_);
  archive_->append_bytes(name_, bytes);
}

}  // namespace stackbond
