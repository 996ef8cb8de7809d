#pragma once

#include <deque>
#include <functional>
#include <map>

#include "lab/simulator/core_model.h"
#include "lab/simulator/simulation_plan.h"
#include "lab/simulator/virtual_process.h"
#include "ledger/records.pb.h"
#include "ledger/shard_layout.h"
#include "wire/management.pb.h"
#include "wire/secure_stream.h"

namespace stackbond::lab {

// The servers, the gateways and the ledger of a simulation, and an operator's access to them.
class VirtualGroup {
 public:
  // Receives nothing if the connection closed first. It is not called while the process is paused or has no power.
  using ResponseHandler = std::function<void(std::optional<management::Response>)>;

  // Starts every process. `core_port` receives the subscribers' packets that reach the core.
  VirtualGroup(const SimulationPlan& plan, CorePort& core_port);

  // Binds the next address of the site's shard, as `stackbondctl add subscriber` does.
  void add_subscriber(size_t site_index, const Key& public_key);
  [[nodiscard]] ledger::BundleRecord read_bundle_record(size_t site_index) const;
  [[nodiscard]] ledger::ShardRecord read_shard_record(ShardId shard_id) const;
  void write_bundle_record(size_t site_index, const ledger::BundleRecord& record);
  // Returns, for each server, the number of bundles that the ledger assigns to it.
  [[nodiscard]] std::vector<size_t> count_bundles() const;

  // Sends a management query from a host that no partition affects.
  void query_process(FabricHost host, const management::Request& request, ResponseHandler handle_response);

  [[nodiscard]] VirtualProcess& get_process(FabricHost host);
  // Every process uses this keyring.
  [[nodiscard]] GroupKeyring& get_keyring() { return group_key_; }
  [[nodiscard]] const Key& get_public_key() const { return identity_.public_key; }

  const HostLayout layout;
  Infrastructure infrastructure;
  std::deque<VirtualServer> servers;
  std::deque<VirtualGateway> gateways;
  CoreModel core;

 private:
  struct Query {
    SecureStream stream;
    // Empty once it was sent.
    std::optional<std::string> request;
    ResponseHandler handle_response;
  };

  [[nodiscard]] std::string format_zone_name(FabricHost host) const;
  [[nodiscard]] ServerOptions make_server_options(const SimulationPlan& plan, size_t index) const;
  void handle_query_data(StreamId stream_id, ByteView data);
  void finish_query(StreamId stream_id, std::optional<management::Response> response);

  // One for each shard, in order.
  std::vector<PoolBlock> blocks_;
  SeededRandom random_;
  GroupKeyring group_key_;
  KeyPair identity_;
  HostClock operator_clock_;
  VirtualThread operator_thread_;
  StreamEndpoint operator_streams_;
  std::map<StreamId, Query> queries_;
};

}  // namespace stackbond::lab
