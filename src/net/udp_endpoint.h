#pragma once

#include "net/udp_drop_log.h"
#include "net/udp_receiver.h"
#include "net/udp_sender.h"

namespace stackbond {

// A socket with its send queue and its drop log.
class UdpEndpoint {
 public:
  explicit UdpEndpoint(UdpSocket socket, const UdpSenderOptions& options = {})
      : socket_(std::move(socket)), sender_(socket_, options) {}
  UdpEndpoint(const UdpEndpoint&) = delete;
  UdpEndpoint& operator=(const UdpEndpoint&) = delete;

  [[nodiscard]] const UdpSocket& get_socket() const { return socket_; }
  [[nodiscard]] UdpSender& get_sender() { return sender_; }

  // Like UdpReceiver::receive_batches(), but calls `handle_datagram(const ReceivedDatagram&, TimePoint now)`.
  template <typename Handler>
  bool receive_datagrams(UdpReceiver& receiver, size_t max_count, Handler handle_datagram) const {
    return receiver.receive_batches(socket_, max_count,
                                    [&](std::span<const ReceivedDatagram> datagrams, TimePoint now) {
                                      for (const ReceivedDatagram& datagram : datagrams) handle_datagram(datagram, now);
                                    });
  }

  // Returns the result of UdpSender::flush().
  std::span<const uint32_t> flush(TimePoint now) {
    if (drop_log_.start_interval(now))
      drop_log_.log_new_drops(socket_.get_local_address(), socket_.get_receive_drop_count(), sender_.get_counters());
    return sender_.flush();
  }

 private:
  UdpSocket socket_;
  UdpSender sender_;
  UdpDropLog drop_log_;
};

}  // namespace stackbond
