#!/usr/bin/python3 -B
"""ORDER-2, ORDER-3 and GATEWAY-1: a cut-off gateway must not write packets after its successor has.

The holder's link to the router loses its carrier for 0.45 s, up to four times.
--control drops the link's packets for as long, without a loss of carrier.
"""

import time

from fixture.geneve_group import GeneveDeployment, list_order_violations
from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command


def interrupt_link(host):
    if IS_CONTROL:
        run_command(
            f"nft 'table netdev cut {{ chain input {{ type filter hook ingress device {host} priority 0;"
            " policy drop; }; }'",
            "router-1",
        )
    else:
        run_command(f"ip link set {host} down", "router-1")
    time.sleep(0.45)
    run_command("nft delete table netdev cut" if IS_CONTROL else f"ip link set {host} up", "router-1")


def check_promise():
    group = GeneveDeployment(1, has_separate_links=True)
    flows = [group.create_flow(0, "up", 200, (200,))]
    for _ in range(4):
        group.wait_for_standbys()
        time.sleep(3)
        host = group.get_holder_host(0)
        streams, _, _ = record_trigger(group, flows, lambda: interrupt_link(host), 1, 1)
        if violations := list_order_violations(group.take_positions()):
            late, newest = violations[0]
            return False, format_result(
                "rising (epoch, sequence number) at the core",
                f"{len(violations)} late packets, first {late[3:]} from {late[1]} after {newest[3:]} from {newest[1]}; "
                f"reorderings at the receiver: {streams[0].count_reordered()}",
            )
    return True, "epochs and sequence numbers only rose"


run_test(check_promise)
