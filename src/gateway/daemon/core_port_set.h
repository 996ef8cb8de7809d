#pragma once

#include <memory>

#include "gateway/daemon/address_policy.h"
#include "gateway/daemon/core_interface.h"
#include "gateway/daemon/core_port_config.h"
#include "net/file_descriptor.h"

namespace stackbond {

// A gateway's connection to the core, with one port for each thread. Thread-safe; each port belongs to one thread.
class CorePortSet {
 public:
  static constexpr size_t max_thread_count = 64;

  // Both use the network namespace of the calling thread, and throw std::invalid_argument or std::runtime_error. Until
  // start_receiving(), the program of a crashed process goes on counting. `inherited` may be its receive descriptor.
  CorePortSet(const CorePortConfig& config, size_t thread_count, FileDescriptor inherited = {});
  void start_receiving();
  ~CorePortSet();

  [[nodiscard]] CoreInterface& get_port(size_t thread_index);
  // Of the BPF array of core_slot.
  [[nodiscard]] int get_slot_descriptor() const;
  // See CoreLink::find_receive_descriptor().
  [[nodiscard]] std::optional<int> find_receive_descriptor() const;

  // The host does not receive the packets for a pool, even for an address that no bundle has, unless it is reserved.
  void add_pool(const IpPrefix& prefix);
  void remove_pool(const IpPrefix& prefix);
  // A host may keep its ports open after it has left the group, so no address is removed.
  void add_group_addresses(std::span<const IpAddress> addresses);
  void add_published_address(const IpAddress& address);
  // See CorePort::find_route_loss().
  void record_route_loss(const RouteLoss& loss);
  // Returns another pointer after each change.
  [[nodiscard]] std::shared_ptr<const AddressPolicy> get_address_policy() const;
  // See find_silent_drop_cause(). Unless it is empty, every write fails.
  [[nodiscard]] std::string get_silent_drop_cause() const;

 private:
  class Port;
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace stackbond
