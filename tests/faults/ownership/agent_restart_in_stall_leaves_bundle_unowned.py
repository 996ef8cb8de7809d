#!/usr/bin/python3 -B
"""BRIEF-5, TIME-2: once every fault has ended, a site must get service again.

server-1 loses its site and tunnel ports, so the bundle moves to server-2. server-1 is stopped for repair. server-2 then
has the same fault, and no other server has room. The site's agent is restarted during that stall. Then the fault ends
and server-1 returns. --control leaves out the first move: the bundle starts at server-2.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import measure_time_until, run_command, wait_until

MAX_RESTART_COUNT = 25
MAX_WAIT_S = 90


def set_ports_filtered(server, is_filtered):
    run_command(
        "nft 'table ip fault { chain ingress { type filter hook input priority 0; udp dport { 4700, 4702 } drop; }; }'"
        if is_filtered
        else "nft delete table ip fault",
        server.namespace,
    )


def check_promise():
    group = Group()
    first, second = group.add_servers(2)
    group.add_servers(1, seed_bid="forward-only")
    (second if IS_CONTROL else first).reload_config(seed_bid=100)
    time.sleep(1)
    site = group.connect_sites(1)[0]
    if not IS_CONTROL:
        set_ports_filtered(first, True)
        wait_until("the bundle has moved", lambda: group.find_owner(site) is second, 20)
        set_ports_filtered(first, False)
    first.stop_process(signal.SIGTERM)
    wait_until("the site has service", site.has_service, 20)
    set_ports_filtered(second, True)
    for restart_count in range(1, MAX_RESTART_COUNT + 1):
        time.sleep(3.5)
        row = group.get_server_rows()[second.name]
        if row["bundles"] == 0:
            restart_count -= 1
            break
        site.stop_process(signal.SIGTERM)
        site.start_process()
    set_ports_filtered(second, False)
    first.start_process()
    group.wait_for_servers([first])
    resume_s = measure_time_until(site.has_service, MAX_WAIT_S)
    bundle = site.get_bundle()
    print(
        site.get_status_text(),
        group.try_ctl(f"show bundle {site.name}").stdout,
        group.try_ctl("show servers").stdout,
        group.try_ctl("status").stdout,
        sep="\n",
    )
    if resume_s is None:
        site.stop_process(signal.SIGTERM)
        site.start_process()
        print("seconds to service after another restart of the agent:", measure_time_until(site.has_service, 10))
    outcome = f"none within {MAX_WAIT_S} s" if resume_s is None else f"service after {resume_s:.1f} s"
    return resume_s is not None and resume_s <= 3, (
        f"expected service within 3 s of the faults' end; got {outcome}, after {restart_count} agent restarts; the "
        "ledger "
        f"names {bundle['owner']} as the owner, and the servers own {group.get_bundle_counts()}"
    )


run_test(check_promise)
