// Replaces the functions of the C library through which the programs and their libraries read clocks, wait, set the
// kernel's timers and load BPF programs. The slowed monotonic clock is the kernel's divided by the factor.

#include <dlfcn.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "lab/time_dilation/bpf_clock.h"
#include "lab/time_dilation/time_dilation.h"
#include "net/tcp_timer_options.h"

// Defines the symbol `name`. Its C++ name differs, because the headers have inline versions of some functions.
#define STACKBOND_INTERPOSE(Result, name, ...)         \
  Result interpose_##name(__VA_ARGS__) __asm__(#name); \
  Result interpose_##name(__VA_ARGS__)

#define STACKBOND_CALL_ORIGINAL(name, ...)                                                   \
  [&] {                                                                                      \
    static const auto original = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    return original(__VA_ARGS__);                                                            \
  }()

namespace stackbond::lab {
namespace {

constexpr int64_t nanoseconds_per_second = 1'000'000'000;
// The kernel refuses a longer minimum retransmission timeout or acknowledgement delay.
constexpr int max_tcp_timer_microseconds = 200'000;

struct DilationSettings {
  int64_t factor = 1;
  int64_t wall_origin_seconds = 0;
};

// The allocator and other libraries read the clock before this library's constructors would run.
const DilationSettings& get_settings() {
  static const DilationSettings settings = [] {
    char* text = getenv(time_dilation_variable);
    if (text == nullptr) abort();
    const int64_t factor = strtoll(text, &text, 10);
    return DilationSettings{factor, strtoll(text, nullptr, 10)};
  }();
  return settings;
}

int64_t get_origin_seconds(bool is_wall_clock) { return is_wall_clock ? get_settings().wall_origin_seconds : 0; }

timespec make_timespec(int64_t origin_seconds, int64_t nanoseconds) {
  nanoseconds = std::max<int64_t>(nanoseconds, 0);
  return {origin_seconds + nanoseconds / nanoseconds_per_second, nanoseconds % nanoseconds_per_second};
}

timespec convert_from_kernel(const timespec& time, bool is_wall_clock) {
  const int64_t origin = get_origin_seconds(is_wall_clock);
  return make_timespec(origin,
                       ((time.tv_sec - origin) * nanoseconds_per_second + time.tv_nsec) / get_settings().factor);
}

// Also converts a duration, with `is_wall_clock` false. A time that would overflow is as good as infinite.
timespec convert_to_kernel(const timespec& time, bool is_wall_clock) {
  const int64_t origin = get_origin_seconds(is_wall_clock);
  const int64_t factor = get_settings().factor;
  const int64_t seconds = std::clamp(time.tv_sec, origin - 1, origin + INT64_MAX / nanoseconds_per_second / factor - 1);
  return make_timespec(origin, ((seconds - origin) * nanoseconds_per_second + time.tv_nsec) * factor);
}

// A value of 0 or below means no wait or no timeout.
int multiply_timeout(int timeout, int max_timeout = INT_MAX) {
  return timeout <= 0 ? timeout : static_cast<int>(std::min<int64_t>(timeout * get_settings().factor, max_timeout));
}

void convert_arrival_times(msghdr& message) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr; control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != SOL_SOCKET) continue;
    if (control->cmsg_type != SCM_TIMESTAMPNS && control->cmsg_type != SCM_TIMESTAMPING) continue;
    auto& time = *reinterpret_cast<timespec*>(CMSG_DATA(control));
    if (time.tv_sec != 0) time = convert_from_kernel(time, /*is_wall_clock=*/true);
  }
}

// Returns a copy of `count` bpf_func_info or bpf_line_info, which both start with the index of an instruction.
std::vector<uint32_t> convert_records(uint64_t address, size_t count, size_t size, const RewrittenProgram& program) {
  const size_t word_count = size / sizeof(uint32_t);
  const auto* first = reinterpret_cast<const uint32_t*>(address);  // NOLINT(performance-no-int-to-ptr)
  std::vector<uint32_t> words(first, first + count * word_count);
  for (size_t index = 0; index < words.size(); index += word_count) words[index] = program.indexes.at(words[index]);
  return words;
}

long load_bpf_program(const void* original_attributes, size_t size) {
  bpf_attr attributes{};
  size = std::min(size, sizeof attributes);
  std::memcpy(&attributes, original_attributes, size);
  const auto* first = reinterpret_cast<const bpf_insn*>(attributes.insns);  // NOLINT(performance-no-int-to-ptr)
  const RewrittenProgram program =
      divide_bpf_clock({first, attributes.insn_cnt}, static_cast<int32_t>(get_settings().factor));
  const auto functions =
      convert_records(attributes.func_info, attributes.func_info_cnt, attributes.func_info_rec_size, program);
  const auto lines =
      convert_records(attributes.line_info, attributes.line_info_cnt, attributes.line_info_rec_size, program);
  attributes.insns = reinterpret_cast<uintptr_t>(program.instructions.data());
  attributes.insn_cnt = static_cast<uint32_t>(program.instructions.size());
  attributes.func_info = reinterpret_cast<uintptr_t>(functions.data());
  attributes.line_info = reinterpret_cast<uintptr_t>(lines.data());
  return STACKBOND_CALL_ORIGINAL(syscall, SYS_bpf, BPF_PROG_LOAD, &attributes, size);
}

}  // namespace

extern "C" int stackbond_get_time_dilation() { return static_cast<int>(get_settings().factor); }

STACKBOND_INTERPOSE(int, clock_gettime, clockid_t clock, timespec* time) {
  const int result = STACKBOND_CALL_ORIGINAL(clock_gettime, clock, time);
  const bool is_wall_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  if (is_wall_clock || clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE)
    *time = convert_from_kernel(*time, is_wall_clock);
  return result;
}

STACKBOND_INTERPOSE(int, nanosleep, const timespec* duration, timespec* remainder) {
  const timespec real_duration = convert_to_kernel(*duration, /*is_wall_clock=*/false);
  const int result = STACKBOND_CALL_ORIGINAL(nanosleep, &real_duration, remainder);
  if (result != 0 && remainder != nullptr) *remainder = convert_from_kernel(*remainder, /*is_wall_clock=*/false);
  return result;
}

STACKBOND_INTERPOSE(int, poll, pollfd* descriptors, nfds_t count, int timeout_ms) {
  return STACKBOND_CALL_ORIGINAL(poll, descriptors, count, multiply_timeout(timeout_ms));
}

STACKBOND_INTERPOSE(int, epoll_wait, int descriptor, epoll_event* events, int count, int timeout_ms) {
  return STACKBOND_CALL_ORIGINAL(epoll_wait, descriptor, events, count, multiply_timeout(timeout_ms));
}

STACKBOND_INTERPOSE(int, epoll_pwait2, int descriptor, epoll_event* events, int count, const timespec* timeout,
                    const sigset_t* mask) {
  const timespec real_timeout = timeout != nullptr ? convert_to_kernel(*timeout, /*is_wall_clock=*/false) : timespec{};
  return STACKBOND_CALL_ORIGINAL(epoll_pwait2, descriptor, events, count, timeout != nullptr ? &real_timeout : nullptr,
                                 mask);
}

STACKBOND_INTERPOSE(int, pthread_cond_clockwait, pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                    const timespec* deadline) {
  const timespec real_deadline = convert_to_kernel(*deadline, clock == CLOCK_REALTIME);
  return STACKBOND_CALL_ORIGINAL(pthread_cond_clockwait, condition, mutex, clock, &real_deadline);
}

// No function returns a condition variable's clock, but the two clocks are decades apart.
STACKBOND_INTERPOSE(int, pthread_cond_timedwait, pthread_cond_t* condition, pthread_mutex_t* mutex,
                    const timespec* deadline) {
  const bool is_wall_clock = deadline->tv_sec > get_settings().wall_origin_seconds / 2;
  return interpose_pthread_cond_clockwait(condition, mutex, is_wall_clock ? CLOCK_REALTIME : CLOCK_MONOTONIC, deadline);
}

STACKBOND_INTERPOSE(int, setsockopt, int descriptor, int level, int option, const void* value, socklen_t size) {
  if (level != IPPROTO_TCP || (option != tcp_rto_min_option && option != tcp_delayed_ack_max_option))
    return STACKBOND_CALL_ORIGINAL(setsockopt, descriptor, level, option, value, size);
  const int microseconds = multiply_timeout(*static_cast<const int*>(value), max_tcp_timer_microseconds);
  return STACKBOND_CALL_ORIGINAL(setsockopt, descriptor, level, option, &microseconds, size);
}

STACKBOND_INTERPOSE(int, getsockopt, int descriptor, int level, int option, void* value, socklen_t* size) {
  const int result = STACKBOND_CALL_ORIGINAL(getsockopt, descriptor, level, option, value, size);
  if (result != 0 || level != IPPROTO_TCP || option != TCP_INFO || *size < sizeof(tcp_info)) return result;
  auto& information = *static_cast<tcp_info*>(value);
  for (uint32_t* duration : {&information.tcpi_rto, &information.tcpi_rtt, &information.tcpi_rttvar,
                             &information.tcpi_last_data_recv, &information.tcpi_last_ack_recv})
    *duration /= get_settings().factor;
  return result;
}

STACKBOND_INTERPOSE(ssize_t, recvmsg, int descriptor, msghdr* message, int flags) {
  const ssize_t size = STACKBOND_CALL_ORIGINAL(recvmsg, descriptor, message, flags);
  if (size >= 0) convert_arrival_times(*message);
  return size;
}

STACKBOND_INTERPOSE(int, recvmmsg, int descriptor, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  const int count = STACKBOND_CALL_ORIGINAL(recvmmsg, descriptor, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) convert_arrival_times(messages[index].msg_hdr);
  return count;
}

// libbpf loads programs with it, and std::future and Abseil wait with it. On x86-64 and arm64, its variadic arguments
// are passed like named ones.
STACKBOND_INTERPOSE(long, syscall, long number, long first, void* second, long third, const timespec* timeout,
                    long fifth, long sixth) {
  if (number == SYS_bpf && static_cast<int>(first) == BPF_PROG_LOAD)
    return load_bpf_program(second, static_cast<uint32_t>(third));
  const auto operation = static_cast<int>(reinterpret_cast<intptr_t>(second));
  const int command = operation & FUTEX_CMD_MASK;
  timespec real_timeout{};
  if (number == SYS_futex && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) && timeout != nullptr) {
    real_timeout = convert_to_kernel(*timeout, command == FUTEX_WAIT_BITSET && (operation & FUTEX_CLOCK_REALTIME) != 0);
    timeout = &real_timeout;
  }
  return STACKBOND_CALL_ORIGINAL(syscall, number, first, second, third, timeout, fifth, sixth);
}

}  // namespace stackbond::lab
