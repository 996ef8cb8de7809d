#include "ledger/etcd/disk_witness.h"

#include "ledger/etcd/channel_factory.h"
#include "ledger/etcd/member_ports.h"

namespace stackbond::etcd {
namespace {

// After this long the connection is replaced: TCP's retransmission backoff would outlast the end of a partition.
constexpr Duration report_timeout = 8 * witness_report_interval;

}  // namespace

void merge_disk_versions(supervisor::DiskState& merged, const supervisor::DiskState& state) {
  if (state.cluster().generation() > merged.cluster().generation()) merged = state;
  if (state.cluster().generation() != merged.cluster().generation()) return;
  for (const auto& [endpoint, version] : state.disk_versions()) {
    uint64_t& merged_version = (*merged.mutable_disk_versions())[endpoint];
    merged_version = std::max(merged_version, version);
  }
}

DiskWitness::DiskWitness(RpcLoop& loop, const EtcdOptions& options)
    : loop_(loop), credentials_(load_credentials(options)) {}

void DiskWitness::handle_update(const WatchUpdate& update) {
  for (const KeyValue& entry : update.entries) {
    supervisor::DiskState state;
    if (state.ParseFromString(entry.value)) merge_disk_versions(*report_.mutable_witnessed_state(), state);
  }
}

TimePoint DiskWitness::poll(TimePoint now, bool has_quorum) {
  if (has_quorum) supervisors_.clear();
  if (has_quorum || !report_.has_witnessed_state()) return no_deadline;
  if (now < next_report_time_) return next_report_time_;
  if (supervisors_.empty()) {
    for (const auto& [endpoint, version] : report_.witnessed_state().disk_versions()) {
      if (const auto address = supervisor::find_member_address(endpoint, supervisor::Port::supervisor))
        supervisors_.push_back({*address});
    }
  }
  for (Supervisor& supervisor : supervisors_) {
    if (!supervisor.call || now >= supervisor.call_time + report_timeout) send_report(supervisor, now);
  }
  return next_report_time_ = now + witness_report_interval;
}

void DiskWitness::send_report(Supervisor& supervisor, TimePoint now) {
  if (supervisor.call || !supervisor.channel) supervisor.channel = create_channel(supervisor.address, credentials_);
  const auto handle_response = [&supervisor](const grpc::Status& status, const supervisor::Status&) {
    if (!status.ok()) supervisor.channel.reset();
    supervisor.call.reset();
  };
  supervisor.call_time = now;
  supervisor.call =
      loop_.start_call<supervisor::Status>(supervisor.channel, supervisor_method, report_, handle_response);
}

}  // namespace stackbond::etcd
