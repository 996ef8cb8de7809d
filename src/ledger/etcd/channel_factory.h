#pragma once

#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/rpc_loop.h"

namespace stackbond::etcd {

// Reads the TLS files. Throws std::runtime_error if one is unreadable.
std::shared_ptr<grpc::ChannelCredentials> load_credentials(const EtcdOptions& options);

// Returns a channel that opens a TCP connection of its own at its first call.
Channel create_channel(const std::string& endpoint, const std::shared_ptr<grpc::ChannelCredentials>& credentials);

}  // namespace stackbond::etcd
