#!/usr/bin/python3 -B
"""BRIEF-5, TIME-7: a site with working channels must join a group that has room.

A new subscriber's router dials while its downstream is blocked. A spare router with the same key joins and is switched
off. The first router's downstream is repaired. --control leaves out the spare router.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import measure_time_until, run_command, wait_until

MAX_WAIT_S = 130


def check_promise():
    group = Group()
    group.add_servers(3)
    router = group.create_site()
    spare = group.create_site(subscriber=router.subscriber)
    run_command(
        "nft 'table ip site { chain ingress { type filter hook input priority 0; ip saddr 192.0.2.1 drop; }; }'",
        router.namespace,
    )
    router.start_process()
    time.sleep(2)
    if not IS_CONTROL:
        spare.start_process()
        wait_until("the spare router has service", spare.has_service, 20)
        spare.stop_process(15)
    time.sleep(2)
    run_command("nft delete table ip site", router.namespace)
    join_s = measure_time_until(router.has_service, MAX_WAIT_S)
    print(router.get_status_text(), group.try_ctl(f"show bundle {router.name}").stdout)
    print("replayed:", {name: row["dropped_datagrams"]["replayed"] for name, row in group.get_server_rows().items()})
    outcome = f"none within {MAX_WAIT_S} s" if join_s is None else f"{join_s:.1f} s"
    return join_s is not None and join_s <= 3, f"expected service within 3 s of the repair; got {outcome}"


run_test(check_promise)
