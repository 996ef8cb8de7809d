#pragma once

// What an agent tells its owner about all of its configured channels. It is only displayed to operators.

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/counters.h"
#include "base/ids.h"

namespace stackbond {

// Why a channel does not work. A value that this build does not know is kept, and counts as a failure.
STACKBOND_NAMED_ENUM(ChannelFailure, none, no_interface, no_carrier, no_address, no_server_address, socket_error,
                     no_answer, refused, disabled, over_quota);

// Holds any interface's primary name and any IP address.
inline constexpr size_t max_uplink_name_size = 39;
inline constexpr size_t max_channel_report_size = max_channel_count * (2 + max_uplink_name_size);

struct ReportedChannel {
  // The interface, or the source address of a channel that has none.
  std::string uplink_name;
  ChannelFailure failure = ChannelFailure::none;

  friend bool operator==(const ReportedChannel&, const ReportedChannel&) = default;
};

// `channels` is in the order of their indexes. A name is cut to max_uplink_name_size.
Bytes encode_channel_report(std::span<const ReportedChannel> channels);
// Returns no channel if `report` is malformed. The names have passed through to_printable_text().
std::vector<ReportedChannel> parse_channel_report(ByteView report);
// Every byte that is no visible ASCII character becomes "?".
std::string to_printable_text(ByteView text);

}  // namespace stackbond
