#include "tests/core_port/routed_port_suite.h"

namespace stackbond {

INSTANTIATE_TEST_SUITE_P(GeneveDevice, RoutedPortTest, testing::Values(LinkKind::geneve, LinkKind::geneve_over_ipv6));

}  // namespace stackbond
