#include "net/bpf/tcp_timer_backport.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <tcp_timers.skel.h>

#include <fstream>

#include "net/socket_calls.h"
#include "net/tcp_timer_options.h"

namespace stackbond {
namespace {

// The program implements only setsockopt(), so another process's copy of it does not change the result.
bool has_native_options() {
  int value = 0;
  socklen_t size = sizeof value;
  const FileDescriptor socket = open_socket(IpAddress::from_ipv4(0), SOCK_STREAM);
  return getsockopt(socket.get(), IPPROTO_TCP, tcp_rto_min_option, &value, &size) == 0;
}

FileDescriptor open_own_control_group() {
  constexpr std::string_view unified_prefix = "0::";
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with(unified_prefix)) continue;
    const std::string path = "/sys/fs/cgroup" + line.substr(unified_prefix.size());
    return FileDescriptor(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + path));
  }
  throw std::runtime_error("the process is in no control group of version 2");
}

}  // namespace

TcpTimerBackport::TcpTimerBackport() : object_(nullptr, tcp_timers_bpf__destroy) {
  if (has_native_options()) return;
  try {
    const FileDescriptor group = open_own_control_group();
    object_.reset(tcp_timers_bpf__open_and_load());
    if (!object_) throw_system_error("cannot load the BPF program (it needs CAP_BPF and CAP_NET_ADMIN)");
    object_->links.set_tcp_timer = bpf_program__attach_cgroup(object_->progs.set_tcp_timer, group.get());
    if (object_->links.set_tcp_timer == nullptr) throw_system_error("cannot attach the BPF program");
  } catch (const std::runtime_error& error) {
    spdlog::warn("a lost packet can stall a trunk for 200 ms, because TCP's timers stay at their defaults: {}",
                 error.what());
  }
}

}  // namespace stackbond
