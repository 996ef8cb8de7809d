#!/usr/bin/python3 -B
"""MON-1: `status` must name a slow BFD session, a missing one, a router that is off, and a host's stopped BIRD.

router-1 runs BFD at 300 ms, and router-2 runs none. Then router-2's daemon stops, and then the BIRD of core-3. The BGP
sessions have a password.
"""

from fixture.runner import compare_values, run_test
from fixture.small_group import SmallDeployment
from fixture.system import poll_until


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment('bgp.password = "a+B/9="\n')
    expected_lists, actual_lists = [], []

    def edit_router_files() -> None:
        group.edit_router_file("router-1", ("interval 50", "interval 300"), ("interval 50", "interval 300"))
        group.disable_bfd("router-2")

    def record_problems(*expected: str) -> None:
        poll_until(lambda: group.list_problems("bgp_session") == list(expected), 20)
        expected_lists.append(list(expected))
        actual_lists.append(group.list_problems("bgp_session"))

    group.start_small_group(edit_router_files)
    slow_message = "router 10.0.0.253 runs BFD at 300 ms instead of 50 ms with core-1, core-2"
    record_problems(f"{slow_message}, core-3", "router 10.0.0.254 has no BFD session with core-1, core-2, core-3")
    group.stop_service("router-2", "bird")
    off_message = "router 10.0.0.254 has no BGP session with core-1, core-2"
    record_problems(f"{slow_message}, core-3", f"{off_message}, core-3")
    group.stop_service("core-3", "bird")
    record_problems(
        "the BIRD of core-3 does not answer at /run/test/core-3.bird.state/bird.ctl: No such file or directory",
        slow_message,
        off_message,
    )
    return compare_values(expected_lists, actual_lists)


run_test(check_promise)
