#include "supervisor/member_client.h"

#include <fmt/ranges.h>

#include "ledger/etcd/channel_factory.h"
#include "ledger/etcd/disk_witness.h"
#include "ledger/etcd/etcd_api.pb.h"
#include "ledger/etcd/page_range.h"
#include "ledger/keys.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration quorum_probe_timeout = 1s;
constexpr Duration membership_change_timeout = 2s;
// TCP's retransmission backoff would outlast the end of a partition, so a connection this silent is replaced.
constexpr Duration reconnect_timeout = 3s;
// etcd reads its whole database for a hash.
constexpr Duration hash_timeout = 20s;

std::vector<std::string> list_client_endpoints(const etcd_cluster::Member& member) {
  std::vector<std::string> endpoints;
  for (const std::string& url : member.peer_urls()) {
    std::optional<SocketAddress> address = SocketAddress::parse(url.substr(url.rfind('/') + 1));
    if (!address) continue;
    address->port -= static_cast<uint16_t>(Port::peer);
    endpoints.push_back(address->to_string());
  }
  return endpoints;
}

}  // namespace

// It is within ledger_prefix, so a restore keeps it.
std::string make_admission_key(const std::string& endpoint) {
  return fmt::format("{}ledger_members/{}", ledger_prefix, endpoint);
}

class MemberClient::Connections {
 public:
  explicit Connections(const EtcdOptions& options)
      : endpoints_(options.endpoints), credentials_(etcd::load_credentials(options)) {}

  [[nodiscard]] const std::vector<std::string>& get_endpoints() const { return endpoints_; }
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

  std::string get_error(const std::string& address) { return connections_[address].error; }

  template <typename Response, typename Message>
  std::map<std::string, Response> call_members(const std::vector<std::string>& endpoints, Port port, const char* method,
                                               const Message& request, Duration timeout,
                                               etcd::Leader leader = etcd::Leader::required) {
    const TimePoint deadline = read_monotonic_clock() + timeout;
    last_error_ = fmt::format("no response within {} s", to_seconds(timeout));
    std::map<std::string, Response> responses;
    std::vector<etcd::CallHandle> calls;
    size_t pending_count = endpoints.size();
    for (const std::string& endpoint : endpoints) {
      Connection* connection = &get_connection(get_member_address(endpoint, port));
      connection->error = last_error_;
      const auto handle_response = [&, endpoint, connection](const grpc::Status& status, Response& response) {
        --pending_count;
        connection->last_response_time = read_monotonic_clock();
        connection->error = status.error_message();
        if (status.ok()) {
          responses[endpoint] = std::move(response);
        } else {
          last_error_ = fmt::format("{}: {}", endpoint, status.error_message());
        }
      };
      calls.push_back(loop_.start_call<Response>(connection->channel, method, request, handle_response, leader));
    }
    while (pending_count > 0 && read_monotonic_clock() < deadline) loop_.run_once(deadline);
    return responses;
  }

  template <typename Response, typename Message>
  Response call_etcd(const std::string& endpoint, const std::string& name, const Message& request,
                     etcd::Leader leader = etcd::Leader::required) {
    const std::string method = "/etcdserverpb." + name;
    auto responses =
        call_members<Response>({endpoint}, Port::client, method.c_str(), request, membership_change_timeout, leader);
    if (responses.empty()) throw std::runtime_error(fmt::format("etcd's {} failed: {}", name, last_error_));
    return std::move(responses.begin()->second);
  }

 private:
  struct Connection {
    etcd::Channel channel;
    TimePoint last_response_time = distant_past;
    // Empty if the latest call succeeded.
    std::string error;
  };

  Connection& get_connection(const std::string& address) {
    Connection& connection = connections_[address];
    const TimePoint now = read_monotonic_clock();
    // A call on a failed channel ends at once, so nothing would poll gRPC's own reconnection to its end.
    if (now - connection.last_response_time >= reconnect_timeout ||
        connection.channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
      connection = {etcd::create_channel(address, credentials_), now};
    }
    return connection;
  }

  std::vector<std::string> endpoints_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  etcd::RpcLoop loop_;
  std::map<std::string, Connection> connections_;
  std::string last_error_;
};

MemberClient::MemberClient(const EtcdOptions& options) : connections_(std::make_unique<Connections>(options)) {}

MemberClient::~MemberClient() = default;

std::map<std::string, Status> MemberClient::call_supervisors(const Request& request, Duration timeout) {
  return connections_->call_members<Status>(connections_->get_endpoints(), Port::supervisor, etcd::supervisor_method,
                                            request, timeout);
}

std::optional<Status> MemberClient::call_supervisor(const std::string& endpoint, const Request& request,
                                                    Duration timeout) {
  auto statuses =
      connections_->call_members<Status>({endpoint}, Port::supervisor, etcd::supervisor_method, request, timeout);
  return statuses.empty() ? std::nullopt : std::optional(std::move(statuses.begin()->second));
}

std::map<std::string, etcd_cluster::StatusResponse> MemberClient::query_etcd_statuses(Duration timeout) {
  return connections_->call_members<etcd_cluster::StatusResponse>(
      connections_->get_endpoints(), Port::client, "/etcdserverpb.Maintenance/Status", etcd_cluster::Empty(), timeout,
      etcd::Leader::optional);
}

bool MemberClient::is_responsive(const std::string& endpoint, Port port, Duration timeout) {
  const auto responses = connections_->call_members<etcd_cluster::StatusResponse>(
      {endpoint}, port, "/etcdserverpb.Maintenance/Status", etcd_cluster::Empty(), timeout, etcd::Leader::optional);
  return !responses.empty();
}

std::optional<etcd_cluster::HashResponse> MemberClient::query_hash(const std::string& endpoint, int64_t revision) {
  etcd_cluster::HashRequest request;
  request.set_revision(revision);
  const auto responses = connections_->call_members<etcd_cluster::HashResponse>(
      {endpoint}, Port::client, "/etcdserverpb.Maintenance/HashKV", request, hash_timeout, etcd::Leader::optional);
  return responses.empty() ? std::nullopt : std::optional(responses.begin()->second);
}

std::vector<std::string> MemberClient::list_member_endpoints(const std::string& endpoint) {
  const auto list = connections_->call_etcd<etcd_cluster::MemberListResponse>(
      endpoint, "Cluster/MemberList", etcd_cluster::Empty(), etcd::Leader::optional);
  std::vector<std::string> endpoints;
  for (const etcd_cluster::Member& member : list.members())
    std::ranges::move(list_client_endpoints(member), std::back_inserter(endpoints));
  return endpoints;
}

std::string MemberClient::describe_failure(const std::string& endpoint, Port port) {
  const std::string address = get_member_address(endpoint, port);
  return fmt::format("{} does not answer ({})", address, connections_->get_error(address));
}

void MemberClient::store_disk_state(const std::string& endpoint, const DiskState& state, Duration timeout) {
  etcdserverpb::PutRequest request;
  request.set_key(std::string(etcd::disk_state_key));
  request.set_value(state.SerializeAsString());
  connections_->call_members<etcd_cluster::Empty>({endpoint}, Port::client, "/etcdserverpb.KV/Put", request, timeout);
}

bool MemberClient::transfer_leadership(const std::string& endpoint, const std::string& target_endpoint,
                                       Duration timeout) {
  auto statuses = connections_->call_members<etcd_cluster::StatusResponse>(
      {endpoint, target_endpoint}, Port::client, "/etcdserverpb.Maintenance/Status", etcd_cluster::Empty(), timeout);
  if (statuses.size() < 2 || statuses[endpoint].leader_id() != statuses[endpoint].header().member_id()) return false;
  etcd_cluster::MemberRequest request;
  request.set_id(statuses[target_endpoint].header().member_id());
  const auto responses = connections_->call_members<etcd_cluster::Empty>(
      {endpoint}, Port::client, "/etcdserverpb.Maintenance/MoveLeader", request, timeout);
  return !responses.empty();
}

bool MemberClient::has_quorum() { return find_quorum(connections_->get_endpoints()); }

bool MemberClient::find_quorum(const std::vector<std::string>& endpoints) {
  etcdserverpb::RangeRequest probe;
  probe.set_key(std::string(ledger_prefix));
  const auto responses = connections_->call_members<etcdserverpb::RangeResponse>(
      endpoints, Port::client, "/etcdserverpb.KV/Range", probe, quorum_probe_timeout);
  if (!responses.empty()) quorum_endpoint_ = responses.begin()->first;
  return !responses.empty();
}

const std::string& MemberClient::find_quorum_without(const std::string& endpoint) {
  std::vector<std::string> others = connections_->get_endpoints();
  std::erase(others, endpoint);
  if (!find_quorum(others))
    throw std::runtime_error("the other members have no quorum: " + connections_->get_last_error());
  return quorum_endpoint_;
}

std::vector<std::string> MemberClient::read_values(std::string_view prefix) {
  etcdserverpb::RangeRequest request;
  request.set_key(std::string(prefix));
  request.set_range_end(etcd::make_range_end(request.key()));
  const auto response =
      connections_->call_etcd<etcdserverpb::RangeResponse>(find_quorum_without(""), "KV/Range", request);
  std::vector<std::string> values;
  for (const etcdserverpb::KeyValue& entry : response.kvs()) values.push_back(entry.value());
  return values;
}

std::string MemberClient::read_admission(const std::string& endpoint) {
  etcdserverpb::RangeRequest request;
  request.set_key(make_admission_key(endpoint));
  const auto response =
      connections_->call_etcd<etcdserverpb::RangeResponse>(find_quorum_without(endpoint), "KV/Range", request);
  return response.kvs().empty() ? "" : response.kvs(0).value();
}

void MemberClient::write_admission(const std::string& endpoint, std::string_view value) {
  etcdserverpb::PutRequest request;
  request.set_key(make_admission_key(endpoint));
  request.set_value(std::string(value));
  connections_->call_etcd<etcd_cluster::Empty>(find_quorum_without(endpoint), "KV/Put", request);
}

// etcd 3.4 answers MemberList from local state. The linearizable read before it makes that state current.
etcd_cluster::MemberListResponse MemberClient::read_members_without(const std::string& endpoint) {
  return connections_->call_etcd<etcd_cluster::MemberListResponse>(find_quorum_without(endpoint), "Cluster/MemberList",
                                                                   etcd_cluster::Empty());
}

std::vector<std::string> MemberClient::list_learner_endpoints(const std::string& own_endpoint) {
  const auto list = read_members_without(own_endpoint);
  const auto learner = std::ranges::find_if(list.members(), &etcd_cluster::Member::is_learner);
  return learner == list.members().end() ? std::vector<std::string>() : list_client_endpoints(*learner);
}

std::optional<etcd_cluster::Member> MemberClient::find_member(const std::string& endpoint) {
  const auto list = read_members_without(endpoint);
  for (const etcd_cluster::Member& member : list.members()) {
    if (std::ranges::count(member.peer_urls(), get_member_url(endpoint, Port::peer)) > 0) return member;
  }
  return std::nullopt;
}

bool MemberClient::remove_member(const std::string& endpoint) {
  const auto member = find_member(endpoint);
  if (!member) return false;
  etcd_cluster::MemberRequest request;
  request.set_id(member->id());
  connections_->call_etcd<etcd_cluster::Empty>(quorum_endpoint_, "Cluster/MemberRemove", request);
  return true;
}

std::string MemberClient::add_learner(const std::string& endpoint) {
  if (find_member(endpoint)) throw std::runtime_error(endpoint + " is already a member");
  const std::string own_url = get_member_url(endpoint, Port::peer);
  etcd_cluster::MemberAddRequest request;
  request.add_peer_urls(own_url);
  request.set_is_learner(true);
  const auto response =
      connections_->call_etcd<etcd_cluster::MemberAddResponse>(quorum_endpoint_, "Cluster/MemberAdd", request);
  std::vector<std::string> entries;
  for (const etcd_cluster::Member& member : response.members()) {
    for (const std::string& url : member.peer_urls()) {
      entries.push_back(fmt::format("{}={}", url == own_url ? endpoint : std::to_string(member.id()), url));
    }
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

void MemberClient::promote_member(const std::string& endpoint) {
  const auto member = find_member(endpoint);
  if (!member || !member->is_learner()) return;
  etcd_cluster::MemberRequest request;
  request.set_id(member->id());
  connections_->call_etcd<etcd_cluster::Empty>(quorum_endpoint_, "Cluster/MemberPromote", request);
}

}  // namespace stackbond::supervisor
