#!/usr/bin/python3 -B
"""RADIUS-7: a session's figures never fall, and the latest figures of the sessions add up to the usage.

The leader is paused while one Interim-Update is unacknowledged. The next leader reports the session's Stop with higher
figures, and is then stopped with SIGTERM. The former leader continues. --control stops the next leader with SIGKILL.
"""

import signal
import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, run_command, wait_until


def test_figures_after_pause():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    group.add_subscriber("farm")
    group.start_site("farm")
    group.start_connector("radius-1", settings="interim_interval_s = 30")
    wait_until("the session has started", lambda: server.list_records("farm", "Start"), 30)
    group.start_connector("radius-2", "10.0.0.22", settings="interim_interval_s = 30")
    wait_until("the site has service", lambda: group.has_service("farm"), 30)

    def pause_leader_and_drop_record(record):
        server.accept_record = None
        group.signal_process("radius-1", signal.SIGSTOP)
        log_message(f"paused radius-1, and dropped its {record['type']} with up_bytes={record['up_bytes']}")
        return False

    server.accept_record = pause_leader_and_drop_record
    wait_until("radius-1 is paused", lambda: server.accept_record is None, 40)
    run_command("ip netns exec farm ping -q -c 300 -i 0.01 -s 1400 198.18.0.1")
    time.sleep(1)
    group.run_ctl("subscriber suspend farm")
    wait_until("radius-2 has sent the Stop", lambda: server.list_records("farm", "Stop"), 30)
    time.sleep(1)
    group.stop_process("radius-2", signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    group.signal_process("radius-1", signal.SIGCONT)
    time.sleep(45)
    records = [record for record in server.records if record["name"] == "farm"]
    for record in records:
        log_message(f"{record['session_id']} {record['type']} up_bytes={record['up_bytes']}")
    (usage,) = group.run_ctl("subscriber usage")["usage"]
    latest_up_bytes = {record["session_id"]: record["up_bytes"] for record in records}
    return compare_values({"up_bytes": usage["up_bytes"]}, {"up_bytes": sum(latest_up_bytes.values())})


run_test(test_figures_after_pause)
