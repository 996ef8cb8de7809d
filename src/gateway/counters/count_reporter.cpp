#include "gateway/counters/count_reporter.h"

#include <fmt/core.h>

namespace stackbond {
namespace {

// Beyond this size the archive starts again with the latest copy of each account.
constexpr size_t min_archive_capacity = size_t{1} << 20;
constexpr size_t archive_capacity_per_bundle = 4096;

}  // namespace

void CountReporter::send_changes(bool is_serving) {
  if (archive_name_.empty()) load_archive();
  WitnessLinks& witnesses = context_.witnesses;
  const std::optional<uint64_t> keeper_version =
      witnesses.has_responsive_keeper() ? std::optional(witnesses.get_keeper_version()) : std::nullopt;
  if (std::exchange(keeper_version_, keeper_version) != keeper_version) {
    // A keeper can fail before it has passed the counts on.
    if (confirmation_time_ > context_.now - witness::count_retention_time) repeat_accounts();
  } else if (keeper_version && get_queue().empty() && witnesses.get_keeper_answer_time() > report_time_) {
    confirmation_time_ = std::min(confirmation_time_, context_.now);
    clear_archive();
  }
  if (archive_size_ > min_archive_capacity + archive_capacity_per_bundle * fence_.get_bundle_count()) {
    clear_archive();
    repeat_accounts();
  }
  is_archiving_ = context_.options.count_archive && (!is_serving || !keeper_version);
  witness::CountWriter writer(fence_.get_shard_id(), witnesses.get_sender(), ++report_number_, *this);
  const size_t max_count = context_.is_stopping ? SIZE_MAX : standby::max_replication_batch_size;
  get_queue().take_changes(max_count, [&](FencedBundle& bundle) {
    if (!bundle.counters.has_own_counts()) return;
    if (arrival_rows_) arrival_rows_->add_bundle(bundle);
    writer.add_account(bundle.id, bundle.counters.get_account().encode_bytes());
    report_time_ = context_.now;
    confirmation_time_ = no_deadline;
  });
  writer.flush();
  if (arrival_rows_) arrival_rows_->save_rows();
}

void CountReporter::send_message(ByteView message) {
  if (keeper_version_) context_.witnesses.send_message(message);
  if (!is_archiving_) return;
  context_.options.count_archive->append_bytes(archive_name_, message);
  archive_size_ += message.size();
}

// Under another ledger, the identifiers may be those of other subscribers.
void CountReporter::load_archive() {
  archive_name_ = fmt::format("counts-{:x}-{}-{}", context_.store.get_cluster_id(),
                              to_underlying(context_.options.gateway_id), to_underlying(fence_.get_shard_id()));
  if (!context_.options.count_archive) return;
  const Bytes bytes = context_.options.count_archive->read_bytes(archive_name_);
  archive_size_ = bytes.size();
  const bool is_whole = witness::Records::parse_message(bytes, [&]<typename Record>(const Record& record) {
    if constexpr (std::is_same_v<Record, witness::Counts>) {
      for (const auto& [bundle_id, account] : record.accounts) fence_.get_bundle(bundle_id).take_account(account);
    }
  });
  // Nothing could be read behind the record that a crash has truncated.
  if (!is_whole) clear_archive();
  arrival_rows_.emplace(*context_.options.count_archive, archive_name_ + "-rows", fence_);
}

void CountReporter::clear_archive() {
  if (std::exchange(archive_size_, 0) > 0) context_.options.count_archive->remove_bytes(archive_name_);
}

void CountReporter::repeat_accounts() {
  get_queue().restart_queue(fence_.get_bundles(),
                            [](const FencedBundle& bundle) { return bundle.counters.has_own_counts(); });
}

}  // namespace stackbond
