#pragma once

#include <functional>
#include <map>

#include "base/io.h"
#include "group/directory.h"
#include "wire/control.pb.h"
#include "wire/peer_envelope.h"

namespace stackbond {

// Sends control messages to members, this server included, batched per destination.
class Messenger {
 public:
  using Handler = std::function<void(ServerId sender, const control::Message&)>;

  Messenger(ControlContext& context, const Directory& directory, const GroupKeyring& group_key,
            SocketAddress local_address, DatagramSender& sender, Handler handle_message);

  // Returns a message for the caller to fill. It is sent by the next flush().
  control::Message& add_message(ServerId destination);
  // The same through a random active member, which may be `destination`. Some repeats of such a message arrive although
  // the two servers are cut off from each other.
  control::Message& add_relayed_message(ServerId destination);
  [[nodiscard]] bool has_messages(ServerId destination) const { return outbox_.contains(destination); }

  // Returns whether a datagram from `sender` has arrived within the heartbeat interval.
  [[nodiscard]] bool has_recent_datagram(ServerId sender) const;
  void handle_datagram(ByteView datagram);
  // Handles the messages that this server has addressed to itself. Returns whether there were any.
  bool deliver_local_messages();
  void flush();

 private:
  void dispatch_message(ServerId sender, const control::Message& message);
  void send_batch(ServerId destination, const control::Batch& batch);

  ControlContext& context_;
  const Directory& directory_;
  PeerEnvelope envelope_;
  SocketAddress local_address_;
  DatagramSender& sender_;
  Handler handle_message_;
  std::map<ServerId, control::Batch> outbox_;
  std::map<ServerId, TimePoint> receive_times_;
};

}  // namespace stackbond
