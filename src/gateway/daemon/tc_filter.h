#pragma once

#include <optional>
#include <string>

#include "net/file_descriptor.h"
#include "net/netlink.h"

namespace stackbond {

// A BPF program on a device. It stays attached if the process dies, and the next process replaces it.
class TcFilter {
 public:
  enum class Hook : uint8_t { ingress, egress };
  // `discard` drops the packets that wait for a neighbour's address before the filter replaces another or is removed.
  // They are in front of the hook, and only the program of their own process can judge them.
  enum class NeighbourQueues : uint8_t { keep, discard };

  // `handle` tells the filters of one device and hook apart. Throws std::invalid_argument if a live filter has the same
  // three, and std::runtime_error otherwise.
  TcFilter(std::string device_name, Hook hook, uint32_t handle, int program_descriptor,
           NeighbourQueues neighbour_queues = NeighbourQueues::keep);
  TcFilter(const TcFilter&) = delete;
  TcFilter& operator=(const TcFilter&) = delete;
  ~TcFilter();

  // Throws std::runtime_error if the filter or its device was removed. It may wait for the kernel's RTNL lock.
  void check_attachment() const;

 private:
  [[nodiscard]] bool is_attached(Hook hook) const;
  void detach_program() const;

  std::string device_name_;
  int interface_index_;
  Hook hook_;
  uint32_t handle_;
  uint32_t program_id_ = 0;
  FileDescriptor lock_;
  // Only with NeighbourQueues::discard.
  std::optional<Netlink> netlink_;
};

}  // namespace stackbond
