#pragma once

// The log of a simulation.

#include <functional>

#include "lab/checker/events.h"

namespace stackbond::lab {

// Sends the log to standard output, with the virtual time and thread of each message. A verbosity of 0 turns it off.
void configure_trace(int verbosity, std::function<Duration()> get_time = {});
// Logs packets at verbosity 3, and joins, sessions and terms at verbosity 2.
void trace_event(const Event& event);

}  // namespace stackbond::lab
