#pragma once

#include <functional>
#include <map>

#include "group/partition_cache.h"
#include "ledger/fenced_records.h"
#include "server/server_options.h"
#include "server/shard_witness.h"
#include "server/worker_messages.h"
#include "wire/stream_acceptor.h"

namespace stackbond {

// Answers management queries. The state of a bundle's channels comes from its worker. The gateways reach
// the ShardWitness through the same listener.
class QueryService {
 public:
  using RecordSource = std::function<void(const management::RecordRequest&, management::RecordPage&)>;
  // Fills owned_bundle_ids.
  using BundleSource = std::function<void(management::Response&)>;
  // Applies the fence, and adds to awarded_bundle_ids.
  using FenceHandler = std::function<void(const management::Fence&, management::Response&)>;

  QueryService(const ServerOptions& options, StreamTransport& streams, ControlContext& context,
               const PartitionCache& cache, std::function<void(management::ServerStatus&)> fill_status,
               std::function<void(uint16_t worker_index, WorkerCommand)> post_command);

  void set_record_source(RecordSource fill_record_page) { fill_record_page_ = std::move(fill_record_page); }
  void set_bundle_source(BundleSource fill_owned_ids) { fill_owned_ids_ = std::move(fill_owned_ids); }
  void set_fence_handler(FenceHandler apply_fence) { apply_fence_ = std::move(apply_fence); }
  void handle_event(BundlesQueried event);
  StreamAcceptor& get_acceptor() { return acceptor_; }
  [[nodiscard]] const ShardWitness& get_witness() const { return witness_; }

 private:
  struct Query {
    management::Response response;
    size_t pending_worker_count = 0;
  };

  bool handle_request(StreamId stream_id, const SecureStream& stream, ByteView message);
  void respond_if_complete(StreamId stream_id);

  const ControlContext& context_;
  const PartitionCache& cache_;
  uint16_t worker_count_;
  std::function<void(management::ServerStatus&)> fill_status_;
  std::function<void(uint16_t, WorkerCommand)> post_command_;
  RecordSource fill_record_page_;
  BundleSource fill_owned_ids_;
  FenceHandler apply_fence_;
  FencedRecords fenced_records_;
  ShardWitness witness_;
  StreamAcceptor acceptor_;
  // A connection has one query at a time.
  std::map<StreamId, Query> queries_;
};

}  // namespace stackbond
