#include "gateway/counters/arrival_rows.h"

namespace stackbond {
namespace {

// Beyond this many rows per bundle the archive starts again.
constexpr size_t max_archived_rows_per_bundle = 4;

}  // namespace

ArrivalRows::ArrivalRows(CountArchive& archive, std::string name, EpochFence& fence)
    : archive_(archive), writer_(fence.get_counter_writer()), name_(std::move(name)) {
  const Bytes bytes = archive.read_bytes(name_);
  archive.remove_bytes(name_);
  std::map<BundleId, Row> previous_rows;
  for (ByteReader reader(bytes); reader.is_valid() && reader.get_remaining_size() > 0;) {
    Row row;
    decode_value(reader, row);
    if (reader.is_valid()) previous_rows[row.bundle_id] = row;
  }
  if (const auto default_row = previous_rows.extract(BundleId{})) {
    for (const FencedBundle& bundle : fence.get_bundles()) {
      if (bundle.addresses != SubscriberAddresses()) previous_rows.try_emplace(bundle.id, default_row.mapped());
    }
  }
  for (const auto& [bundle_id, row] : previous_rows) {
    const uint64_t arrived_total = archive.get_previous_arrival_count(bundle_id);
    if (arrived_total <= row.read_total) continue;
    const Account account(
        {.key = writer_.generation,
         .gateways = {{.key = row.key, .read_total = row.read_total, .arrived_total = arrived_total}}});
    fence.get_bundle(bundle_id).take_account(account.encode_bytes());
  }
}

void ArrivalRows::add_bundle(FencedBundle& bundle) {
  if (const std::optional<GatewayRow> row = bundle.counters.take_new_row())
    unsaved_rows_.push_back(rows_[bundle.id] = {bundle.id, row->key, row->read_total});
}

void ArrivalRows::save_rows() {
  if (Row& row = rows_[BundleId{}]; std::exchange(row.key, writer_.key) != writer_.key) unsaved_rows_.push_back(row);
  if (unsaved_rows_.empty()) return;
  if (archived_count_ + unsaved_rows_.size() > max_archived_rows_per_bundle * rows_.size()) {
    archive_.remove_bytes(name_);
    archived_count_ = 0;
    unsaved_rows_.clear();
    for (const auto& [bundle_id, row] : rows_) unsaved_rows_.push_back(row);
  }
  archived_count_ += unsaved_rows_.size();
  Bytes bytes;
  for (const Row& row : std::exchange(unsaved_rows_, {}))
    std::ranges::copy(encode_to_bytes(row), std::back_inserter(bytes));
  archive_.append_bytes(name_, bytes);
}

}  // namespace stackbond
