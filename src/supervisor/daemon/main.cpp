#include "net/daemon_main.h"
#include "supervisor/daemon/supervisor.h"

int main(int argument_count, char** arguments) {
  const auto load_config = [](const stackbond::ConfigFile& file) {
    return std::bind_front(stackbond::supervisor::run_supervisor, stackbond::supervisor::read_supervisor_config(file));
  };
  return stackbond::run_daemon_main(
      argument_count, arguments,
      {"stackbond-ledger", "Runs one etcd member of a stackbond group's ledger.", load_config});
}
