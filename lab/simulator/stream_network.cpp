#include "lab/simulator/stream_network.h"

namespace stackbond::lab {
namespace {

constexpr size_t socket_buffer_size = size_t{1} << 20;
// The congestion window, in segments. It limits only what is sent without an acknowledgement.
constexpr size_t max_window = 10;
constexpr size_t min_recovery_window = 2;
constexpr Duration initial_connect_timeout = 1s;
// TcpTransport sets a minimum of 12 ms, to which the kernel adds up to one tick. It also sets TCP_THIN_LINEAR_TIMEOUTS.
constexpr Duration initial_retransmission_timeout = 16ms;
constexpr size_t max_thin_segment_count = 3;
constexpr size_t max_linear_timeout_count = 6;
// One write in this many arrives in two reads.
constexpr size_t split_period = 16;

}  // namespace

struct StreamEndpoint::Socket {
  FabricHost host;
  // Null until the connection is accepted.
  StreamEndpoint* endpoint = nullptr;
  StreamId id{};
  // The process no longer reads, so arriving data is answered with a reset.
  bool is_closed = false;
  Bytes appended_data;
  // An empty segment is a FIN.
  std::deque<Bytes> segments;
  size_t queued_size = 0;
  // Transmitted and not yet read by the peer.
  size_t unread_size = 0;
  size_t unacknowledged_segment_count = 0;
  TimePoint first_unacknowledged_time;
  Duration timeout = initial_retransmission_timeout;
  size_t consecutive_timeout_count = 0;
  size_t window = max_window;
  // The first segment was lost. A timer's callback carries retransmission_count, and a stale one does nothing.
  bool is_waiting_for_timeout = false;
  uint64_t retransmission_count = 0;
  // The segments that were sent behind the lost one, or SIZE_MAX if no more may be sent.
  size_t later_segment_count = 0;
  // The index of the last segment that was acknowledged selectively, or 0. Only a later one can reveal another loss.
  size_t selective_acknowledgement_index = 0;
  TimePoint last_arrival;
  // Of the slow start: the current round trip, its segments, and how many it may have.
  TimePoint round_start = distant_past;
  size_t round_segment_count = 0;
  size_t round_window = max_window;
};

class StreamEndpoint::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(StreamNetwork& network, FabricHost client_host, const SocketAddress& server_address)
      : network_(network), server_address_(server_address) {
    sockets[0].host = client_host;
    sockets[0].timeout = initial_connect_timeout;
    sockets[1].host = get_fabric_host(server_address.address);
  }

  void queue_appended_data(size_t side) {
    Socket& socket = sockets[side];
    Bytes data = std::exchange(socket.appended_data, {});
    if (data.empty()) return;
    socket.queued_size += data.size();
    if (data.size() > 1 && network_.random.draw_index(split_period) == 0) {
      const auto split = data.begin() + static_cast<ptrdiff_t>(1 + network_.random.draw_index(data.size() - 1));
      socket.segments.emplace_back(data.begin(), split);
      data.erase(data.begin(), split);
    }
    // Where packets are lost, each has its own fate.
    const size_t max_size = network_.mtu - tcp_header_size;
    size_t offset = 0;
    if (get_slow_start_round_trip() > 0s ||
        network_.fabric.get_loss_probability(socket.host, sockets[1 - side].host, describe_segment(max_size)) > 0) {
      for (; data.size() - offset > max_size; offset += max_size) {
        socket.segments.emplace_back(&data[offset], &data[offset + max_size]);
      }
    }
    data.erase(data.begin(), data.begin() + static_cast<ptrdiff_t>(offset));
    socket.segments.push_back(std::move(data));
    transmit_segments(side);
  }

  void close_socket(size_t side) {
    Socket& socket = sockets[side];
    socket.is_closed = true;
    if (!network_.fabric.get_host_state(socket.host).has_power) {
      socket.segments.clear();
    } else {
      socket.segments.emplace_back();
    }
    transmit_segments(side);
    transmit_segments(1 - side);
  }

  std::array<Socket, 2> sockets;

 private:
  [[nodiscard]] PacketTraits describe_segment(size_t size) const {
    return {TransportProtocol::tcp, server_address_.port, server_address_.port,
            std::min(tcp_header_size + size, network_.mtu)};
  }

  [[nodiscard]] Duration get_slow_start_round_trip() const {
    return network_.has_slow_start ? 2 * network_.fabric.get_zone_delay(sockets[0].host, sockets[1].host) : 0s;
  }

  // Returns when the slow start lets the socket's next segment leave.
  TimePoint schedule_departure(Socket& socket) const {
    const TimePoint now = network_.events.get_time();
    const TimePoint round_end = socket.round_start + get_slow_start_round_trip();
    if (get_slow_start_round_trip() == 0s) return now;
    const bool is_full = socket.round_segment_count == socket.round_window;
    if (is_full || now >= round_end) {
      if (is_full) socket.round_window *= 2;
      socket.round_start = std::max(now, round_end);
      socket.round_segment_count = 0;
    }
    ++socket.round_segment_count;
    return std::max(now, socket.round_start);
  }

  bool draw_loss(size_t side, size_t size) {
    return network_.fabric.draw_loss(sockets[side].host, sockets[1 - side].host, describe_segment(size));
  }

  void transmit_segments(size_t side) {
    Socket& socket = sockets[side];
    const Socket& peer = sockets[1 - side];
    while (!socket.is_waiting_for_timeout && !socket.segments.empty()) {
      if (socket.unread_size >= socket_buffer_size && !peer.is_closed) return;
      const bool is_acknowledged = !draw_loss(1 - side, 0);
      const TimePoint now = network_.events.get_time();
      if (socket.unacknowledged_segment_count == 0) socket.first_unacknowledged_time = now;
      const bool has_window = is_established_ && socket.unacknowledged_segment_count < socket.window &&
                              now - socket.first_unacknowledged_time < initial_retransmission_timeout;
      if (draw_loss(side, socket.segments.front().size()) || !(is_acknowledged || has_window)) {
        wait_for_timeout(side, has_window);
        break;
      }
      socket.unacknowledged_segment_count = is_acknowledged ? 0 : socket.unacknowledged_segment_count + 1;
      socket.timeout = initial_retransmission_timeout;
      socket.consecutive_timeout_count = 0;
      if (is_acknowledged) socket.window = std::min(socket.window + 1, max_window);
      transmit_first_segment(side);
    }
    if (socket.is_waiting_for_timeout) transmit_later_segments(side);
  }

  // The acknowledgement of a later segment reveals the loss after one round trip, as with RACK (RFC 8985).
  void transmit_later_segments(size_t side) {
    Socket& socket = sockets[side];
    const size_t window_end = socket.selective_acknowledgement_index + socket.window;
    while (socket.later_segment_count < std::min(window_end, std::max<size_t>(socket.segments.size(), 1)) - 1) {
      if (draw_loss(side, socket.segments[++socket.later_segment_count].size()) || draw_loss(1 - side, 0)) continue;
      socket.selective_acknowledgement_index = std::exchange(socket.later_segment_count, SIZE_MAX);
      retransmit_after(side, 2 * network_.fabric.draw_segment_delay(socket.host, sockets[1 - side].host),
                       std::max(socket.window / 2, min_recovery_window));
    }
  }

  void transmit_first_segment(size_t side) {
    Socket& socket = sockets[side];
    Bytes segment = std::move(socket.segments.front());
    socket.segments.pop_front();
    if (socket.selective_acknowledgement_index > 0) --socket.selective_acknowledgement_index;
    socket.queued_size -= segment.size();
    socket.unread_size += segment.size();
    network_.fabric.count_packet(socket.host, sockets[1 - side].host, tcp_header_size + segment.size());
    const int trip_count = std::exchange(is_established_, true) ? 1 : 3;
    const Duration delay = trip_count * network_.fabric.draw_segment_delay(socket.host, sockets[1 - side].host);
    socket.last_arrival = std::max(socket.last_arrival, schedule_departure(socket) + delay);
    network_.events.schedule_at(socket.last_arrival,
                                [self = shared_from_this(), side, segment = std::move(segment)]() mutable {
                                  self->receive_segment(1 - side, std::move(segment));
                                });
  }

  void wait_for_timeout(size_t side, bool has_window) {
    Socket& socket = sockets[side];
    socket.is_waiting_for_timeout = true;
    socket.later_segment_count = has_window ? socket.selective_acknowledgement_index : SIZE_MAX;
    retransmit_after(side, socket.timeout + 2 * network_.fabric.get_zone_delay(socket.host, sockets[1 - side].host), 1);
  }

  // A `window` of 1 stands for a timeout.
  void retransmit_after(size_t side, Duration delay, size_t window) {
    network_.events.schedule_after(
        delay, [self = shared_from_this(), side, window, count = sockets[side].retransmission_count] {
          Socket& socket = self->sockets[side];
          if (socket.retransmission_count != count) return;
          ++socket.retransmission_count;
          socket.is_waiting_for_timeout = false;
          socket.window = window;
          if (window == 1) self->back_off(socket);
          self->transmit_segments(side);
        });
  }

  void back_off(Socket& socket) const {
    const bool is_thin = is_established_ && socket.segments.size() <= max_thin_segment_count;
    if (++socket.consecutive_timeout_count > max_linear_timeout_count || !is_thin) socket.timeout *= 2;
  }

  void accept_connection() {
    const auto listener = network_.listeners.find(server_address_);
    if (listener == network_.listeners.end() || !listener->second->thread_.is_started()) {
      sockets[1].is_closed = true;
    } else {
      listener->second->add_socket(shared_from_this(), 1);
    }
  }

  void receive_segment(size_t side, Bytes segment) {
    Socket& socket = sockets[side];
    if (socket.endpoint == nullptr && !socket.is_closed) accept_connection();
    if (socket.is_closed) return send_reset(side);
    socket.endpoint->thread_.run_step(StepKind::stream_data,
                                      [self = shared_from_this(), side, segment = std::move(segment)](TimePoint now) {
                                        self->read_segment(side, segment, now);
                                      });
  }

  void read_segment(size_t side, ByteView segment, TimePoint now) {
    Socket& socket = sockets[side];
    sockets[1 - side].unread_size -= segment.size();
    transmit_segments(1 - side);
    if (socket.is_closed) return;
    if (!segment.empty()) return socket.endpoint->handlers_.handle_data(socket.id, segment, now);
    socket.is_closed = true;
    socket.segments.clear();
    socket.endpoint->streams_.erase(socket.id);
    socket.endpoint->handlers_.handle_closed(socket.id, now);
  }

  // A reset is not retransmitted, and the peer handles it like a FIN.
  void send_reset(size_t side) {
    const Socket& peer = sockets[1 - side];
    if (peer.is_closed || draw_loss(side, 0)) return;
    network_.events.schedule_after(network_.fabric.draw_segment_delay(sockets[side].host, peer.host),
                                   [self = shared_from_this(), side] { self->receive_segment(1 - side, {}); });
  }

  StreamNetwork& network_;
  SocketAddress server_address_;
  bool is_established_ = false;
};

StreamId StreamEndpoint::connect_stream(const SocketAddress& remote) {
  return add_socket(std::make_shared<Connection>(network_, host_, remote), 0);
}

MutableByteView StreamEndpoint::append_stream_data(StreamId stream_id, size_t size) {
  const auto& [connection, side] = streams_.at(stream_id);
  Bytes& data = connection->sockets[side].appended_data;
  if (data.empty()) written_streams_.push_back(stream_id);
  data.resize(data.size() + size);
  return MutableByteView(data).last(size);
}

uint64_t StreamEndpoint::get_retransmission_count(StreamId stream_id) const {
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end()) return 0;
  const auto& [connection, side] = entry->second;
  return connection->sockets[side].retransmission_count;
}

size_t StreamEndpoint::get_backlog_size(StreamId stream_id) const {
  const auto& [connection, side] = streams_.at(stream_id);
  const Socket& socket = connection->sockets[side];
  return socket.appended_data.size() + socket.queued_size - std::min(socket.queued_size, socket_buffer_size);
}

void StreamEndpoint::close_stream(StreamId stream_id) {
  if (const auto node = streams_.extract(stream_id)) {
    network_.events.run_exclusively([stream = node.mapped()] { stream.first->close_socket(stream.second); });
  }
}

void StreamEndpoint::transmit_streams() {
  if (!written_streams_.empty()) network_.events.run_exclusively([this] { queue_written_streams(); });
}

void StreamEndpoint::queue_written_streams() {
  for (const StreamId stream_id : written_streams_) {
    const auto entry = streams_.find(stream_id);
    if (entry != streams_.end()) entry->second.first->queue_appended_data(entry->second.second);
  }
  written_streams_.clear();
}

void StreamEndpoint::abort_streams() {
  while (!streams_.empty()) close_stream(streams_.begin()->first);
}

StreamId StreamEndpoint::add_socket(const std::shared_ptr<Connection>& connection, size_t side) {
  Socket& socket = connection->sockets[side];
  socket.endpoint = this;
  socket.id = StreamId{++stream_count_};
  streams_[socket.id] = {connection, side};
  return socket.id;
}

}  // namespace stackbond::lab
