#pragma once

// The outcome of one simulation, and its classification for the gate of `simulate-random`.

#include <optional>
#include <string>

#include "lab/checker/report.h"

namespace stackbond::lab {

// The failures of a simulation that are no ViolationKind.
// late_recovery   A site had no traffic at the recovery deadline, a packet was late, or a restart did not end.
// no_recovery     A site had none from that deadline until the end of the run.
// unexpected_loss A packet is missing in a lossless plan.
// missing_profile At the end of the run, a site lacks its profile or its restriction, or is listed as offline.
// no_progress     The simulation did not end within its limit of CPU time.
// crash           An exception, a failed check or a signal ended the simulation.
STACKBOND_NAMED_ENUM(SimulationFailure, late_recovery, no_recovery, unexpected_loss, missing_profile, no_progress,
                     crash);

// The longest of about 20,000 seeds was 6.6 s.
inline constexpr Duration max_tolerated_miss = 10s;

// time_limit A promised time was exceeded, and the wait ended within max_tolerated_miss.
// counter    A counter differs from the traffic.
// safety     Everything else.
STACKBOND_NAMED_ENUM(FailureClass, time_limit, counter, safety);

// Trivially copyable, so that a child process can write it into shared memory.
struct Verdict {
  Counters<ViolationKind> violations;
  Counters<SimulationFailure> failures;
  Duration longest_miss{};

  // Returns the most severe class, or nothing for a run that passed.
  [[nodiscard]] std::optional<FailureClass> get_failure_class() const;
  // Returns the name of each kind that occurred, with its count.
  [[nodiscard]] std::vector<std::pair<std::string_view, uint64_t>> list_failures() const;
};

// `report` is the result of Simulation::finish().
Verdict make_verdict(const Report& report);

// Returns the kinds that occurred as "kind=count" pairs.
std::string format_verdict(const Verdict& verdict);

}  // namespace stackbond::lab
