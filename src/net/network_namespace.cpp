#include "net/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

#include "base/check.h"

namespace stackbond {
namespace {

FileDescriptor open_namespace(const std::string& path) {
  const std::string action = "cannot open the network namespace " + path;
  return FileDescriptor(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), action));
}

}  // namespace

void enter_network_namespace(const std::string& name) {
  const FileDescriptor descriptor = open_namespace(name.starts_with('/') ? name : "/run/netns/" + name);
  const std::string action = "cannot enter the network namespace " + name + ", which needs CAP_SYS_ADMIN";
  check_system_call(setns(descriptor.get(), CLONE_NEWNET), action);
}

NetworkNamespaceScope::NetworkNamespaceScope(const std::string& name)
    : previous_namespace_(open_namespace("/proc/thread-self/ns/net")) {
  enter_network_namespace(name);
}

NetworkNamespaceScope::~NetworkNamespaceScope() {
  const int result = setns(previous_namespace_.get(), CLONE_NEWNET);
  STACKBOND_CHECK(result == 0);
}

}  // namespace stackbond
