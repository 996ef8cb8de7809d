#pragma once

#include <nss.h>

namespace stackbond {

// Makes this process ignore /etc/nsswitch.conf. A static glibc crashes in shared modules such as libnss_systemd.
inline void select_builtin_name_services() { __nss_configure_lookup("passwd", "files"); }

}  // namespace stackbond
