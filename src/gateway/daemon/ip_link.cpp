#include <fmt/core.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "gateway/daemon/core_link.h"
#include "gateway/daemon/frame_writer.h"
#include "net/native_address.h"
#include "net/route_query.h"
#include "net/socket_calls.h"

namespace stackbond {
namespace {

struct Router {
  NextHop next_hop;
  std::string device_name;
  IpAddress local_address;
  // The Ethernet address, or 0 while it is unknown.
  std::atomic<uint64_t> link_address = 0;
  std::atomic<bool> lacks_default_route = false;
};

// Unlike a route, an address exists while its link is down.
void find_router_interface(Router& router) {
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "cannot list the interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  const IpAddress& address = router.next_hop.address;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != get_address_family(address) ||
        (entry->ifa_flags & IFF_BROADCAST) == 0) {
      continue;
    }
    router.local_address = from_native_address(entry->ifa_addr).address;
    const IpAddress mask = from_native_address(entry->ifa_netmask).address;
    const auto differs = [&](size_t index) {
      return ((router.local_address.get_word(index) ^ address.get_word(index)) & mask.get_word(index)) != 0;
    };
    if (differs(0) || differs(1) || router.local_address == address) continue;
    // An address may have a label, such as "eth0:1".
    router.device_name = std::string(entry->ifa_name, std::strcspn(entry->ifa_name, ":"));
    router.next_hop.interface_index = if_nametoindex(router.device_name.c_str());
    return;
  }
  throw std::runtime_error(
      fmt::format("core_port.routers: {} is on no Ethernet network of this host", address.to_string()));
}

// Exchanges plain IP packets with routers, without the host's routing table.
class IpLink final : public CoreLink {
 public:
  IpLink(const IpLinkConfig& config, const CorePrograms& programs, size_t thread_count)
      : programs_(programs), routers_(config.routers.size()) {
    for (size_t index = 0; index < routers_.size(); ++index) {
      routers_[index].next_hop.address = config.routers[index];
      find_router_interface(routers_[index]);
      device_names_.insert(routers_[index].device_name);
    }
    while (writers_.size() < thread_count) writers_.emplace_back(programs, writers_.size());
    open_segmentation_devices(programs);
    for (const std::string& name : device_names_) {
      attach_filter(name, TcFilter::Hook::egress, 1, programs.get_program_descriptor(CoreProgram::deadline));
      guard_device(name);
    }
  }

  void start_receiving() override {
    for (const std::string& name : device_names_)
      attach_filter(name, TcFilter::Hook::ingress, 1, programs_.get_program_descriptor(CoreProgram::receive_frame));
  }

  void write_packets(size_t thread_index, std::span<CorePacket* const> packets, const WriteOptions& options) override {
    const Router& router = routers_[options.path_index % routers_.size()];
    const uint64_t link_address = router.link_address.load(std::memory_order_relaxed);
    if (link_address == 0) return;
    writers_[thread_index].write_packets(packets, router.next_hop.interface_index, link_address, options.deadline);
  }

  // The filter runs inside the write.
  [[nodiscard]] bool reports_filter_drops() const override { return true; }
  [[nodiscard]] uint32_t get_router_count() const override { return static_cast<uint32_t>(routers_.size()); }

  [[nodiscard]] bool lacks_default_route(uint32_t router_index) const override {
    return routers_[router_index].lacks_default_route;
  }
  [[nodiscard]] std::string get_router_name(uint32_t router_index) const override {
    return routers_[router_index].next_hop.address.to_string();
  }
  [[nodiscard]] std::optional<IpAddress> find_local_address(uint32_t router_index) const override {
    return routers_[router_index].local_address;
  }

  [[nodiscard]] std::vector<IpAddress> list_addresses() const override {
    std::vector<IpAddress> addresses;
    for (const Router& router : routers_)
      addresses.insert(addresses.end(), {router.next_hop.address, router.local_address});
    return addresses;
  }

  void refresh_state() override {
    CoreLink::refresh_state();
    refresh_default_routes();
    for (Router& router : routers_) {
      std::optional<EthernetLink> link = get_route_query().find_link(router.next_hop);
      if (!link) {
        // The kernel resolves and confirms only the neighbours to which it sends itself.
        get_route_query().request_resolution(router.next_hop);
        link = get_route_query().find_link(router.next_hop);
      }
      const uint64_t link_address = link ? boost::endian::load_big_u48(link->destination.data()) : 0;
      if (router.link_address.exchange(link_address) == link_address) continue;
      spdlog::log(link ? spdlog::level::info : spdlog::level::warn,
                  "{} the Ethernet address of a router: router={} device={}", link ? "resolved" : "lost",
                  router.next_hop.address.to_string(), router.device_name);
    }
  }

 private:
  [[nodiscard]] bool is_default_router(const Router& router) const {
    return std::ranges::count(get_default_routers(), router.next_hop.address) > 0;
  }

  // Without any default route, no failed router can have returned, so the state stays.
  void refresh_default_routes() {
    if (std::ranges::none_of(routers_, [&](const Router& router) { return is_default_router(router); })) return;
    for (Router& router : routers_) router.lacks_default_route = !is_default_router(router);
  }

  const CorePrograms& programs_;
  std::vector<Router> routers_;
  std::set<std::string> device_names_;
  // Indexed by thread.
  std::vector<FrameWriter> writers_;
};

}  // namespace

std::unique_ptr<CoreLink> open_core_link(const IpLinkConfig& config, const CorePrograms& programs, size_t thread_count,
                                         FileDescriptor /*inherited*/) {
  return std::make_unique<IpLink>(config, programs, thread_count);
}

}  // namespace stackbond
