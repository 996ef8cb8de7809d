#!/usr/bin/python3 -B
"""MAINT-1: drains and undrains must lose and reorder no packet, even if the routers replace the hosts' MED.

The routers run FRR, and set each host's id as the MED. They therefore prefer a previous holder with a lower id until it
lowers its preference after 35 s. The pauses let it do so under traffic.
"""

from fixture.drain_cycles import check_drains_and_crash
from fixture.runner import run_test
from fixture.small_group import SmallDeployment


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.router_daemon = "frr"

    def override_med() -> None:
        for router in group.router_names:
            for host in group.core_names:
                for digit in "46":
                    line = f"route-map {host}-in{digit} permit 1\n"
                    edit = line, f"{line} set metric {host[-1]}\n"
                    group.edit_router_file(router, edit, edit)

    group.start_small_group(override_med)
    return check_drains_and_crash(group, pause_s=6, final_pause_s=31)


run_test(check_promise)
