#pragma once

#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/rpc_loop.h"

namespace stackbond::etcd {

// Reads the TLS files. Throws std::runtime_error if one is unreadable.
std::shared_ptr<grpc::ChannelCredentials> load_credentials(const EtcdOptions& options);

// Returns a channel that opens a TCP connection of its own at its first call. Replace it after a failure: it tries
// again only after a long delay, because gRPC 1.51 can leak the socket of a channel that is destroyed while it retries.
Channel create_channel(const std::string& endpoint, const std::shared_ptr<grpc::ChannelCredentials>& credentials);

}  // namespace stackbond::etcd
