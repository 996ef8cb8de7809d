#include "gateway/notice_reader.h"

#include <algorithm>

#include "ledger/shard_notice.h"

namespace stackbond {
namespace {

// An ordinary update takes effect at once, whatever backlog the thread's other shards have.
constexpr size_t max_immediate_notice_count = 16;

}  // namespace

NoticeReader::NoticeReader(Store& store, ShardId shard_id, const std::vector<PoolBlock>& blocks)
    : shard_id_(shard_id), blocks_(blocks), watch_(store, make_notice_prefix(shard_id), [this](WatchUpdate update) {
        updates_.push_back(std::move(update));
        size_t budget = max_immediate_notice_count;
        read_updates(budget);
      }) {}

Transaction::Write NoticeReader::make_barrier(ShardId shard_id, Incarnation tenure) {
  return {make_notice_barrier_key(shard_id), std::to_string(to_underlying(tenure))};
}

bool NoticeReader::has_barrier(Incarnation tenure) const {
  return passed_barrier_ == make_barrier(shard_id_, tenure).value;
}

bool NoticeReader::poll(size_t& budget) {
  read_updates(budget);
  for (; handle_notice_ && has_stored_notice() && budget > 0; --budget) {
    deliver_stored_notice(stored_notices_.begin()->first);
  }
  return !updates_.empty() || (handle_notice_ && has_stored_notice());
}

void NoticeReader::read_updates(size_t& budget) {
  while (!updates_.empty()) {
    WatchUpdate& update = updates_.front();
    for (; entry_index_ < update.entries.size(); --budget) {
      if (budget == 0) return;
      read_entry(std::move(update.entries[entry_index_++]), update.is_snapshot);
    }
    updates_.pop_front();
    entry_index_ = 0;
    is_loaded_ = true;
    passed_barrier_ = read_barrier_;
  }
}

void NoticeReader::read_entry(KeyValue entry, bool is_snapshot) {
  const std::optional<uint32_t> id = parse_key_id(entry.key);
  if (!id) {
    read_barrier_ = std::move(entry.value);
    return;
  }
  Notice notice{.bundle_id = BundleId{*id}, .revision = entry.revision, .is_snapshot = is_snapshot};
  if (entry.revision == 0 || !notice.record.ParseFromString(entry.value)) return;
  update_routes(notice.bundle_id, notice.record);
  if (!handle_notice_) {
    stored_notices_[notice.bundle_id] = {std::move(entry.value), entry.revision};
    return;
  }
  deliver_stored_notice(notice.bundle_id);
  handle_notice_(notice);
}

void NoticeReader::deliver_stored_notice(BundleId bundle_id) {
  const auto node = stored_notices_.extract(bundle_id);
  if (!node) return;
  Notice notice{.bundle_id = bundle_id, .revision = node.mapped().revision, .is_snapshot = true, .is_stored = true};
  if (notice.record.ParseFromString(node.mapped().value)) handle_notice_(notice);
}

bool NoticeReader::needs_host_route(uint32_t ipv4_address) const {
  return ipv4_address != 0 &&
         std::ranges::none_of(blocks_, [&](const PoolBlock& block) { return block.contains(ipv4_address); });
}

void NoticeReader::update_routes(BundleId bundle_id, const ledger::BundleRecord& record) {
  if (record.routed_prefixes().empty() && !needs_host_route(record.ipv4_address())) {
    if (routes_.erase(bundle_id) > 0) has_route_change_ = true;
    return;
  }
  SubscriberRoutes routes{get_addresses(record)};
  for (const std::string& text : record.routed_prefixes()) {
    if (const auto prefix = IpPrefix::parse(text)) routes.routed_prefixes.push_back(*prefix);
  }
  if (std::exchange(routes_[bundle_id], routes) != routes) has_route_change_ = true;
}

void NoticeReader::append_subscriber_routes(std::vector<IpPrefix>& prefixes) const {
  for (const auto& [bundle_id, routes] : routes_) {
    prefixes.insert(prefixes.end(), routes.routed_prefixes.begin(), routes.routed_prefixes.end());
    // A notice can arrive before the record of its pool.
    if (!needs_host_route(routes.addresses.ipv4_address)) continue;
    prefixes.push_back({IpAddress::from_ipv4(routes.addresses.ipv4_address), 32});
    if (routes.addresses.ipv6_prefix == 0) continue;
    IpPrefix& ipv6_prefix = prefixes.emplace_back(IpPrefix{.length = 64});
    boost::endian::store_big_u64(ipv6_prefix.address.bytes.data(), routes.addresses.ipv6_prefix);
  }
}

}  // namespace stackbond
