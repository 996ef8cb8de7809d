#pragma once

#include <functional>
#include <memory>

#include "ledger/etcd/supervisor.pb.h"
#include "supervisor/daemon/supervisor_config.h"

namespace stackbond::supervisor {

// Answers holders of a ledger certificate on the member's supervisor port.
class SupervisorService {
 public:
  // Called on gRPC's threads.
  using RequestHandler = std::function<Status(const Request&)>;

  // Throws std::runtime_error if it cannot listen.
  SupervisorService(const SupervisorConfig& config, RequestHandler handle_request);
  ~SupervisorService();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond::supervisor
