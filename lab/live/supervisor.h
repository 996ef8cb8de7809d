#pragma once

#include <list>
#include <nlohmann/json.hpp>
#include <optional>

#include "lab/live/live_lab.h"
#include "lab/live/state_directory.h"

namespace stackbond::lab {

// Control messages are JSON objects, one per packet. A request has "path" and "origin_us", the monotonic time of the
// `fault` call. A reply has "error", which is empty on success.
bool send_control_message(const FileDescriptor& socket, const nlohmann::json& message);
// Blocks. Returns nothing if the peer has closed the socket.
std::optional<nlohmann::json> receive_control_message(const FileDescriptor& socket);

// Runs a lab and serves its control socket until SIGTERM or SIGINT.
class Supervisor {
 public:
  // `signals` is the result of open_termination_signals(). The caller holds the lock of `directory`.
  Supervisor(const Scenario& scenario, StateDirectory& directory, const FileDescriptor& signals);

  // Throws std::runtime_error on a timeout, a signal, or the end of a process.
  void wait_for_sites();
  void serve_requests();

 private:
  struct FaultCall {
    FileDescriptor socket;
    TimePoint end_time;
    size_t earlier_failure_count = 0;
  };

  void run_iteration();
  void accept_fault_call();
  // Returns true if `call` has been answered.
  bool answer_if_complete(const FaultCall& call, TimePoint now);

  LiveLab lab_;
  FileDescriptor listener_;
  EventLoop loop_;
  std::list<FaultCall> calls_;
  bool is_stopping_ = false;
};

}  // namespace stackbond::lab
