#include "gateway/daemon/gateway_daemon.h"
#include "net/daemon_main.h"

int main(int argument_count, char** arguments) {
  const auto load_config = [](const stackbond::ConfigFile& file) {
    return std::bind_front(stackbond::run_gateway, stackbond::read_gateway_config(file));
  };
  return stackbond::run_daemon_main(
      argument_count, arguments,
      {"stackbond-gateway", "The edge between a stackbond group and the core network.", load_config});
}
