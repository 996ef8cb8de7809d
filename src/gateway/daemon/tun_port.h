#pragma once

#include "gateway/daemon/core_interface.h"
#include "net/tun_device.h"

namespace stackbond {

// Exchanges plain IP packets with the host's routing table.
class TunPort final : public CoreInterface {
 public:
  // Throws std::system_error.
  explicit TunPort(const std::string& device_name);

  void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override;
  [[nodiscard]] int get_descriptor() const override { return device_.get_descriptor(); }
  bool read_packets(size_t max_count, const BatchHandler& handle_batch) override;
  uint64_t take_drop_count() override;

 private:
  TunDevice device_;
  std::string device_name_;
  uint64_t device_drop_count_ = 0;
  // One batch.
  std::array<Bytes, 32> buffers_;
  std::vector<ByteView> received_packets_;
};

}  // namespace stackbond
