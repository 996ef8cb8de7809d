#pragma once

#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/deployment/network_namespace.h"
#include "lab/emulator/channel_emulator.h"
#include "net/event_loop.h"

namespace stackbond::lab {

struct AccessChannel {
  // The site's end of the channel.
  TunDevice device;
  ChannelEmulator emulator;
  // The channel carries packets from any address of this address's /24. Replies go to the most recent one.
  uint32_t private_address = 0;
};

// Carries IPv4 packets of any protocol between the sites' interfaces and the namespace in front of the servers, through
// a channel emulator and a NAT per channel, on a thread of its own.
class AccessNetwork {
 public:
  static constexpr size_t max_channels = 128;

  AccessNetwork(const NetworkNamespace& public_namespace, std::vector<AccessChannel> channels);
  AccessNetwork(const AccessNetwork&) = delete;
  AccessNetwork& operator=(const AccessNetwork&) = delete;
  ~AccessNetwork();

  // Thread-safe.
  void add_fault(size_t channel_index, const Fault& fault, TimePoint origin);

 private:
  struct PacketInFlight {
    size_t channel_index = 0;
    Direction direction{};
    Bytes bytes;
  };

  void forward_packets(const std::stop_token& stop_token);
  void read_site_packets(size_t channel_index);
  void read_public_packets();
  void transmit_packet(size_t channel_index, Direction direction, ByteView packet, TimePoint now);
  void deliver_packet(PacketInFlight& packet, TimePoint now);

  TunDevice public_device_;
  // Guards the emulators against add_fault().
  std::mutex mutex_;
  std::vector<AccessChannel> channels_;
  // By arrival time, then in the order of transmission.
  std::multimap<TimePoint, PacketInFlight> packets_;
  EventLoop loop_;
  Notifier stop_notifier_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
