#!/usr/bin/python3 -B
"""A gateway must hold no shard, and `status` must say why, while its host can drop a packet without an error.

The hosts' addresses are on a bridge. The port of core-1's bridge gets a qdisc, whose drops the bridge does not report.
That qdisc is then removed.
"""

from fixture.runner import compare_values, run_test
from fixture.stacked_group import LOWER_DEVICE, StackedDeployment
from fixture.system import poll_until, run_command

BRIDGE_COMMAND = f"ip link add eth0 up type bridge mcast_snooping 0; ip link set {LOWER_DEVICE} master eth0"
MESSAGE = f"core-1-gateway sends through the bridge device eth0, which hides the drops of {LOWER_DEVICE}"


def check_promise() -> tuple[bool, str]:
    group = StackedDeployment(BRIDGE_COMMAND)
    group.start_small_group()
    group.wait_for_placement()

    def read_state() -> tuple[bool, list[str]]:
        return bool(group.read_placement()["core-1"][0]), group.list_problems("process_not_ready")

    expected_states, actual_states = [(False, [MESSAGE]), (True, [])], []
    for command, expected in zip(("add dev {} root pfifo", "delete dev {} root"), expected_states):
        run_command("tc qdisc " + command.format(LOWER_DEVICE), "core-1")
        poll_until(lambda: read_state() == expected, 40)
        actual_states.append(read_state())
    return compare_values(expected_states, actual_states)


run_test(check_promise)
