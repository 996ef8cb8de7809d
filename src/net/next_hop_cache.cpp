#include "net/next_hop_cache.h"

#include <cerrno>

#include "base/prefetch.h"
#include "net/netlink_request.h"

namespace stackbond {
namespace {

constexpr size_t slot_count = size_t{1} << 15;
// With one slot for each hash, the flows that share it would evict each other for ever.
constexpr size_t set_size = 4;
constexpr uint64_t state_mask = 0xffff;
// A lookup costs as much as the cache saves on about four datagrams. Lower states count the uses of a flow.
constexpr uint64_t lookup_state = 3;
constexpr uint64_t unusable_state = lookup_state + 1;
// Higher states are indexes of entries.
constexpr uint64_t first_entry_state = unusable_state + 1;
constexpr size_t max_entry_count = 1024;

// Limits lookups to about 5% of a thread, also after a route change has emptied the table.
constexpr Duration lookup_interval = 200us;
constexpr int lookup_burst_count = 32;
// The kernel does not report every change of a neighbour's state.
constexpr Duration refresh_interval = 5s;
constexpr Duration missing_link_refresh_interval = 250ms;
// Bounds the rate of queries while the tables keep changing.
constexpr Duration change_refresh_delay = 10ms;

constexpr unsigned get_group_bit(rtnetlink_groups group) { return 1U << (group - 1); }
constexpr unsigned monitored_groups = RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE |
                                      RTMGRP_IPV4_IFADDR | RTMGRP_IPV4_RULE | get_group_bit(RTNLGRP_IPV6_RULE) |
                                      get_group_bit(RTNLGRP_NEXTHOP);

}  // namespace

NextHopCache::NextHopCache()
    : route_monitor_(open_netlink_socket(SOCK_NONBLOCK, monitored_groups)),
      slots_(slot_count),
      lookup_budget_(lookup_interval, lookup_burst_count) {}

void NextHopCache::read_changes(TimePoint now) {
  constexpr int max_notification_count = 256;
  bool has_neighbour_change = false;
  bool has_route_change = false;
  for (int count = 0; count < max_notification_count; ++count) {
    nlmsghdr header{};
    if (recv(mnl_socket_get_fd(route_monitor_.get()), &header, sizeof header, 0) < 0 && errno != ENOBUFS) break;
    (header.nlmsg_type == RTM_NEWNEIGH || header.nlmsg_type == RTM_DELNEIGH ? has_neighbour_change : has_route_change) =
        true;
  }
  if (has_route_change) {
    std::ranges::fill(slots_, 0);
    entries_.clear();
  }
  if (has_route_change || has_neighbour_change) {
    for (Entry& entry : entries_) entry.link.reset();
    are_queried_links_outdated_ = true;
    next_refresh_time_ = std::min(next_refresh_time_, now + change_refresh_delay);
  }
  refresh_links(now);
}

void NextHopCache::refresh_links(TimePoint now) {
  if (queried_links_.valid()) {
    if (queried_links_.wait_for(0s) != std::future_status::ready) return;
    const std::vector<std::optional<EthernetLink>> links = queried_links_.get();
    for (size_t index = 0; index < links.size() && !are_queried_links_outdated_; ++index) {
      entries_[index].link = links[index];
      if (!links[index]) next_refresh_time_ = std::min(next_refresh_time_, now + missing_link_refresh_interval);
    }
  }
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + refresh_interval;
  are_queried_links_outdated_ = false;
  queried_links_ = std::async(std::launch::async, [this, entries = entries_] {
    std::vector<std::optional<EthernetLink>> links;
    links.reserve(entries.size());
    for (const Entry& entry : entries) links.push_back(link_query_.find_link(entry.next_hop));
    return links;
  });
}

void NextHopCache::prefetch_entry(const DatagramPath& path) const {
  prefetch_line(&slots_[hash_path(path) % slot_count]);
}

// An unknown flow replaces one that has no lookup yet, or else any of its set.
uint64_t& NextHopCache::find_slot(uint64_t hash) {
  const size_t first_index = hash % slot_count;
  uint64_t* replaced = &slots_[first_index];
  for (size_t way = 0; way < set_size; ++way) {
    uint64_t& slot = slots_[first_index ^ way];
    if ((slot ^ hash) <= state_mask) return slot;
    if ((slot & state_mask) < std::min(*replaced & state_mask, unusable_state)) replaced = &slot;
  }
  return *replaced;
}

const NextHopCache::Entry* NextHopCache::find_entry(const DatagramPath& path, TimePoint now) {
  const uint64_t hash = hash_path(path);
  uint64_t& slot = find_slot(hash);
  uint64_t state = (slot ^ hash) <= state_mask ? slot & state_mask : 0;
  if (state < lookup_state) {
    ++state;
  } else if (state == lookup_state && lookup_budget_.try_acquire_token(now)) {
    state = resolve_flow(path);
  }
  slot = (hash & ~state_mask) | state;
  if (state < first_entry_state) return nullptr;

  const Entry& entry = entries_[state - first_entry_state];
  return entry.link ? &entry : nullptr;
}

uint64_t NextHopCache::resolve_flow(const DatagramPath& path) {
  const std::optional<NextHop> next_hop = route_query_.find_next_hop(path);
  if (!next_hop) return unusable_state;
  const size_t index = std::ranges::find(entries_, *next_hop, &Entry::next_hop) - entries_.begin();
  if (index == max_entry_count) return unusable_state;
  if (index == entries_.size()) {
    entries_.push_back({*next_hop});
    next_refresh_time_ = distant_past;
  }
  return first_entry_state + index;
}

}  // namespace stackbond
