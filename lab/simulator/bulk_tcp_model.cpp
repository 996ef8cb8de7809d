#include "lab/simulator/bulk_tcp_model.h"

#include "lab/deployment/address_plan.h"

namespace stackbond::lab {
namespace {

constexpr size_t source_address_offset = 12;
constexpr size_t destination_address_offset = 16;
constexpr size_t port_offset = 20;

}  // namespace

void BulkTcpModel::set_online(bool is_online) {
  schedule_action(get_time(), [this, is_online] {
    for (Connection& connection : connections_) connection.flow.stop();
    for (const Direction direction : both_directions) {
      if (is_online && has_connection_[direction]) {
        connections_.emplace_back(static_cast<FlowNetwork&>(*this), direction);
      }
    }
  });
}

void BulkTcpModel::deliver_packet(ByteView packet) {
  environment_.thread.post_step(
      {}, StepKind::datagram, [this, copy = Bytes(packet.begin(), packet.end())](TimePoint) { receive_packet(copy); });
}

void BulkTcpModel::receive_packet(ByteView packet) {
  const Flow& flow = flows_.at(boost::endian::load_big_u16(&packet[port_offset]));
  flow.handle_packet(packet);
  Connection& connection = connections_[flow.connection_index];
  const uint64_t delivered_bytes = connection.flow.get_delivered_bytes();
  const auto size = static_cast<uint32_t>(delivered_bytes - std::exchange(connection.reported_bytes, delivered_bytes));
  if (size == 0) return;
  environment_.sink.record_event({get_time() - environment_.start_time, static_cast<uint32_t>(site_index_),
                                  TcpDataRead{connection.direction, size}});
}

void BulkTcpModel::schedule_action(TimePoint time, std::function<void()> action) {
  environment_.thread.post_step(time - get_time(), StepKind::thread_message,
                                [action = std::move(action)](TimePoint) { action(); });
}

void BulkTcpModel::send_packet(Side sender, ByteView packet) {
  static const uint32_t core_address = IpAddress::parse(core_ipv4_address).value().to_ipv4();
  const bool is_up = sender == Side::agent;
  Bytes copy(packet.begin(), packet.end());
  boost::endian::store_big_u32(&copy[source_address_offset], is_up ? site_address_ : core_address);
  boost::endian::store_big_u32(&copy[destination_address_offset], is_up ? core_address : site_address_);
  // The data of a connection has the even port.
  const bool is_data = boost::endian::load_big_u16(&copy[port_offset]) % 2 == 0;
  environment_.workload.offer_tcp_packet(site_index_, is_up ? Direction::up : Direction::down,
                                         is_up == is_data ? Direction::up : Direction::down, copy, get_time());
}

uint16_t BulkTcpModel::add_flow(PacketHandler handler) {
  flows_.push_back({std::move(handler), flows_.size() / 2});
  return static_cast<uint16_t>(flows_.size() - 1);
}

}  // namespace stackbond::lab
