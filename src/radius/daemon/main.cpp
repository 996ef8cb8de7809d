#include "net/daemon_main.h"
#include "radius/daemon/service.h"

int main(int argument_count, char** arguments) {
  const auto load_config = [](const stackbond::ConfigFile& file) {
    return std::bind_front(stackbond::radius::run_service, stackbond::radius::read_config(file));
  };
  return stackbond::run_daemon_main(argument_count, arguments,
                                    {"stackbond-radius", "Connects a stackbond group to RADIUS servers.", load_config});
}
