#!/usr/bin/python3 -B
"""BRIEF-4, LEDGER-4: a connected site keeps the address and the routed prefix that a running gateway knows.

Server 2 loses its access to the ledger. The subscriber mill is then removed, and farm gets its address and prefix after
the quarantine. Server 1 crashes with the ledger. With --control, server 2 is also stopped during the restore.
"""

import time

from fixture.restore import block_ledger_access, connect_site, create_group, start_filterable_services
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until

BINDINGS = ("100.64.0.10", "203.0.113.0/28")
BINDING_OPTIONS = f"--address {BINDINGS[0]} --routed-prefixes {BINDINGS[1]}"
QUARANTINE_TIME_S = 150


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "server"], 2: ["server"], 3: ["gateway"]}, "100.64.0.0/16 --shards 2")
    group.add_subscriber("farm")
    group.start_services("gateway")
    group.start_services("server", 1)
    start_filterable_services(group, "server", 2)
    group.wait_for_data_plane()
    group.run_ctl("ledger backup backup")
    group.add_subscriber("mill", BINDING_OPTIONS)
    connect_site(group, "mill", 2)
    group.stop_services("agent-mill")
    block_ledger_access(group, "server-2")
    group.run_ctl("subscriber remove mill")
    time.sleep(QUARANTINE_TIME_S)
    wait_until("the quarantine ends", lambda: group.try_ctl(f"subscriber set farm {BINDING_OPTIONS}").returncode == 0)
    connect_site(group, "farm")
    group.stop_services("server-1", *(["server-2"] if IS_CONTROL else []))
    group.erase_ledger()
    print(group.try_ctl("ledger restore backup --stopped 10.0.0.1 --stopped 10.0.0.2").stderr)
    rows = group.read_subscribers()
    return compare_values(
        {binding: ["farm"] for binding in BINDINGS},
        {binding: [name for name, row in rows.items() if binding in str(row)] for binding in BINDINGS},
    )


run_test(check_promise)
