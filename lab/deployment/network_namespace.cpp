#include "lab/deployment/network_namespace.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <array>

#include "lab/deployment/process.h"
#include "net/network_namespace.h"

namespace stackbond::lab {
namespace {

constexpr const char* tun_path = "/dev/net/tun";
constexpr const char* thread_namespace_path = "/proc/thread-self/ns/net";

std::filesystem::path get_named_namespace_path(const std::string& name) { return "/run/netns/" + name; }

}  // namespace

void require_lab_privileges() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  check_system_call(syscall(SYS_capget, &header, capabilities.data()), "capget");

  std::vector<std::string> missing;
  if ((capabilities[0].effective & CAP_TO_MASK(CAP_NET_ADMIN)) == 0) missing.emplace_back("CAP_NET_ADMIN");
  if ((capabilities[0].effective & CAP_TO_MASK(CAP_SYS_ADMIN)) == 0) missing.emplace_back("CAP_SYS_ADMIN");
  if (access(tun_path, R_OK | W_OK) != 0) missing.push_back(fmt::format("read and write access to {}", tun_path));
  if (!missing.empty()) {
    throw std::runtime_error(
        fmt::format("the lab creates network namespaces and TUN devices, and lacks {}; run it as "
                    "root, and start a container with --privileged",
                    fmt::join(missing, " and ")));
  }
}

void remove_namespace_name(const std::string& name) {
  const std::filesystem::path path = get_named_namespace_path(name);
  umount2(path.c_str(), MNT_DETACH);
  unlink(path.c_str());
}

NetworkNamespace::NetworkNamespace(std::string name) : name_(std::move(name)) {
  {
    const NetworkNamespaceScope restore_scope(thread_namespace_path);
    check_system_call(unshare(CLONE_NEWNET), "cannot create a network namespace");
    descriptor_ = open_file(thread_namespace_path, O_RDONLY);
  }
  // A new namespace inherits the host's IPv4 settings.
  for (const std::string_view scope : {"all", "default"}) {
    set_sysctl(fmt::format("ipv4/conf/{}/rp_filter", scope), "0");
    set_sysctl(fmt::format("ipv4/conf/{}/send_redirects", scope), "0");
  }
  set_sysctl("ipv4/ip_forward", "0");
  set_sysctl("ipv6/conf/default/accept_dad", "0");
  set_sysctl("ipv6/conf/default/router_solicitations", "0");
  run_ip_commands({"link set lo up"});
  if (!name_.empty())
    run_inside([&] { run_checked_command({"ip", "netns", "attach", name_, std::to_string(gettid())}); });
}

NetworkNamespace::~NetworkNamespace() {
  if (!name_.empty()) remove_namespace_name(name_);
}

void NetworkNamespace::run_inside(const std::function<void()>& function) const {
  const NetworkNamespaceScope scope(get_path());
  function();
}

void NetworkNamespace::run_ip_commands(const std::vector<std::string>& commands) const {
  run_checked_command({"ip", "-batch", "-"}, this, fmt::format("{}\n", fmt::join(commands, "\n")));
}

void NetworkNamespace::set_sysctl(std::string_view key, std::string_view value) const {
  run_inside([&] { write_text_file(fmt::format("/proc/sys/net/{}", key), value); });
}

void NetworkNamespace::configure_bulk_tcp() const {
  set_sysctl("ipv4/tcp_rmem", "4096 131072 67108864");
  set_sysctl("ipv4/tcp_wmem", "4096 16384 67108864");
  set_sysctl("ipv4/tcp_no_metrics_save", "1");
}

TunDevice NetworkNamespace::open_tun_device(const std::string& device_name) const {
  const NetworkNamespaceScope scope(get_path());
  return TunDevice(device_name);
}

}  // namespace stackbond::lab
