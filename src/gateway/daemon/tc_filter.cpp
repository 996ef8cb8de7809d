#include "gateway/daemon/tc_filter.h"

#include <bpf/libbpf.h>
#include <fmt/core.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "gateway/daemon/core_programs.h"

namespace stackbond {
namespace {

// Precedes the filters that tc numbers by itself.
constexpr uint32_t filter_priority = 47;

bpf_tc_hook make_hook(int interface_index, TcFilter::Hook hook) {
  return {.sz = sizeof(bpf_tc_hook),
          .ifindex = interface_index,
          .attach_point = hook == TcFilter::Hook::egress ? BPF_TC_EGRESS : BPF_TC_INGRESS};
}

bpf_tc_opts make_filter_options(uint32_t handle) {
  return {.sz = sizeof(bpf_tc_opts), .handle = handle, .priority = filter_priority};
}

// A second filter would replace the first, whose gateway could then write after its deadline. The lock is an abstract
// socket, which the kernel releases when its process ends.
FileDescriptor lock_filter(const std::string& device_name, TcFilter::Hook hook, uint32_t handle) {
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(&address.sun_path[1], sizeof address.sun_path - 1, "stackbond-filter/{}/{}/{}", device_name,
                   static_cast<int>(hook), handle);
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return lock;
  if (errno != EADDRINUSE) throw_system_error("cannot lock the tc filter of " + device_name);
  throw std::invalid_argument(
      fmt::format("another gateway uses {}: gateways share a device only with Geneve and different ports in "
                  "core_port.local_address",
                  device_name));
}

}  // namespace

TcFilter::TcFilter(std::string device_name, Hook hook, uint32_t handle, int program_descriptor,
                   NeighbourQueues neighbour_queues)
    : device_name_(std::move(device_name)),
      interface_index_(static_cast<int>(if_nametoindex(device_name_.c_str()))),
      hook_(hook),
      handle_(handle) {
  if (interface_index_ == 0) throw_system_error("cannot find the device " + device_name_);
  lock_ = lock_filter(device_name_, hook, handle);
  if (neighbour_queues == NeighbourQueues::discard) netlink_.emplace().remove_unresolved_neighbours(interface_index_);
  bpf_tc_hook native_hook = make_hook(interface_index_, hook);
  const int result = bpf_tc_hook_create(&native_hook);
  check_bpf_call(result == -EEXIST ? 0 : result, "cannot add a clsact qdisc to " + device_name_);
  bpf_tc_opts options = make_filter_options(handle);
  options.prog_fd = program_descriptor;
  options.flags = BPF_TC_F_REPLACE;
  check_bpf_call(bpf_tc_attach(&native_hook, &options), "cannot attach a tc filter to " + device_name_);
  program_id_ = options.prog_id;
  // An ingress qdisc has the handle of clsact. It accepts an egress filter too, and applies it to incoming packets.
  if (hook == Hook::egress && is_attached(Hook::ingress)) {
    detach_program();
    throw std::runtime_error(device_name_ +
                             " has an ingress qdisc, which cannot filter output: replace it with clsact");
  }
}

TcFilter::~TcFilter() {
  try {
    if (netlink_) netlink_->remove_unresolved_neighbours(interface_index_);
    detach_program();
  } catch (const std::exception& error) {
    spdlog::warn("the tc filter stays on {}: {}", device_name_, error.what());
  }
}

bool TcFilter::is_attached(Hook hook) const {
  const bpf_tc_hook native_hook = make_hook(interface_index_, hook);
  bpf_tc_opts options = make_filter_options(handle_);
  return bpf_tc_query(&native_hook, &options) == 0 && options.prog_id == program_id_;
}

void TcFilter::check_attachment() const {
  if (!is_attached(hook_))
    throw std::runtime_error(fmt::format("the device {} or its tc filter was removed", device_name_));
}

void TcFilter::detach_program() const {
  const bpf_tc_hook native_hook = make_hook(interface_index_, hook_);
  const bpf_tc_opts options = make_filter_options(handle_);
  bpf_tc_detach(&native_hook, &options);
}

}  // namespace stackbond
