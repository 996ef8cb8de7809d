#include "group/messenger.h"

#include "base/timing.h"

namespace stackbond {
namespace {

// Fits an MTU of 1,500 over IPv6.
constexpr size_t max_batch_size = 1500 - ipv6_and_udp_header_size - peer_envelope_overhead;
// A field tag and a length of up to two bytes.
constexpr size_t message_framing_size = 3;

}  // namespace

Messenger::Messenger(ControlContext& context, const Directory& directory, const GroupKeyring& group_key,
                     SocketAddress local_address, DatagramSender& sender, Handler handle_message)
    : context_(context),
      directory_(directory),
      envelope_(group_key, {context.self_id, control_thread_index}, context.random),
      local_address_(local_address),
      sender_(sender),
      handle_message_(std::move(handle_message)) {}

control::Message& Messenger::add_message(ServerId destination) { return *outbox_[destination].add_messages(); }

control::Message& Messenger::add_relayed_message(ServerId destination) {
  std::vector<ServerId> relay_ids = directory_.get_active_ids();
  std::erase(relay_ids, context_.self_id);
  if (relay_ids.empty() || destination == context_.self_id) return add_message(destination);
  control::Relayed& relayed =
      *add_message(relay_ids[context_.random.generate_uint64() % relay_ids.size()]).mutable_relayed();
  relayed.set_source_id(to_underlying(context_.self_id));
  relayed.set_destination_id(to_underlying(destination));
  return *relayed.mutable_message();
}

bool Messenger::has_recent_datagram(ServerId sender) const {
  const auto entry = receive_times_.find(sender);
  return entry != receive_times_.end() && context_.now - entry->second < timing::heartbeat_interval;
}

void Messenger::handle_datagram(ByteView datagram) {
  const auto opened = envelope_.open(datagram);
  const auto* envelope = std::get_if<PeerEnvelope::Message>(&opened);
  control::Batch batch;
  if (envelope == nullptr) {
    ++context_.drops[std::get<DropReason>(opened)];
  } else if (!batch.ParseFromArray(envelope->payload.data(), static_cast<int>(envelope->payload.size()))) {
    ++context_.drops[DropReason::malformed];
  } else {
    receive_times_[envelope->sender] = context_.now;
    for (const control::Message& message : batch.messages()) dispatch_message(envelope->sender, message);
  }
}

void Messenger::dispatch_message(ServerId sender, const control::Message& message) {
  if (!message.has_relayed()) return handle_message_(sender, message);
  const control::Relayed& relayed = message.relayed();
  if (const auto destination = static_cast<ServerId>(relayed.destination_id()); destination != context_.self_id) {
    add_message(destination) = message;
  } else {
    handle_message_(static_cast<ServerId>(relayed.source_id()), relayed.message());
  }
}

bool Messenger::deliver_local_messages() {
  const auto node = outbox_.extract(context_.self_id);
  if (node.empty()) return false;
  for (const control::Message& message : node.mapped().messages()) handle_message_(context_.self_id, message);
  return true;
}

void Messenger::flush() {
  for (auto& [destination, queued] : outbox_) {
    control::Batch batch;
    size_t batch_size = 0;
    for (control::Message& message : *queued.mutable_messages()) {
      const size_t message_size = message.ByteSizeLong() + message_framing_size;
      if (batch_size > 0 && batch_size + message_size > max_batch_size) {
        send_batch(destination, batch);
        batch.Clear();
        batch_size = 0;
      }
      ++context_.counters[ControlCounter::control_messages_sent];
      if (message.has_heartbeat_request() || message.has_heartbeat_response()) {
        ++context_.counters[ControlCounter::heartbeat_messages_sent];
      }
      batch_size += message_size;
      *batch.add_messages() = std::move(message);
    }
    send_batch(destination, batch);
  }
  outbox_.clear();
}

void Messenger::send_batch(ServerId destination, const control::Batch& batch) {
  const Member* member = directory_.find_member(destination);
  if (member == nullptr) return;
  const std::string payload = batch.SerializeAsString();
  envelope_.seal(
      {destination, control_thread_index}, view_bytes(payload),
      sender_.append_datagram({local_address_, member->control_address}, payload.size() + peer_envelope_overhead));
}

}  // namespace stackbond
