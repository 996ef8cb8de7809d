#include "server/bundle_table.h"

#include <spdlog/spdlog.h>

#include "base/prefetch.h"

namespace stackbond {
namespace {

// By then the orphans have resumed and the router has withdrawn the server, so one probe moves a channel.
constexpr Duration ingress_check_delay = 900ms;
constexpr size_t record_prefetch_distance = 3;
// One or two milliseconds of work, after which the worker reads its sockets again.
constexpr size_t max_polled_bundle_count = 256;

template <typename Record>
constexpr LinkAccess record_access = std::is_same_v<Record, trunk::DownstreamPacket> ? LinkAccess::enqueue
                                     : std::is_same_v<Record, trunk::Confirmation>   ? LinkAccess::acknowledge
                                                                                     : LinkAccess::poll;

}  // namespace

void BundleTable::set_trunk_addresses(const std::map<ShardId, SocketAddress>& shard_addresses,
                                      const std::set<SocketAddress>& thread_addresses) {
  trunks_.set_thread_addresses(thread_addresses);
  for (const auto& [shard_id, address] : shard_addresses) trunks_.set_address(shard_id, address);
}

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

void BundleTable::install_bundle(const InstallBundle& installation) {
  // The server bids only for the shards that all of its workers have reported.
  TrunkClient& trunk = trunks_.get_client(installation.shard_id);
  Entry& entry = entries_[installation.bundle_id];
  if (entry.bundle) {
    entry.bundle->end_session(installation.session_id);
    entry.bundle->release_slots();
  }
  entry.bundle = std::make_unique<OwnedBundle>(installation, environment_, trunk);
  if (trunk.is_connected()) entry.bundle->send_claim();
}

OwnedBundle* BundleTable::find_bundle(BundleId bundle_id) const {
  const auto entry = entries_.find(bundle_id);
  return entry == entries_.end() ? nullptr : entry->second.bundle.get();
}

void BundleTable::request_poll(BundleId bundle_id) {
  if (const auto entry = entries_.find(bundle_id); entry != entries_.end()) request_poll(bundle_id, entry->second);
}

void BundleTable::prefetch_bundle(BundleId bundle_id, LinkAccess access, int level) const {
  if (level == 0) return prefetch_table_entry(entries_, bundle_id);
  if (const OwnedBundle* bundle = find_bundle(bundle_id)) bundle->prefetch_state(access, level - 1);
}

void BundleTable::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  receive_time_ = now;
  trunks_.handle_stream_data(stream_id, data, now);
}

void BundleTable::handle_stream_closed(StreamId stream_id, TimePoint /*now*/) {
  trunks_.handle_stream_closed(stream_id);
}

void BundleTable::poll_due_bundles(TimePoint now) {
  const size_t count = std::min(bundles_to_poll_.size(), max_polled_bundle_count);
  PrefetchPipeline pipeline(count, prefetch_level_count);
  for (size_t position = 0; position < count; ++position) {
    pipeline.advance(
        [this](size_t index, int level) { prefetch_bundle(bundles_to_poll_[index], LinkAccess::poll, level); });
    const BundleId bundle_id = bundles_to_poll_[position];
    const auto entry = entries_.find(bundle_id);
    if (entry == entries_.end()) continue;
    entry->second.needs_poll = false;
    entry->second.timer.set_deadline(bundle_id, entry->second.bundle->poll(now), timers_);
  }
  bundles_to_poll_.erase(bundles_to_poll_.begin(), bundles_to_poll_.begin() + static_cast<ptrdiff_t>(count));
}

TimePoint BundleTable::poll(TimePoint now) {
  if (now >= ingress_check_time_) check_ingress_servers();
  while (const auto timer = timers_.pop_expired(now)) {
    const auto entry = entries_.find(timer->second);
    if (entry != entries_.end() && entry->second.timer.handle_expiry(*timer, timers_, now)) {
      request_poll(timer->second, entry->second);
    }
  }
  poll_due_bundles(now);
  return std::min({has_due_bundles() ? now : timers_.get_next_deadline(), ingress_check_time_, trunks_.poll(now)});
}

std::vector<ShardId> BundleTable::get_reachable_shards() const { return trunks_.list_reachable_shards(); }

TrunkSet::Callbacks BundleTable::make_trunk_callbacks() {
  return {.handle_connected =
              [this](ShardId shard_id) {
                for (OwnedBundle* bundle : list_bundles(shard_id)) bundle->send_claim();
              },
          .handle_disconnected =
              [this](ShardId shard_id) {
                ++counters_[WorkerCounter::trunk_disconnects];
                spdlog::warn("trunk disconnected: shard_id={}", to_underlying(shard_id));
                for (OwnedBundle* bundle : list_bundles(shard_id)) bundle->handle_trunk_disconnected();
              },
          .handle_message = [this](ByteView message) { return handle_message(message); }};
}

std::vector<OwnedBundle*> BundleTable::list_bundles(std::optional<ShardId> shard_id) {
  const TrunkClient* const trunk = shard_id ? &trunks_.get_client(*shard_id) : nullptr;
  std::vector<OwnedBundle*> bundles;
  for (const auto& [bundle_id, entry] : entries_) {
    if (trunk == nullptr || &entry.bundle->get_trunk() == trunk) bundles.push_back(entry.bundle.get());
  }
  std::ranges::sort(bundles, {}, &OwnedBundle::get_id);
  return bundles;
}

void BundleTable::request_poll(BundleId bundle_id, Entry& entry) {
  if (!std::exchange(entry.needs_poll, true)) bundles_to_poll_.push_back(bundle_id);
}

bool BundleTable::handle_message(ByteView message) {
  accesses_.clear();
  trunk::GatewayRecords::parse_message(message, [this]<typename Record>(const Record& record) {
    accesses_.emplace_back(record.bundle_id, record_access<Record>);
  });
  PrefetchPipeline pipeline(accesses_.size(), prefetch_level_count - 1, record_prefetch_distance);
  return trunk::GatewayRecords::parse_message(message, [&](const auto& record) {
    pipeline.advance([this](size_t index, int level) {
      if (index == 0 || accesses_[index] != accesses_[index - 1])
        prefetch_bundle(accesses_[index].first, accesses_[index].second, level);
    });
    handle_record(record);
  });
}

template <typename Record>
void BundleTable::handle_record(const Record& record) {
  const auto found = entries_.find(record.bundle_id);
  if (found == entries_.end() || found->second.bundle->get_epoch() != record.epoch) return;
  Entry& entry = found->second;
  if (!entry.bundle->get_trunk().is_message_source()) return;
  entry.bundle->handle_record(record, receive_time_);
  const TimePoint deadline =
      record_access<Record> == LinkAccess::poll ? distant_past : entry.bundle->get_record_deadline();
  if (deadline <= receive_time_) {
    request_poll(record.bundle_id, entry);
  } else if (deadline < entry.timer.get_deadline()) {
    entry.timer.set_deadline(record.bundle_id, deadline, timers_);
  }
}

void BundleTable::handle_record(const trunk::ClaimAccepted& record) {
  OwnedBundle* const bundle = find_bundle(record.bundle_id);
  if (bundle == nullptr || !bundle->get_trunk().is_message_source()) return;
  bundle->handle_record(record, receive_time_);
  request_poll(record.bundle_id);
}

void BundleTable::handle_record(const trunk::Fenced& record) {
  const OwnedBundle* bundle = find_bundle(record.bundle_id);
  if (bundle == nullptr || bundle->get_epoch() != record.epoch || !bundle->get_trunk().is_message_source()) return;
  remove_bundle(record.bundle_id);
  environment_.post_event(BundleFenced{record.bundle_id, record.epoch});
}

}  // namespace stackbond
