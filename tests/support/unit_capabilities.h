#pragma once

#include <linux/capability.h>
#include <sys/syscall.h>

#include <array>

#include "net/file_descriptor.h"

namespace stackbond {

// The verifier is stricter without CAP_PERFMON and CAP_SYS_ADMIN, which the systemd units do not grant.
class UnitCapabilities {
 public:
  UnitCapabilities() {
    check_system_call(syscall(SYS_capget, &header_, original_.data()), "capget");
    auto reduced = original_;
    reduced[0].effective &= CAP_TO_MASK(CAP_NET_ADMIN) | CAP_TO_MASK(CAP_NET_RAW);
    reduced[1].effective &= CAP_TO_MASK(CAP_BPF);
    check_system_call(syscall(SYS_capset, &header_, reduced.data()), "capset");
  }
  UnitCapabilities(const UnitCapabilities&) = delete;
  UnitCapabilities& operator=(const UnitCapabilities&) = delete;
  ~UnitCapabilities() { syscall(SYS_capset, &header_, original_.data()); }

 private:
  __user_cap_header_struct header_{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> original_{};
};

}  // namespace stackbond
