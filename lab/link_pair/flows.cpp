#include "lab/link_pair/flows.h"

#include <cmath>

namespace stackbond::lab {
namespace {

constexpr uint8_t tcp_protocol = 6;
constexpr uint8_t udp_protocol = 17;
constexpr uint8_t esp_protocol = 50;
constexpr uint8_t expedited_traffic_class = 46 << 2;
constexpr size_t stamp_offset = 24;
constexpr uint16_t quic_port = 443;
constexpr size_t quic_packet_size = 1280;
// About the same for both transports.
constexpr size_t segment_header_size = 52;
constexpr size_t ack_size = 52;
constexpr size_t handshake_size = 120;
constexpr double cubic_beta = 0.7;
constexpr double cubic_c = 0.4;

// What a packet carries after its IPv4 header and ports.
struct Stamp {
  TimePoint time;
  uint32_t index = 0;
  uint32_t lost_count = 0;
};

// A TCP segment keeps the end of its stamp in the options, so that its header length and its flags are valid.
size_t get_stamp_end_offset(uint8_t protocol) {
  return protocol == tcp_protocol ? 40 : stamp_offset + sizeof(TimePoint);
}

Bytes make_packet(size_t size, uint8_t protocol, uint16_t port, Stamp stamp) {
  Bytes packet(size, static_cast<uint8_t>(stamp.index));
  std::fill_n(packet.begin(), stamp_offset, 0);
  packet[0] = 0x45;
  packet[9] = protocol;
  boost::endian::store_big_u16(&packet[20], port);
  // Makes a fragment that lands at a wrong offset change the content.
  for (size_t offset = stamp_offset + sizeof stamp; offset < size; offset += 16) packet[offset] ^= offset / 16;
  if (protocol == tcp_protocol) boost::endian::store_big_u16(&packet[32], (ack_size - 20) / 4 << 12);
  std::memcpy(&packet[stamp_offset], &stamp.time, sizeof stamp.time);
  boost::endian::store_big_u64(&packet[get_stamp_end_offset(protocol)], uint64_t{stamp.index} << 32 | stamp.lost_count);
  return packet;
}

size_t get_segment_size(Transport transport) {
  return transport == Transport::tcp ? max_packet_size : quic_packet_size;
}

Bytes make_segment(size_t size, Transport transport, uint16_t port, Stamp stamp) {
  Bytes packet = make_packet(size, transport == Transport::tcp ? tcp_protocol : udp_protocol, port, stamp);
  if (transport == Transport::quic) boost::endian::store_big_u16(&packet[22], quic_port);
  if (transport == Transport::ipsec) packet[9] = esp_protocol;
  return packet;
}

// Returns a SYN, or a QUIC packet with the long header of version 1.
Bytes make_handshake(Transport transport, uint16_t port) {
  Bytes packet = make_segment(handshake_size, transport, port, {});
  if (transport == Transport::tcp) packet[33] = 2;
  if (transport == Transport::quic) std::ranges::copy(std::array<uint8_t, 5>{0xc0, 0, 0, 0, 1}, &packet[28]);
  return packet;
}

Duration get_percentile(std::vector<Duration> delays, double percentile) {
  if (delays.empty()) return Duration::max();
  const auto position = delays.begin() + std::lround(static_cast<double>(delays.size() - 1) * percentile / 100);
  std::ranges::nth_element(delays, position);
  return *position;
}

Stamp read_stamp(ByteView packet) {
  Stamp stamp;
  std::memcpy(static_cast<void*>(&stamp.time), &packet[stamp_offset], sizeof stamp.time);
  stamp.index = boost::endian::load_big_u32(&packet[get_stamp_end_offset(packet[9])]);
  stamp.lost_count = boost::endian::load_big_u32(&packet[get_stamp_end_offset(packet[9]) + 4]);
  return stamp;
}

}  // namespace

UdpFlow::UdpFlow(FlowNetwork& network, Side sender, double rate_mbps, std::vector<size_t> packet_sizes)
    : network_(network),
      sender_(sender),
      port_(network.add_flow([this](ByteView packet) { handle_packet(packet); })),
      packet_sizes_(std::move(packet_sizes)) {
  set_rate(rate_mbps);
}

void UdpFlow::set_rate(double rate_mbps) {
  rate_mbps_ = rate_mbps;
  ++generation_;
  if (rate_mbps > 0) send_next_packet(generation_, static_cast<double>(network_.get_time().time_since_epoch().count()));
}

void UdpFlow::reset_statistics() {
  delays_.clear();
  max_gap_ = {};
}

Duration UdpFlow::get_delay(double percentile) const { return get_percentile(delays_, percentile); }

void UdpFlow::send_next_packet(uint32_t generation, double time_us) {
  if (generation != generation_) return;
  const size_t size = packet_sizes_[sent_count_ % packet_sizes_.size()];
  Bytes packet = make_packet(size, udp_protocol, port_, {network_.get_time(), static_cast<uint32_t>(sent_count_++)});
  if (is_expedited_) packet[1] = expedited_traffic_class;
  network_.send_packet(sender_, packet);
  time_us += 8 * static_cast<double>(size) / rate_mbps_;
  network_.schedule_action(TimePoint(Duration(std::llround(time_us))),
                           [this, generation, time_us] { send_next_packet(generation, time_us); });
}

void UdpFlow::handle_packet(ByteView packet) {
  const TimePoint now = network_.get_time();
  ++delivered_count_;
  delivered_bytes_ += packet.size();
  delays_.push_back(now - read_stamp(packet).time);
  max_gap_ = std::max(max_gap_, now - last_delivery_time_.value_or(now));
  last_delivery_time_ = now;
}

FrameFlow::FrameFlow(FlowNetwork& network, Side sender, double rate_mbps, int frames_per_second, size_t packet_size)
    : network_(network),
      sender_(sender),
      port_(network.add_flow([this](ByteView packet) { handle_packet(packet); })),
      packet_size_(packet_size),
      frame_packet_count_(static_cast<uint32_t>(
          std::max(std::lround(rate_mbps * 125'000 / frames_per_second / static_cast<double>(packet_size)), 1L))),
      frame_interval_(Duration(1s) / frames_per_second),
      start_time_(network.get_time()) {
  send_packet();
}

Duration FrameFlow::get_delay(double percentile) const { return get_percentile(delays_, percentile); }

double FrameFlow::get_late_percent(Duration deadline) const {
  const auto timely_count = std::ranges::count_if(delays_, [&](Duration delay) { return delay <= deadline; });
  return 100 - 100 * static_cast<double>(timely_count) * frame_packet_count_ / sent_count_;
}

void FrameFlow::send_packet() {
  if (is_stopped_ && sent_count_ % frame_packet_count_ == 0) return;
  network_.send_packet(sender_, make_packet(packet_size_, udp_protocol, port_, {network_.get_time(), sent_count_++}));
  const Duration offset = frame_interval_ * (sent_count_ % frame_packet_count_) * 2 / (5 * frame_packet_count_);
  network_.schedule_action(start_time_ + frame_interval_ * (sent_count_ / frame_packet_count_) + offset,
                           [this] { send_packet(); });
}

void FrameFlow::handle_packet(ByteView packet) {
  const Stamp stamp = read_stamp(packet);
  if (stamp.index != expected_index_ && stamp.index % frame_packet_count_ != 0) return;
  expected_index_ = stamp.index + 1;
  if (expected_index_ % frame_packet_count_ == 0) delays_.push_back(network_.get_time() - stamp.time);
}

BulkFlow::BulkFlow(FlowNetwork& network, Side sender, Transport transport)
    : network_(network),
      sender_(sender),
      transport_(transport),
      data_port_(network.add_flow([this](ByteView packet) { receive_segment(packet); })),
      ack_port_(network.add_flow([this](ByteView packet) { receive_ack(packet); })),
      last_ack_time_(network.get_time()) {
  // The data does not wait for the answer.
  network.send_packet(sender, make_handshake(transport, data_port_));
  network.send_packet(get_peer(sender), make_handshake(transport, ack_port_));
  schedule_timeout_check();
}

void BulkFlow::request_bytes(size_t size) {
  requested_end_ = std::max(next_segment_, requested_end_ == UINT64_MAX ? 0 : requested_end_) +
                   size / (get_segment_size(transport_) - segment_header_size);
  last_ack_time_ = network_.get_time();
  send_segments();
}

uint64_t BulkFlow::get_delivered_bytes() const {
  return received_count_ * (get_segment_size(transport_) - segment_header_size);
}

void BulkFlow::send_segment() {
  const Stamp stamp{network_.get_time(), static_cast<uint32_t>(next_segment_++)};
  network_.send_packet(sender_, make_segment(get_segment_size(transport_), transport_, data_port_, stamp));
}

void BulkFlow::receive_segment(ByteView packet) {
  if (packet.size() == handshake_size) return;
  const Stamp stamp = read_stamp(packet);
  const bool follows_gap = stamp.index != received_end_;
  received_end_ = stamp.index + uint64_t{1};
  if (++received_count_ % 2 != 0 && !follows_gap) return;
  const Stamp ack{stamp.time, static_cast<uint32_t>(received_end_),
                  static_cast<uint32_t>(received_end_ - received_count_)};
  network_.send_packet(get_peer(sender_), make_segment(ack_size, transport_, ack_port_, ack));
}

void BulkFlow::receive_ack(ByteView packet) {
  if (packet.size() == handshake_size) return;
  const Stamp ack = read_stamp(packet);
  last_ack_time_ = network_.get_time();
  rtt_ = last_ack_time_ - ack.time;
  const bool has_loss = std::exchange(known_lost_count_, ack.lost_count) != ack.lost_count;
  if (ack.index <= acked_end_) return;
  const uint64_t segment_count = ack.index - std::exchange(acked_end_, ack.index);
  handle_ack({.segment_count = segment_count, .rtt = rtt_, .has_loss = has_loss});
  send_segments();
}

void BulkFlow::schedule_timeout_check() {
  network_.schedule_action(network_.get_time() + 100ms, [this] {
    if (is_stopped_) return;
    if (next_segment_ < requested_end_ && network_.get_time() - last_ack_time_ > 2 * rtt_ + 3s) {
      handle_timeout();
      acked_end_ = next_segment_;
      last_ack_time_ = network_.get_time();
      send_segments();
    }
    schedule_timeout_check();
  });
}

CubicFlow::CubicFlow(FlowNetwork& network, Side sender, Transport transport, CubicVariant variant)
    : BulkFlow(network, sender, transport), variant_(variant) {
  send_segments();
}

void CubicFlow::send_segments() {
  const TimePoint now = get_network().get_time();
  const Duration gap = variant_ < CubicVariant::ngtcp2 ? 0s : scale_duration(mean_rtt_, 0.8 / window_);
  for (; has_window(window_) && next_send_time_ <= now; send_segment())
    next_send_time_ = std::max(next_send_time_, now - std::max<Duration>(10 * gap, 2ms)) + gap;
  if (!has_window(window_) || std::exchange(is_send_scheduled_, true)) return;
  get_network().schedule_action(std::max(next_send_time_, now + 1ms), [this] {
    is_send_scheduled_ = false;
    send_segments();
  });
}

void CubicFlow::handle_ack(const Ack& ack) {
  min_rtt_ = std::min(min_rtt_, ack.rtt);
  mean_rtt_ += (ack.rtt - mean_rtt_) / (mean_rtt_ == 0s ? 1 : 8);
  if (get_acked_end() > round_end_) start_round();
  if (get_acked_end() <= recovery_end_) return;
  if (ack.has_loss) {
    reduce_window();
  } else {
    grow_window(ack.segment_count, ack.rtt);
  }
}

void CubicFlow::grow_window(uint64_t acked_count, Duration rtt) {
  const auto acked = static_cast<double>(acked_count);
  if (variant_ == CubicVariant::ngtcp2 && !is_slow_start_ && window_ > 2.89 * max_rate_ * to_seconds(min_rtt_)) return;
  if (is_slow_start_) {
    window_ = std::min(window_ + acked, max_window);
    is_slow_start_ = !update_hystart(rtt);
    epoch_start_time_ = get_network().get_time();
    reno_window_ = plateau_window_ = window_;
    return;
  }
  if (variant_ == CubicVariant::quic_go) {
    if (get_flight_size() + acked + 3 >= window_) window_ += acked / window_;
    return;
  }
  const double elapsed = to_seconds(get_network().get_time() + min_rtt_ - epoch_start_time_);
  reno_window_ += 0.53 * acked / window_;
  const double target = std::max(plateau_window_ + cubic_c * std::pow(elapsed - plateau_time_, 3), reno_window_);
  const double min_growth = variant_ == CubicVariant::linux_kernel && recovery_end_ == 0 ? 0.05 : 0;
  window_ = std::min(window_ + std::clamp((target - window_) / window_, min_growth, 0.5) * acked, max_window);
}

void CubicFlow::start_round() {
  const TimePoint now = get_network().get_time();
  const auto segment_count = static_cast<double>(get_acked_end() - std::exchange(round_begin_, get_acked_end()));
  max_rate_ = std::max(max_rate_, segment_count / to_seconds(std::max(now - round_start_time_, min_rtt_)));
  round_end_ = get_next_segment();
  round_start_time_ = train_end_time_ = now;
  has_prompt_sample_ = false;
  if (variant_ != CubicVariant::standard) delayed_sample_count_ = 0;
}

bool CubicFlow::update_hystart(Duration rtt) {
  const bool is_delayed = rtt > min_rtt_ + std::clamp<Duration>(min_rtt_ / 8, 4ms, 16ms);
  delayed_sample_count_ = is_delayed && window_ >= 16 ? delayed_sample_count_ + 1 : 0;
  if (variant_ == CubicVariant::standard) return delayed_sample_count_ >= 32;
  const TimePoint now = get_network().get_time();
  has_prompt_sample_ = has_prompt_sample_ || !is_delayed;
  if (variant_ == CubicVariant::linux_kernel && now - train_end_time_ <= 2ms) train_end_time_ = now;
  return window_ >= 16 &&
         (train_end_time_ - round_start_time_ > min_rtt_ / 2 || (!has_prompt_sample_ && delayed_sample_count_ >= 8));
}

void CubicFlow::reduce_window() {
  plateau_window_ = window_;
  window_ = reno_window_ = std::max(window_ * cubic_beta, 2.0);
  plateau_time_ = std::cbrt(std::max(plateau_window_ - window_, 0.0) / cubic_c);
  is_slow_start_ = false;
  epoch_start_time_ = get_network().get_time();
  recovery_end_ = get_next_segment();
}

}  // namespace stackbond::lab
