#pragma once

#include <net/if.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <set>

#include "gateway/core_port.h"
#include "gateway/daemon/core_port_config.h"
#include "gateway/daemon/core_programs.h"
#include "gateway/daemon/device_guard.h"
#include "gateway/daemon/segmentation_devices.h"
#include "gateway/daemon/tc_filter.h"
#include "net/route_query.h"

namespace stackbond {

// What differs between the kinds of core port: where the programs are attached, and how packets are written.
class CoreLink {
 public:
  virtual ~CoreLink() = default;

  // Attaches the program that takes the downstream packets, in place of that of a crashed process.
  virtual void start_receiving() = 0;
  // Returns the descriptor without which that program gets no packets, if there is one. Requires start_receiving().
  [[nodiscard]] virtual std::optional<int> find_receive_descriptor() const { return std::nullopt; }
  // Sets the deadline and writes the packets, whose results start as `failed`. Calls with different values of
  // `thread_index` may be concurrent.
  virtual void write_packets(size_t thread_index, std::span<CorePacket* const> packets,
                             const WriteOptions& options) = 0;
  [[nodiscard]] virtual uint32_t get_router_count() const { return 1; }
  [[nodiscard]] virtual bool lacks_default_route(uint32_t /*router_index*/) const { return false; }
  [[nodiscard]] virtual std::string get_router_name(uint32_t router_index) const = 0;
  // Returns this host's address toward the router, if probes to it reach the programs.
  [[nodiscard]] virtual std::optional<IpAddress> find_local_address(uint32_t /*router_index*/) const {
    return std::nullopt;
  }
  [[nodiscard]] bool has_lost_default_route() const { return has_lost_default_route_; }
  // These two have the latest result of find_silent_drop_cause(). They are thread-safe.
  [[nodiscard]] bool may_drop_silently() const { return may_drop_silently_; }
  [[nodiscard]] std::string get_silent_drop_cause() const {
    const std::scoped_lock lock(mutex_);
    return silent_drop_cause_;
  }
  // See DeviceGuard::get_monitored_indexes(). Only the caller of refresh_state() may call it.
  [[nodiscard]] std::set<unsigned> list_monitored_indexes() const {
    std::set<unsigned> indexes;
    for (const DeviceGuard& guard : device_guards_)
      indexes.insert(guard.get_monitored_indexes().begin(), guard.get_monitored_indexes().end());
    return indexes;
  }
  // Returns whether a packet that the deadline filter drops has the result `failed`.
  [[nodiscard]] virtual bool reports_filter_drops() const { return false; }
  // Returns the index of the core_thread whose deadline applies to `thread_index`.
  [[nodiscard]] virtual size_t get_deadline_index(size_t thread_index) const { return thread_index; }
  // Returns the addresses of both ends.
  [[nodiscard]] virtual std::vector<IpAddress> list_addresses() const { return {}; }
  [[nodiscard]] const std::set<unsigned>& get_interface_indexes() const { return interface_indexes_; }
  // Called periodically on a thread that may wait for the kernel. Throws std::runtime_error if the link is unusable for
  // good.
  virtual void refresh_state() {
    for (const TcFilter& filter : filters_) filter.check_attachment();
    check_devices();
    if (segmentation_devices_) segmentation_devices_->check_state();
    std::vector<IpAddress> routers = query_.list_default_routers();
    has_lost_default_route_ = routers.empty() && !default_routers_.empty();
    if (!routers.empty()) default_routers_ = std::move(routers);
  }

 protected:
  RouteQuery& get_route_query() { return query_; }
  // Returns the routers of the latest IPv4 default route that BIRD has installed.
  [[nodiscard]] const std::vector<IpAddress>& get_default_routers() const { return default_routers_; }
  // Call it before receive_frame or receive_tun is attached.
  void open_segmentation_devices(const CorePrograms& programs) { segmentation_devices_.emplace(programs); }
  void attach_filter(const std::string& device_name, TcFilter::Hook hook, uint32_t handle, int program_descriptor,
                     TcFilter::NeighbourQueues neighbour_queues = TcFilter::NeighbourQueues::keep) {
    filters_.emplace_back(device_name, hook, handle, program_descriptor, neighbour_queues);
    interface_indexes_.insert(if_nametoindex(device_name.c_str()));
  }
  void guard_device(const std::string& device_name) { device_guards_.emplace_back(device_name); }

 private:
  void check_devices() {
    std::string cause;
    for (DeviceGuard& guard : device_guards_) cause = std::max(cause, guard.check_devices());
    may_drop_silently_ = !cause.empty();
    const std::scoped_lock lock(mutex_);
    silent_drop_cause_ = cause;
  }

  std::optional<SegmentationDevices> segmentation_devices_;
  std::deque<TcFilter> filters_;
  std::set<unsigned> interface_indexes_;
  std::deque<DeviceGuard> device_guards_;
  std::atomic<bool> may_drop_silently_ = false;
  mutable std::mutex mutex_;
  std::string silent_drop_cause_;
  RouteQuery query_;
  std::vector<IpAddress> default_routers_;
  std::atomic<bool> has_lost_default_route_ = false;
};

// `programs` must outlive the result. `inherited` is closed, or a previous process's receive descriptor. Each throws
// std::invalid_argument or std::runtime_error.
std::unique_ptr<CoreLink> open_core_link(const IpLinkConfig& config, const CorePrograms& programs, size_t thread_count,
                                         FileDescriptor inherited);
std::unique_ptr<CoreLink> open_core_link(const TunLinkConfig& config, const CorePrograms& programs, size_t thread_count,
                                         FileDescriptor inherited);
std::unique_ptr<CoreLink> open_core_link(const GeneveLinkConfig& config, const CorePrograms& programs,
                                         size_t thread_count, FileDescriptor inherited);

}  // namespace stackbond
