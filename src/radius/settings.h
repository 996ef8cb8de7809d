#pragma once

// From RADIUS attributes to a subscriber's settings.

#include <google/protobuf/util/message_differencer.h>

#include "ledger/radius.pb.h"
#include "provisioning/subscriber_change.h"
#include "radius/packet.h"

namespace stackbond::radius {

// Returns whether parse_settings() reads the attribute `name`.
bool is_setting(const std::string& name);

// Ignores other attributes. Throws std::invalid_argument, which names the attribute, for an unusable value.
Settings parse_settings(const Packet& packet);

// Returns the change that applies `settings`. A rate or routed prefixes that only `previous` has are removed. A
// subscriber is suspended or resumed only if the two differ in that, so a new rate does not undo an operator's
// suspension.
SubscriberChange make_change(const std::string& name, const Settings& previous, const Settings& settings);

// Returns `base` with the fields that `overlay` has.
Settings merge_settings(Settings base, const Settings& overlay);

inline bool is_equal(const google::protobuf::Message& first, const google::protobuf::Message& second) {
  return google::protobuf::util::MessageDifferencer::Equals(first, second);
}

}  // namespace stackbond::radius
