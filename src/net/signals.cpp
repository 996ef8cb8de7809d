#include "net/signals.h"

#include <sys/signalfd.h>

#include <csignal>

namespace stackbond {

FileDescriptor open_termination_signals() {
  if (std::signal(SIGPIPE, SIG_IGN) == SIG_ERR) throw_system_error("cannot ignore SIGPIPE");
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(
      check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "cannot open a signalfd"));
}

}  // namespace stackbond
