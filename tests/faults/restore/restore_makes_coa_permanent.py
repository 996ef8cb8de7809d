#!/usr/bin/python3 -B
"""RADIUS-10: a CoA lasts until its session ends, also if the ledger is restored during that session.

The CoA follows the backup, and a Disconnect follows the restore. --control takes the backup after the CoA.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until


def test_coa_after_restore():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.answers["farm"] = encode_rate_limit("20M/100M")
    group.connect_first_site("farm", settings="authorization_interval_s = 2")
    if not IS_CONTROL:
        group.run_ctl("ledger backup backup.bin")
    group.apply_request("coa", 'User-Name = farm, Mikrotik-Rate-Limit = "1M/1M"')
    if IS_CONTROL:
        group.run_ctl("ledger backup backup.bin")
    time.sleep(2)
    group.destroy_ledger()
    restore_time = time.monotonic()
    group.restore_ledger("backup.bin")
    wait_until("RADIUS is asked again", lambda: server.count_access_requests("farm", restore_time), 60)
    wait_until("the site has service", lambda: group.has_service("farm"), 30)
    group.apply_request("disconnect", "User-Name = farm")
    disconnect_time = time.monotonic()
    wait_until("5 further answers", lambda: server.count_access_requests("farm", disconnect_time) >= 5, 30)
    group.wait_for_state("farm", "active")
    group.print_history("farm")
    return compare_values({"down_mbps": 100.0}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(test_coa_after_restore)
