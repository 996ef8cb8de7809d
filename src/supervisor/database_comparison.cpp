#include "supervisor/database_comparison.h"

#include <algorithm>

#include "supervisor/member_client.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration revision_query_timeout = 500ms;

struct ComparedPeer {
  std::string endpoint;
  bool is_leader = false;
  int64_t revision = 0;
};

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
      peers.push_back({peer_endpoint, status.leader_id() == status.header().member_id(), status.header().revision()});
  }
  if (peers.size() + 1 < majority) return DatabaseVerdict::unconfirmed;
  // A damaged database may also have a wrong revision, so the compared one is the highest that a majority of others
  // has.
  std::ranges::sort(peers, std::greater(), &ComparedPeer::revision);
  const int64_t revision = std::min(own_header.revision(), peers[std::min(majority, peers.size()) - 1].revision);
  std::ranges::stable_sort(peers, {}, &ComparedPeer::is_leader);

  const auto own_hash = client.query_hash(own_address, revision);
  if (!own_hash) return DatabaseVerdict::unconfirmed;
  std::map<uint32_t, size_t> counts_by_hash{{own_hash->hash(), 1}};
  for (const ComparedPeer& peer : peers) {
    const auto hash = client.query_hash(peer.endpoint, revision);
    if (!hash || hash->compact_revision() != own_hash->compact_revision()) continue;
    if (++counts_by_hash[hash->hash()] >= majority)
      return hash->hash() == own_hash->hash() ? DatabaseVerdict::confirmed : DatabaseVerdict::damaged;
  }
  return counts_by_hash.size() > 1 ? DatabaseVerdict::disputed : DatabaseVerdict::unconfirmed;
}

}  // namespace stackbond::supervisor
