#pragma once

#include <functional>
#include <optional>

#include "base/address.h"
#include "lab/deployment/network_namespace.h"
#include "lab/scenario/plan.h"
#include "net/event_loop.h"
#include "net/tun_device.h"

namespace stackbond::lab {

// The kernel TCP connections of one site. The site's end and the core's end each have a network namespace whose only
// route leads into a TUN device, and the caller carries the packets between the two.
class BulkTcpSite {
 public:
  struct Handlers {
    // A kernel sent `packet` in `direction`, for the connection whose data flows in `connection`.
    std::function<void(Direction direction, Direction connection, MutableByteView packet)> handle_packet;
    std::function<void(Direction connection, size_t size)> handle_data_read;
  };

  // `loop` must not run after the destruction of this object. Throws std::runtime_error.
  BulkTcpSite(EventLoop& loop, const IpAddress& site_address, PerDirection<bool> has_connection, Handlers handlers);
  BulkTcpSite(const BulkTcpSite&) = delete;
  BulkTcpSite& operator=(const BulkTcpSite&) = delete;
  ~BulkTcpSite() = default;

  // Opens or aborts the connections.
  void set_online(bool is_online);
  void deliver_packet(Direction direction, ByteView packet);

 private:
  struct Host {
    NetworkNamespace network_namespace;
    IpAddress address;
    std::optional<TunDevice> device;
  };

  struct Connection {
    FileDescriptor listener;
    FileDescriptor sender;
    FileDescriptor receiver;
  };

  [[nodiscard]] Host& get_source(Direction direction) { return direction == Direction::up ? site_ : core_; }
  [[nodiscard]] Host& get_destination(Direction direction) { return direction == Direction::up ? core_ : site_; }
  void open_device(Direction direction);
  void read_device(Direction direction);
  void start_listening(Direction direction);
  void connect_sender(Direction direction);
  void accept_receiver(Direction direction);
  void write_data(Direction direction);
  void read_data(Direction direction);
  void abort_socket(FileDescriptor& socket);

  EventLoop& loop_;
  Handlers handlers_;
  Host site_;
  Host core_;
  PerDirection<Connection> connections_;
};

}  // namespace stackbond::lab
