#include "net/daemon_main.h"
#include "server/daemon/server_daemon.h"

int main(int argument_count, char** arguments) {
  const auto load_config = [](const stackbond::ConfigFile& file) {
    return std::bind_front(stackbond::run_server, stackbond::read_server_config(file));
  };
  return stackbond::run_daemon_main(argument_count, arguments,
                                    {"stackbond-server", "An access server of a stackbond group.", load_config});
}
