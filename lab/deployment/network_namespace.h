#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/deployment/files.h"
#include "net/tun_device.h"

namespace stackbond::lab {

// Throws std::runtime_error naming each missing one of CAP_NET_ADMIN, CAP_SYS_ADMIN and /dev/net/tun.
void require_lab_privileges();

// Removes `name` from `ip netns`, if it exists.
void remove_namespace_name(const std::string& name);

// A new network namespace whose loopback interface is up. Every function throws std::runtime_error on failure.
class NetworkNamespace {
 public:
  // With a `name`, `ip netns` lists the namespace until the destructor runs. Without one, the kernel removes it when
  // this process and the processes inside it have ended, however they end.
  explicit NetworkNamespace(std::string name = {});
  NetworkNamespace(const NetworkNamespace&) = delete;
  NetworkNamespace& operator=(const NetworkNamespace&) = delete;
  ~NetworkNamespace();

  // Calls `function` with the calling thread inside the namespace. Sockets and TUN devices that it opens stay there.
  void run_inside(const std::function<void()>& function) const;
  // Runs one `ip` command per element, such as "link set lo up".
  void run_ip_commands(const std::vector<std::string>& commands) const;
  // `key` is relative to /proc/sys/net, such as "ipv4/ip_forward".
  void set_sysctl(std::string_view key, std::string_view value) const;
  // Lets TCP buffers grow enough for windows of 16 MiB and more. The default congestion control stays the host's.
  void configure_bulk_tcp() const;
  [[nodiscard]] TunDevice open_tun_device(const std::string& device_name) const;

  [[nodiscard]] const std::string& get_name() const { return name_; }
  // Returns a path by which other processes can open the namespace.
  [[nodiscard]] std::filesystem::path get_path() const { return get_descriptor_path(descriptor_); }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  std::string name_;
  FileDescriptor descriptor_;
};

}  // namespace stackbond::lab
