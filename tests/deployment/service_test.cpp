#include "lab/deployment/service.h"

#include <gmock/gmock.h>

#include <csignal>

namespace stackbond::lab {
namespace {

using testing::HasSubstr;

TEST(ProcessTest, CommandReturnsOutputAndStatus) {
  EXPECT_EQ(run_checked_command({"cat"}, nullptr, "input"), "input");
  EXPECT_EQ(run_command({"false"}).exit_status, 1);
}

TEST(ProcessTest, MissingProgramIsNamed) {
  EXPECT_THAT([] { run_command({"/nonexistent/program"}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("cannot execute /nonexistent/program")));
}

TEST(ServiceTest, RestartKeepsTheResourceUsageAndIsNoFailure) {
  Service service("busy", {.arguments = {"sha256sum", "/dev/zero"}});
  service.set_run_state(RunState::running);
  const pid_t first_id = service.get_process_id();
  while (service.get_cpu_seconds() < 0.1) std::this_thread::sleep_for(5ms);
  service.set_run_state(RunState::killed);
  EXPECT_GT(service.get_peak_memory_bytes(), 0);
  service.set_run_state(RunState::paused);
  EXPECT_NE(service.get_process_id(), first_id);
  EXPECT_FALSE(service.is_running());
  EXPECT_GE(service.get_cpu_seconds(), 0.099);
  EXPECT_EQ(service.find_failure(), std::nullopt);
}

TEST(ServiceTest, ExitWithoutAFaultStaysAFailureAfterARestart) {
  Service service("idle", {.arguments = {"sleep", "100"}});
  service.set_run_state(RunState::running);
  kill(service.get_process_id(), SIGTERM);
  while (service.is_running()) std::this_thread::sleep_for(1ms);
  service.set_run_state(RunState::killed);
  service.set_run_state(RunState::running);
  EXPECT_THAT(service.find_failure(), testing::Optional(HasSubstr("idle ended unexpectedly with status 143")));
}

}  // namespace
}  // namespace stackbond::lab
