#pragma once

// `stackbond-agent status` reads one JSON object from an abstract Unix socket. Its name derives from the agent's
// device, which is unique in a network namespace just as the socket is. The status holds no secret, so any local user
// may ask.

#include <functional>
#include <string>

#include "net/event_loop.h"

namespace stackbond {

class StatusSocket {
 public:
  // Logs a warning, and serves nothing, if another process has the name.
  StatusSocket(EventLoop& loop, const std::string& device, std::function<std::string()> format_status);

 private:
  FileDescriptor descriptor_;
};

// Returns the status of the agent that has `device`, as text or as JSON. Throws std::runtime_error.
std::string query_agent_status(const std::string& device, bool is_json);

}  // namespace stackbond
