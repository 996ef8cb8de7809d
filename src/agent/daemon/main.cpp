#include "agent/daemon/agent_daemon.h"
#include "net/daemon_main.h"

int main(int argument_count, char** arguments) {
  const auto load_config = [](const stackbond::ConfigFile& file) {
    return std::bind_front(stackbond::run_agent, stackbond::read_agent_config(file));
  };
  return stackbond::run_daemon_main(
      argument_count, arguments,
      {"stackbond-agent", "Bonds the uplinks of a site into one connection to a stackbond group.", load_config});
}
