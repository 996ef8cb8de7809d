#pragma once

// The ports of a group that `stackbondctl init` sets up.

#include <cstdint>

namespace stackbond {

// A ledger member also uses the next three.
inline constexpr uint16_t ledger_port = 2379;
inline constexpr uint16_t coa_port = 3799;
inline constexpr uint16_t control_port = 4701;
inline constexpr uint16_t tunnel_port = 4702;
inline constexpr uint16_t trunk_port = 4703;
inline constexpr uint16_t server_monitoring_port = 4704;
inline constexpr uint16_t gateway_monitoring_port = 4705;
inline constexpr uint16_t geneve_port = 6081;

}  // namespace stackbond
