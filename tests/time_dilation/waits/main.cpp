// Slows its own clocks. Exits with 1 if a wait ends early on the slowed clock, or a time from the kernel is not on it.

#include <bpf/bpf.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <condition_variable>
#include <future>
#include <thread>

#include "lab/time_dilation/time_dilation.h"
#include "net/bpf/bpf_calls.h"
#include "net/event_loop.h"
#include "net/udp_receiver.h"
#include "net/udp_sender.h"

namespace stackbond::lab {
namespace {

constexpr int dilation_factor = 8;
constexpr Duration wait_duration = 10ms;

// `read_time` must return a time between two readings of the slowed clock.
bool check_time(const char* name, const std::function<TimePoint()>& read_time) {
  const TimePoint start_time = read_monotonic_clock();
  const TimePoint time = read_time();
  if (time >= start_time - 1ms && time <= read_monotonic_clock() + 1ms) return true;
  fmt::print("{} is {} ms after the slowed clock\n", name, to_milliseconds(time - start_time));
  return false;
}

bool check_wait(const char* name, const std::function<void()>& wait) {
  const TimePoint start_time = read_monotonic_clock();
  wait();
  const Duration duration = read_monotonic_clock() - start_time;
  if (duration < wait_duration - 1ms) fmt::print("{} ended after {} ms\n", name, to_milliseconds(duration));
  return duration >= wait_duration - 1ms;
}

TimePoint read_divided_kernel_clock() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return TimePoint((time.tv_sec * 1s + time.tv_nsec / 1000 * 1us) / dilation_factor);
}

TimePoint read_bpf_clock() {
  const std::array<bpf_insn, 3> instructions{{{.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_ktime_get_ns},
                                              {.code = BPF_ALU64 | BPF_DIV, .imm = 1'000'000},
                                              {.code = BPF_JMP | BPF_EXIT}}};
  const FileDescriptor program(check_bpf_call(
      bpf_prog_load(BPF_PROG_TYPE_SOCKET_FILTER, "", "", instructions.data(), instructions.size(), nullptr), "load"));
  const std::array<uint8_t, 64> packet{};
  bpf_test_run_opts run{.sz = sizeof run, .data_in = packet.data(), .data_size_in = packet.size()};
  check_bpf_call(bpf_prog_test_run_opts(program.get(), &run), "run");
  return TimePoint(run.retval * 1ms);
}

TimePoint read_arrival_time() {
  const UdpSocket socket({.local_address = {IpAddress::from_ipv4(INADDR_LOOPBACK), 0}});
  socket.enable_arrival_times();
  UdpSender sender(socket);
  sender.send_datagram({.remote = socket.get_local_address()}, Bytes(1));
  sender.flush();
  std::this_thread::sleep_for(wait_duration);
  UdpReceiver receiver;
  const auto datagrams = receiver.receive_batch(socket);
  return datagrams.empty() ? distant_past : datagrams.front().arrival_time;
}

bool check_clocks() {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable condition;
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  const auto get_wall_deadline = [] { return std::chrono::system_clock::now() + wait_duration; };
  const std::array results{
      check_time("the kernel's clock over the factor", read_divided_kernel_clock),
      check_time("the clock of BPF", read_bpf_clock),
      check_time("a datagram's arrival time", read_arrival_time),
      check_wait("sleep_for", [] { std::this_thread::sleep_for(wait_duration); }),
      check_wait("poll", [] { poll(nullptr, 0, wait_duration / 1ms); }),
      check_wait("EventLoop", [] { EventLoop().run_once(read_monotonic_clock() + wait_duration); }),
      check_wait("a monotonic condition", [&] { condition.wait_for(lock, wait_duration, [] { return false; }); }),
      check_wait("a wall condition", [&] { condition.wait_until(lock, get_wall_deadline(), [] { return false; }); }),
      check_wait("a monotonic future", [&] { future.wait_for(wait_duration); }),
      check_wait("a wall future", [&] { future.wait_until(get_wall_deadline()); })};
  return std::ranges::all_of(results, std::identity());
}

}  // namespace
}  // namespace stackbond::lab

int main() try {
  stackbond::lab::require_time_dilation(stackbond::lab::dilation_factor);
  return stackbond::lab::check_clocks() ? 0 : 1;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
