#pragma once

// The blocks of a pcapng file (draft-ietf-opsawg-pcapng) with one interface of raw IP packets.

#include <chrono>
#include <string>

#include "wire/management.pb.h"

namespace stackbond::ctl {

// Returns the section header and the interface description.
std::string encode_pcapng_header(const std::string& interface_name, uint32_t snap_length);
// `time` counts from the Unix epoch. Upstream packets are marked as inbound, and a comment states the bundle's epoch.
std::string encode_pcapng_packet(const management::CapturedPacket& packet, std::chrono::microseconds time);

}  // namespace stackbond::ctl
