#pragma once

#include "net/file_descriptor.h"

namespace stackbond {

// Blocks SIGTERM and SIGINT and ignores SIGPIPE. Returns a descriptor that is readable once either of the first two is
// pending. Call this before starting a thread, so that every thread inherits the signal mask.
FileDescriptor open_termination_signals();

// Blocks SIGHUP and returns a descriptor that is readable while it is pending. The first call must precede every
// thread.
FileDescriptor open_reload_signal();

}  // namespace stackbond
