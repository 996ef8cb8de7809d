#pragma once

// The members' supervisors store the versions of their disks in the ledger. A client that keeps running while the
// members stop can therefore tell a returning member whether its disk is an old copy. See journal/ledger_recovery.md.

#include <string_view>
#include <vector>

#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/rpc_loop.h"
#include "ledger/etcd/supervisor.pb.h"
#include "ledger/store.h"

namespace stackbond::etcd {

// Holds a supervisor.DiskState. It is outside ledger_prefix, so no backup has it.
inline constexpr std::string_view disk_state_key = "/stackbond/disk_state";
inline constexpr const char* supervisor_method = "/stackbond.supervisor.Supervisor/Exchange";
inline constexpr Duration witness_report_interval = 250ms;

// Keeps in `merged` the highest version of each disk of the newer cluster.
void merge_disk_versions(supervisor::DiskState& merged, const supervisor::DiskState& state);

// Reports the highest versions that it has seen to every supervisor while the ledger has no quorum.
class DiskWitness {
 public:
  DiskWitness(RpcLoop& loop, const EtcdOptions& options);

  // `update` is from a watch of disk_state_key.
  void handle_update(const WatchUpdate& update);
  TimePoint poll(TimePoint now, bool has_quorum);

 private:
  struct Supervisor {
    std::string address;
    // Null after a failure.
    Channel channel;
    CallHandle call;
    TimePoint call_time;
  };

  void send_report(Supervisor& supervisor, TimePoint now);

  RpcLoop& loop_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  std::vector<Supervisor> supervisors_;
  supervisor::Request report_;
  TimePoint next_report_time_ = distant_past;
};

}  // namespace stackbond::etcd
