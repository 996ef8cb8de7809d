#pragma once

#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/rpc_loop.h"

namespace stackbond::etcd {

// Reads the TLS files. Throws std::runtime_error if one is unreadable.
std::shared_ptr<grpc::ChannelCredentials> load_credentials(const EtcdOptions& options);

// Returns a channel that opens a TCP connection of its own at its first call. After a failure, it tries again
// `connect_timeout` after the attempt's start, and then less often. gRPC 1.51 leaks the socket of a channel that is
// destroyed while it waits for the peer's HTTP/2 settings, if these arrive before the attempt's timeout.
Channel create_channel(const std::string& endpoint, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                       Duration connect_timeout = 20s);

}  // namespace stackbond::etcd
