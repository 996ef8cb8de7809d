#include <spdlog/spdlog.h>

#include <fstream>
#include <mutex>

#include "gateway/daemon/core_link.h"
#include "net/tun_device.h"

namespace stackbond {
namespace {

// Exchanges packets with the host's routing table.
class TunLink final : public CoreLink {
 public:
  TunLink(const std::string& device_name, const CorePrograms& programs, FileDescriptor inherited)
      : programs_(programs),
        device_name_(device_name),
        device_(device_name, /*allows_segmentation=*/false, std::move(inherited)) {
    open_segmentation_devices(programs);
    attach_filter(device_name, TcFilter::Hook::ingress, 1, programs.get_program_descriptor(CoreProgram::deadline_tun));
    device_.bring_up(/*queue_length=*/1);
    if (std::ifstream("/proc/sys/net/ipv4/conf/" + device_name + "/forwarding").get() == '0') {
      spdlog::warn("no path probe returns until net.ipv4.ip_forward is 1: device={}", device_name);
    }
  }

  void start_receiving() override {
    attach_filter(device_name_, TcFilter::Hook::egress, 1, programs_.get_program_descriptor(CoreProgram::receive_tun));
  }

  [[nodiscard]] std::optional<int> find_receive_descriptor() const override { return device_.get_descriptor(); }

  void write_packets(size_t /*thread_index*/, std::span<CorePacket* const> packets,
                     const WriteOptions& options) override {
    const std::scoped_lock lock(mutex_);
    programs_.set_deadline(0, options.deadline);
    for (CorePacket* packet : packets) {
      if (device_.write_packet(packet->packet)) packet->result = WriteResult::written;
    }
  }

  [[nodiscard]] std::string get_router_name(uint32_t /*router_index*/) const override { return device_name_; }
  [[nodiscard]] size_t get_deadline_index(size_t /*thread_index*/) const override { return 0; }

 private:
  const CorePrograms& programs_;
  std::string device_name_;
  TunDevice device_;
  // The deadline filter cannot tell the writers of a TUN device apart.
  std::mutex mutex_;
};

}  // namespace

std::unique_ptr<CoreLink> open_core_link(const TunLinkConfig& config, const CorePrograms& programs,
                                         size_t /*thread_count*/, FileDescriptor inherited) {
  return std::make_unique<TunLink>(config.device, programs, std::move(inherited));
}

}  // namespace stackbond
