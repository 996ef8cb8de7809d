#include "net/signals.h"

#include <sys/signalfd.h>

#include <csignal>
#include <initializer_list>

namespace stackbond {
namespace {

FileDescriptor open_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(
      check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "cannot open a signalfd"));
}

}  // namespace

FileDescriptor open_termination_signals() {
  if (std::signal(SIGPIPE, SIG_IGN) == SIG_ERR) throw_system_error("cannot ignore SIGPIPE");
  return open_signals({SIGTERM, SIGINT});
}

FileDescriptor open_reload_signal() { return open_signals({SIGHUP}); }

}  // namespace stackbond
