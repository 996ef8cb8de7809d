// gRPC's timers wait for absolute times of the wall clock, so they stop when that clock is set back. This program
// replaces the C library's clock functions to reproduce that without setting the host's clock.

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "ledger/etcd/etcd_store.h"
#include "provisioning/ledger_client.h"
#include "tests/etcd/cluster/local_cluster.h"

namespace {
// A wait that starts while this is 3600 lasts an hour longer, as if the kernel's clock had gone back meanwhile.
std::atomic<time_t> wall_clock_offset_s = 3600;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME) time->tv_sec += wall_clock_offset_s;
  return result;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int gettimeofday(timeval* time, void* zone) noexcept {
  const auto result = static_cast<int>(syscall(SYS_gettimeofday, time, zone));
  time->tv_sec += wall_clock_offset_s;
  return result;
}

namespace stackbond {
namespace {

TEST(EtcdStore, ReconnectsAfterTheWallClockIsSetBack) {
  LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  LedgerClient client(store, 20s);
  ASSERT_TRUE(client.commit_transactions({{{{"/a", 0}}, {{"/a", "1"}}}}).front().is_applied);
  std::this_thread::sleep_for(1s);
  wall_clock_offset_s = 0;
  std::this_thread::sleep_for(1s);
  cluster.kill_member(0);
  // The store's probes find the port closed meanwhile.
  std::this_thread::sleep_for(2s);
  cluster.start_member(0);
  EXPECT_EQ(client.read_keys({"/a"}).front().value, "1");
}

}  // namespace
}  // namespace stackbond
