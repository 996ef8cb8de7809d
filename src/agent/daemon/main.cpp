#include <malloc.h>
#include <sys/auxv.h>

#include "agent/daemon/agent_daemon.h"
#include "agent/daemon/enrolment_command.h"
#include "agent/daemon/name_services.h"
#include "agent/daemon/status_socket.h"
#include "net/daemon_main.h"

int main(int argument_count, char** arguments) {
  // A static program has no interpreter.
  if (getauxval(AT_BASE) == 0) stackbond::select_builtin_name_services();
  // Each source port has large buffers. With a fixed threshold, glibc maps them separately and returns them when the
  // port closes. Its default would move them to the heap, which then fragments.
  mallopt(M_MMAP_THRESHOLD, 32 << 10);
  const auto load_config = [](const stackbond::ConfigFile& file) {
    return std::bind_front(stackbond::run_agent, stackbond::read_agent_config(file));
  };
  const auto query_status = [](const std::optional<std::string>& device, bool is_json) {
    return stackbond::query_agent_status(device.value_or(stackbond::AgentConfig().device), is_json);
  };
  return stackbond::run_daemon_main(
      argument_count, arguments,
      {"stackbond-agent", "Bonds the uplinks of a site into one connection to a stackbond group.", load_config,
       query_status, stackbond::add_enrolment_command});
}
