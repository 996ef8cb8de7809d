#pragma once

#include <array>
#include <chrono>

// How every ledger member runs, under stackbond-ledger, in the lab and in tests. docs/ledger-recovery.md says why.
namespace stackbond::etcd {

inline constexpr std::array member_flags{
    "--heartbeat-interval=40",    "--election-timeout=200",          "--pre-vote",
    "--backend-batch-limit=1000", "--auto-compaction-mode=periodic", "--auto-compaction-retention=5m",
    "--snapshot-count=10000",     "--quota-backend-bytes=-1",        "--logger=zap"};

// Go's monitor thread polls every 20 us after each wake-up. With this slack it costs a third less of an idle member's
// CPU time (journal/idle_cost.md).
inline constexpr std::chrono::nanoseconds member_timer_slack = std::chrono::milliseconds(1);

}  // namespace stackbond::etcd
