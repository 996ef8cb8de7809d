#include "agent/daemon/name_services.h"

#include <gtest/gtest.h>
#include <pwd.h>
#include <unistd.h>

namespace stackbond {
namespace {

bool can_resolve_names_after_module_configuration() {
  __nss_configure_lookup("passwd", "missing");
  select_builtin_name_services();
  return getpwnam("root") != nullptr;
}

// The configuration applies to a whole process, so the lookups run in a child.
TEST(NameServicesTest, BuiltinServicesReplaceConfiguredModules) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(can_resolve_names_after_module_configuration() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace stackbond
