#pragma once

#include <functional>
#include <memory>

#include "ledger/etcd/etcd_api.pb.h"
#include "ledger/etcd/rpc_loop.h"

namespace stackbond::etcd {

// One call of the Watch service. Destroying it cancels the call; either handler may do so.
class WatchStream {
 public:
  using ResponseHandler = std::function<void(etcdserverpb::WatchResponse&)>;
  using CloseHandler = std::function<void(const grpc::Status&)>;

  WatchStream(RpcLoop& loop, const Channel& channel, ResponseHandler handle_response, CloseHandler handle_close);

  void send_request(etcdserverpb::WatchRequest request);

 private:
  struct Call;
  std::shared_ptr<Call> call_;
  CallHandle handle_;
};

}  // namespace stackbond::etcd
