#include "server/bundle_table.h"

#include <spdlog/spdlog.h>

#include "base/prefetch.h"

namespace stackbond {
namespace {

// By then the orphans have resumed and the router has withdrawn the server, so one probe moves a channel.
constexpr Duration ingress_check_delay = 900ms;
// Covers the replacement of a holder and its standby, even behind a pause of this worker.
constexpr Duration final_account_retention_time = 30s;
constexpr size_t max_final_account_count = size_t{1} << 16;
constexpr size_t record_prefetch_distance = 16;
// One or two milliseconds of work, after which the worker reads its sockets again.
constexpr size_t max_polled_bundle_count = 256;
// Together these limit a worker to 16 commits of quota counts per second.
constexpr Duration quota_check_interval = 4s;
constexpr size_t max_quota_report_count = 64;
// Keeps the events of one check well below the capacity of the control thread's queue.
constexpr size_t max_site_report_count = 128;
// Under overload, a bundle without a call waits for its next poll for this part of the datagrams' delay.
constexpr int poll_interval_divisor = 2;
constexpr Duration max_poll_interval = 150ms;

template <typename Record>
constexpr LinkAccess record_access = std::is_same_v<Record, trunk::DownstreamPacket> ? LinkAccess::enqueue
                                     : std::is_same_v<Record, trunk::Confirmation>   ? LinkAccess::acknowledge
                                                                                     : LinkAccess::poll;

}  // namespace

void BundleTable::schedule_ingress_check(TimePoint now) {
  ingress_check_time_ = std::min(ingress_check_time_, now + ingress_check_delay);
}

void BundleTable::check_ingress_servers() {
  ingress_check_time_ = no_deadline;
  for (OwnedBundle* bundle : list_bundles(std::nullopt)) {
    if (bundle->probe_channels_without_ingress()) request_poll(bundle->get_id());
  }
}

void BundleTable::set_outage_policy(std::optional<OutagePolicy> policy, TimePoint now) {
  if (std::exchange(environment_.outage_policy, policy) == policy) return;
  for (OwnedBundle* bundle : list_bundles(std::nullopt)) bundle->announce_policies(now);
}

void BundleTable::set_profiles(const std::shared_ptr<const ProfileTable>& profiles) {
  if (std::exchange(environment_.profiles, profiles) == profiles) return;
  for (OwnedBundle* bundle : list_bundles(std::nullopt)) {
    if (bundle->send_site_settings()) request_poll(bundle->get_id());
  }
}

void BundleTable::report_quota_counts(TimePoint now) {
  quota_check_time_ = now + quota_check_interval;
  size_t report_count = 0;
  for (auto slot = slots_.begin(); slot != slots_.end() && report_count < max_quota_report_count; ++slot)
    report_count += slot->bundle && slot->bundle->report_quota_counts(now);
}

void BundleTable::report_site_changes(TimePoint now) {
  site_check_time_ = now + SiteObserver::interval;
  size_t report_count = 0;
  for (size_t count = 0; count < slots_.size() && report_count < max_site_report_count; ++count) {
    const Slot& slot = slots_[site_check_index_++ % slots_.size()];
    report_count += slot.bundle && slot.bundle->report_site_change(now);
  }
}

void BundleTable::start_speed_step(BundleId bundle_id, const SpeedStep& step, TimePoint now) {
  if (OwnedBundle* const bundle = find_bundle(bundle_id)) bundle->start_speed_step(step, now);
  request_poll(bundle_id);
}

void BundleTable::install_bundle(const InstallBundle& installation, TimePoint now) {
  // The server bids only for the shards that all of its workers have reported.
  TrunkClient& trunk = trunks_.add_user(installation.shard_id);
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<SlotIndex>(slots_.size()));
    slots_.emplace_back();
    deadlines_.reserve_indexes(slots_.size());
    batch_level_meter_.reserve_indexes(slots_.size());
  }
  const auto [entry, is_new] = slot_indexes_.try_emplace(installation.bundle_id, free_slots_.back());
  if (is_new) free_slots_.pop_back();
  std::unique_ptr<OwnedBundle>& bundle = slots_[entry->second].bundle;
  if (bundle) {
    bundle->end_session(installation.session_id);
    report_final_account(bundle->finish_account());
    bundle->release_slots();
  }
  bundle = std::make_unique<OwnedBundle>(installation, bundle.get(), environment_, trunk, now);
  if (trunk.is_connected()) bundle->send_claim();
}

void BundleTable::remove_bundle(BundleId bundle_id) {
  const std::optional<SlotIndex> index = find_slot(bundle_id);
  if (!index) return;
  slot_indexes_.erase(bundle_id);
  report_final_account(slots_[*index].bundle->finish_account());
  slots_[*index].bundle.reset();
  free_slots_.push_back(*index);
}

void BundleTable::report_final_account(trunk::FinalAccount record) {
  if (record.account.empty()) return trunks_.remove_user(record.shard_id);
  if (TrunkClient& trunk = trunks_.get_client(record.shard_id); trunk.is_connected()) trunk.send_record(record);
  if (final_accounts_.size() == max_final_account_count) drop_first_final_account();
  final_accounts_.push_back({std::move(record)});
}

void BundleTable::drop_first_final_account() {
  trunks_.remove_user(final_accounts_.front().record.shard_id);
  final_accounts_.pop_front();
}

[[gnu::always_inline]] inline std::optional<BundleTable::SlotIndex> BundleTable::find_slot(BundleId bundle_id) const {
  const auto entry = slot_indexes_.find(bundle_id);
  return entry == slot_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

OwnedBundle* BundleTable::find_bundle(BundleId bundle_id) const {
  const std::optional<SlotIndex> index = find_slot(bundle_id);
  return index ? slots_[*index].bundle.get() : nullptr;
}

std::vector<BundleId> BundleTable::list_silent_bundles(TimePoint now, Duration duration) const {
  std::vector<BundleId> bundle_ids;
  for (const Slot& slot : slots_) {
    if (slot.bundle && slot.bundle->is_silent(now, duration)) bundle_ids.push_back(slot.bundle->get_id());
  }
  return bundle_ids;
}

void BundleTable::request_poll(BundleId bundle_id) {
  if (const std::optional<SlotIndex> index = find_slot(bundle_id)) request_poll(*index);
}

void BundleTable::record_datagram(BundleId bundle_id) {
  const SlotIndex index = slot_indexes_.at(bundle_id);
  batch_level_meter_.count_event(index);
  request_poll(index);
}

void BundleTable::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  receive_time_ = now;
  trunks_.handle_stream_data(stream_id, data, now);
}

void BundleTable::handle_stream_closed(StreamId stream_id, TimePoint /*now*/) {
  trunks_.handle_stream_closed(stream_id);
}

void BundleTable::update_fair_share(Duration busy_time, Duration datagram_delay, TimePoint now) {
  OverloadController& overload = environment_.overload;
  const double queue_seconds =
      static_cast<double>(trunks_.get_queued_cost()) / std::max(overload.get_downstream_cost_rate(), 1.0);
  const auto queue_delay = std::chrono::duration_cast<Duration>(std::min(queue_seconds, 1.0) * 1s);
  environment_.lateness.record_delay(datagram_delay, now);
  overload.add_busy_time(busy_time);
  // A queue that waits for an idle worker has another cause, such as a lossy trunk.
  const bool is_saturated = overload.is_saturated(now);
  overload.update_share({is_saturated ? queue_delay : 0s, datagram_delay}, now);
  min_poll_interval_ = is_limiting() ? std::min(datagram_delay / poll_interval_divisor, max_poll_interval) : 0ms;
  trunks_.set_load({overload.get_share().down_packet_rate, is_saturated});
  const uint32_t rate = select_lower_rate(overload.get_share().up_packet_rate, trunks_.get_lowest_up_packet_rate());
  const bool is_cut = rate != 0 && (polled_packet_rate_ == 0 || rate < polled_packet_rate_ / 4);
  polled_packet_rate_ = is_cut || rate == 0 ? rate : std::max(rate, polled_packet_rate_);
  // The idle bundles must tell their sites too.
  for (SlotIndex index = 0; is_cut && index < slots_.size(); ++index) request_poll(index);
}

TimePoint BundleTable::poll_bundle(Slot& slot, TimePoint now) const {
  if (now < slot.earliest_poll_time) return slot.earliest_poll_time;
  if (min_poll_interval_ > 0ms && !slot.bundle->has_call(now)) slot.earliest_poll_time = now + min_poll_interval_;
  return slot.bundle->poll(now);
}

void BundleTable::poll_due_bundles(TimePoint now) {
  const size_t count = std::min(due_slots_.size(), max_polled_bundle_count);
  run_prefetch_pipeline<OwnedBundle::prefetch_level_count>(
      count, /*distance=*/2,
      [this](size_t position, int level) {
        if (const auto& bundle = slots_[due_slots_[position]].bundle) bundle->prefetch_state(LinkAccess::poll, level);
      },
      [&](size_t position) {
        Slot& slot = slots_[due_slots_[position]];
        slot.needs_poll = false;
        if (slot.bundle) deadlines_.set_deadline(due_slots_[position], poll_bundle(slot, now));
      });
  due_slots_.erase(due_slots_.begin(), due_slots_.begin() + static_cast<ptrdiff_t>(count));
}

// An account expires only after a whole retention time without a new attachment, at whose end its holder is reachable.
void BundleTable::expire_final_accounts(TimePoint now) {
  for (auto entry = final_accounts_.rbegin(); entry != final_accounts_.rend() && entry->expiry_time == no_deadline;
       ++entry)
    entry->expiry_time = now + final_account_retention_time;
  while (!final_accounts_.empty() && final_accounts_.front().expiry_time <= now) {
    FinalAccount& entry = final_accounts_.front();
    if (entry.is_resent || !trunks_.get_client(entry.record.shard_id).is_reachable()) {
      trunks_.add_user(entry.record.shard_id);
      final_accounts_.push_back({entry.record, now + final_account_retention_time});
    }
    drop_first_final_account();
  }
}

TimePoint BundleTable::poll(TimePoint now) {
  environment_.batch_level = batch_level_meter_.update_level(is_limiting(), now);
  expire_final_accounts(now);
  if (now >= ingress_check_time_) check_ingress_servers();
  // The worker's status wakes it often enough for this.
  if (now >= quota_check_time_) report_quota_counts(now);
  if (now >= site_check_time_) report_site_changes(now);
  deadlines_.remove_expired(now, [this](size_t index) { request_poll(static_cast<SlotIndex>(index)); });
  poll_due_bundles(now);
  return std::min({has_due_bundles() ? now : deadlines_.get_lower_bound(), ingress_check_time_, trunks_.poll(now)});
}

std::vector<ShardId> BundleTable::get_reachable_shards() const { return trunks_.list_reachable_shards(); }

TrunkSet::Callbacks BundleTable::make_trunk_callbacks() {
  return {.handle_connected =
              [this](ShardId shard_id) {
                for (FinalAccount& entry : final_accounts_) {
                  if (entry.record.shard_id != shard_id) continue;
                  trunks_.get_client(shard_id).send_record(entry.record);
                  entry.is_resent = true;
                }
                for (OwnedBundle* bundle : list_bundles(shard_id)) bundle->send_claim();
              },
          .handle_disconnected =
              [this](ShardId shard_id) {
                ++counters_[WorkerCounter::trunk_disconnects];
                spdlog::warn("trunk disconnected: shard_id={}", to_underlying(shard_id));
                for (OwnedBundle* bundle : list_bundles(shard_id)) bundle->handle_trunk_disconnected();
              },
          .handle_message = [this](ByteView message) { return handle_message(message); },
          .allocate_buffer = [this](size_t size) { return environment_.pool.get_arena().allocate_buffer(size); }};
}

std::vector<OwnedBundle*> BundleTable::list_bundles(std::optional<ShardId> shard_id) {
  const TrunkClient* const trunk = shard_id ? &trunks_.get_client(*shard_id) : nullptr;
  std::vector<OwnedBundle*> bundles;
  for (const Slot& slot : slots_) {
    if (slot.bundle && (trunk == nullptr || &slot.bundle->get_trunk() == trunk)) bundles.push_back(slot.bundle.get());
  }
  std::ranges::sort(bundles, {}, &OwnedBundle::get_id);
  return bundles;
}

void BundleTable::request_poll(SlotIndex index) {
  if (!std::exchange(slots_[index].needs_poll, true)) due_slots_.push_back(index);
}

bool BundleTable::handle_message(ByteView message) {
  const bool is_valid = trunk::GatewayRecords::parse_message(message, [this]<typename Record>(const Record& record) {
    if constexpr (record_access<Record> == LinkAccess::poll) {
      handle_record_batches();
      if (const std::optional<SlotIndex> index = find_slot(record.bundle_id)) handle_record(*index, record);
    } else {
      prefetch_lookup(record.bundle_id);
      std::get<RecordBatch<Record>>(record_batches_).emplace_back(SlotIndex(), record);
    }
  });
  handle_record_batches();
  return is_valid;
}

// The two kinds concern different directions, so their order does not matter.
void BundleTable::handle_record_batches() {
  std::apply([this](auto&... batches) { (handle_record_batch(batches), ...); }, record_batches_);
}

template <typename Record>
void BundleTable::handle_record_batch(RecordBatch<Record>& batch) {
  size_t count = 0;
  for (const auto& entry : batch) {
    const std::optional<SlotIndex> index = find_slot(entry.second.bundle_id);
    if (!index) continue;
    prefetch_line(&slots_[*index]);
    deadlines_.prefetch_deadline(*index);
    batch[count++] = {*index, entry.second};
  }
  run_prefetch_pipeline<OwnedBundle::prefetch_level_count - 1>(
      count, record_prefetch_distance,
      [&](size_t position, int level) {
        if (position == 0 || batch[position].first != batch[position - 1].first)
          slots_[batch[position].first].bundle->prefetch_state(record_access<Record>, level);
      },
      [&](size_t position) { handle_record(batch[position].first, batch[position].second); });
  batch.clear();
}

template <typename Record>
void BundleTable::handle_record(SlotIndex index, const Record& record) {
  OwnedBundle& bundle = *slots_[index].bundle;
  if (bundle.get_epoch() != record.epoch || !bundle.get_trunk().is_message_source()) return;
  bundle.handle_record(record, receive_time_);
  if (record_access<Record> == LinkAccess::enqueue) batch_level_meter_.count_event(index);
  const TimePoint deadline = record_access<Record> == LinkAccess::poll ? distant_past : bundle.get_record_deadline();
  if (deadline <= receive_time_) return request_poll(index);
  deadlines_.lower_deadline(index, deadline);
}

void BundleTable::handle_record(SlotIndex index, const trunk::ClaimAccepted& record) {
  OwnedBundle& bundle = *slots_[index].bundle;
  if (!bundle.get_trunk().is_message_source()) return;
  bundle.handle_record(record, receive_time_);
  request_poll(index);
}

void BundleTable::handle_record(SlotIndex index, const trunk::Fenced& record) {
  const OwnedBundle& bundle = *slots_[index].bundle;
  if (bundle.get_epoch() != record.epoch || !bundle.get_trunk().is_message_source()) return;
  remove_bundle(record.bundle_id);
  environment_.post_event(BundleFenced{record.bundle_id, record.epoch});
}

}  // namespace stackbond
