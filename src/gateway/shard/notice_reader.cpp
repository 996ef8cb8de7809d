#include "gateway/shard/notice_reader.h"

#include <algorithm>
#include <bit>

#include "ledger/shard_notice.h"

namespace stackbond {
namespace {

// An ordinary update takes effect at once, whatever backlog the thread's other shards have.
constexpr size_t max_immediate_notice_count = 16;
// The holder and the standby announce a change within this time of each other.
constexpr Duration max_announcement_skew = timing::stall_timeout;

bool is_nested_prefix(const IpPrefix& prefix, const IpPrefix& outer) {
  const bool is_ipv4 = outer.address.is_ipv4();
  if (prefix.address.is_ipv4() != is_ipv4 || prefix.length <= outer.length) return false;
  return outer.length <= (is_ipv4 ? std::countl_zero(prefix.address.to_ipv4() ^ outer.address.to_ipv4())
                                  : std::countl_zero(prefix.address.get_word(0) ^ outer.address.get_word(0)));
}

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
    passed_revision_ = read_revision_;
  }
}

void NoticeReader::read_entry(KeyValue entry, bool is_snapshot) {
  read_revision_ = std::max(read_revision_, entry.revision);
  const std::optional<uint32_t> id = parse_key_id(entry.key);
  if (!id) {
    read_barrier_ = std::move(entry.value);
    return;
  }
  Notice notice{.bundle_id = BundleId{*id}, .revision = entry.revision, .is_snapshot = is_snapshot};
  if (entry.revision == 0 || !notice.record.ParseFromString(entry.value)) return;
  update_routes(notice.bundle_id, notice.record);
  notice_values_[notice.bundle_id] = entry.value;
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
  const bool has_routes = !record.routed_prefixes().empty() || needs_host_route(record.ipv4_address());
  if (!has_routes && !routes_.contains(bundle_id)) return;
  SubscriberRoutes routes{get_addresses(record), get_ipv6_prefix(record)};
  for (const std::string& text : record.routed_prefixes()) {
    if (const auto prefix = IpPrefix::parse(text)) routes.routed_prefixes.push_back(*prefix);
  }
  const SubscriberRoutes previous = std::exchange(routes_[bundle_id], routes);
  if (previous != routes || !has_routes) has_route_change_ = true;
  if (!has_routes) routes_.erase(bundle_id);
  add_nested_prefixes(bundle_id, routes.routed_prefixes, previous.routed_prefixes);
  add_nested_prefixes(bundle_id, previous.routed_prefixes, routes.routed_prefixes);
}

void NoticeReader::add_nested_prefixes(BundleId bundle_id, const std::vector<IpPrefix>& prefixes,
                                       const std::vector<IpPrefix>& outer_prefixes) {
  for (const IpPrefix& prefix : prefixes) {
    if (std::ranges::any_of(outer_prefixes, [&](const IpPrefix& outer) { return is_nested_prefix(prefix, outer); }))
      nested_prefixes_.emplace(bundle_id, NestedPrefix{prefix});
  }
}

bool NoticeReader::take_route_change(TimePoint now) {
  for (auto& [bundle_id, nested] : nested_prefixes_)
    nested.expiry_time = std::min(nested.expiry_time, now + max_announcement_skew);
  const size_t expired_count =
      std::erase_if(nested_prefixes_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  return std::exchange(has_route_change_, false) || expired_count > 0;
}

void NoticeReader::export_routed_prefixes(management::CachedRecord& cached) const {
  cached.set_notice_revision(passed_revision_);
  if (const auto value = notice_values_.find(BundleId{cached.bundle_id()}); value != notice_values_.end())
    cached.set_notice(value->second);
}

void NoticeReader::append_subscriber_routes(bool is_preferred, std::vector<IpPrefix>& prefixes) const {
  for (const auto& [bundle_id, routes] : routes_) {
    const ptrdiff_t start_index = std::ssize(prefixes);
    prefixes.insert(prefixes.end(), routes.routed_prefixes.begin(), routes.routed_prefixes.end());
    for (auto [nested, end] = nested_prefixes_.equal_range(bundle_id); nested != end; ++nested) {
      prefixes.erase(std::remove(prefixes.begin() + start_index, prefixes.end(), nested->second.prefix),
                     prefixes.end());
      if (is_preferred) prefixes.push_back(nested->second.prefix);
    }
    // A notice can arrive before the record of its pool.
    if (!needs_host_route(routes.addresses.ipv4_address)) continue;
    prefixes.push_back({IpAddress::from_ipv4(routes.addresses.ipv4_address), 32});
    if (routes.addresses.ipv6_prefix != 0) prefixes.push_back(routes.ipv6_prefix);
  }
}

}  // namespace stackbond
