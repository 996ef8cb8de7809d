#include "supervisor/database_comparison.h"

#include <algorithm>
#include <thread>

#include "supervisor/member_client.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration revision_query_timeout = 500ms;

struct ComparedPeer {
  std::string endpoint;
  bool is_leader = false;
  int64_t revision = 0;
  uint64_t commit_index = 0;
};

// Returns the revision of the member at `address` after it has applied the log up to `index`, or nothing if that takes
// too long.
std::optional<int64_t> query_revision_after(EtcdOptions options, const std::string& address, uint64_t index) {
  options.endpoints = {address};
  MemberClient client(options);
  bool has_applied = false;
  for (const TimePoint deadline = read_monotonic_clock() + 1s; read_monotonic_clock() < deadline;) {
    const auto statuses = client.query_etcd_statuses(revision_query_timeout);
    if (statuses.empty()) break;
    const etcd_cluster::StatusResponse& status = statuses.begin()->second;
    // etcd reads the revision before the index, so only the next answer has it.
    if (has_applied) return status.header().revision();
    has_applied = status.raft_applied_index() >= index;
    if (!has_applied) std::this_thread::sleep_for(20ms);
  }
  return std::nullopt;
}

}  // namespace

DatabaseVerdict compare_database(EtcdOptions options, const std::string& endpoint, Port client_port) {
  const size_t majority = options.endpoints.size() / 2 + 1;
  if (majority == 1) return DatabaseVerdict::confirmed;
  const std::string own_address = get_member_address(endpoint, client_port);
  std::ranges::replace(options.endpoints, endpoint, own_address);
  MemberClient client(options);
  auto statuses = client.query_etcd_statuses(revision_query_timeout);
  const auto own_status = statuses.extract(own_address);
  if (!own_status || own_status.mapped().is_learner()) return DatabaseVerdict::unavailable;
  const etcd_cluster::StatusResponse::Header& own_header = own_status.mapped().header();

  std::vector<ComparedPeer> peers;
  for (const auto& [peer_endpoint, status] : statuses) {
    if (status.header().cluster_id() == own_header.cluster_id() && !status.is_learner())
      peers.push_back({peer_endpoint, status.leader_id() == status.header().member_id(), status.header().revision(),
                       status.raft_index()});
  }
  if (peers.size() + 1 < majority) return DatabaseVerdict::unconfirmed;
  // A damaged database may also have a wrong revision, so the compared one is the highest that a majority of others
  // has.
  std::ranges::sort(peers, std::greater(), &ComparedPeer::revision);
  const int64_t peer_revision = peers[std::min(majority, peers.size()) - 1].revision;
  std::optional<int64_t> current_revision = own_header.revision();
  if (own_header.revision() < peer_revision) {
    // With a damaged index, a database skips entries of the log. Its earlier revisions still have the right hash.
    const uint64_t commit_index = std::ranges::max(peers, {}, &ComparedPeer::commit_index).commit_index;
    current_revision = query_revision_after(options, own_address, commit_index);
    if (current_revision && *current_revision < peer_revision)
      return peers.size() >= majority ? DatabaseVerdict::damaged : DatabaseVerdict::disputed;
  }
  const int64_t revision = std::min(current_revision.value_or(own_header.revision()), peer_revision);
  std::ranges::stable_sort(peers, {}, &ComparedPeer::is_leader);

  const auto own_hash = client.query_hash(own_address, revision);
  if (!own_hash) return DatabaseVerdict::unconfirmed;
  std::map<uint32_t, size_t> counts_by_hash{{own_hash->hash(), 1}};
  for (const ComparedPeer& peer : peers) {
    const auto hash = client.query_hash(peer.endpoint, revision);
    if (!hash || hash->compact_revision() != own_hash->compact_revision()) continue;
    if (++counts_by_hash[hash->hash()] < majority) continue;
    if (hash->hash() != own_hash->hash()) return DatabaseVerdict::damaged;
    return current_revision ? DatabaseVerdict::confirmed : DatabaseVerdict::unconfirmed;
  }
  return counts_by_hash.size() > 1 ? DatabaseVerdict::disputed : DatabaseVerdict::unconfirmed;
}

}  // namespace stackbond::supervisor
