#!/usr/bin/python3 -B
"""RADIUS-7 and RADIUS-8: sessions wait in the ledger while authorization is silent, and are then sent with their times.

Two servers answer no Access-Request, and ignore the Stop of a removed subscriber. Another site's agent restarts five
times, 6 s apart, and its subscriber is then suspended. Authorization returns with another Class. With --control it
answers throughout.
"""

import signal
import time

from fixture.radius_group import NO_ANSWER, Group, RadiusServer, encode_class
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until

RESTART_COUNT = 5
SESSION_TIME_S = 6
# A request fails on two silent servers within 12 s, and is repeated after 2 s.
RECOVERY_TIMEOUT_S = 15


def check_records() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    servers = [RadiusServer(address) for address in ("10.0.0.10", "10.0.0.11")]
    for name in ("farm", "mill"):
        group.add_subscriber(name)
    group.start_connector(server_addresses=[server.address for server in servers])
    for name in ("farm", "mill"):
        group.wait_for_answer(name)
        group.start_site(name)
        wait_until("the first session has started", lambda: servers[0].list_records(name, "Start"), 15)
    for server in servers:
        server.default_answer = encode_class("premium") if IS_CONTROL else NO_ANSWER
        server.accept_record = lambda record: record["name"] != "mill"
    group.run_ctl("subscriber remove mill")
    restart_times = []
    for _ in range(RESTART_COUNT):
        group.stop_process("agent-farm", signal.SIGTERM)
        restart_times.append(time.time())
        group.start_again("agent-farm")
        time.sleep(SESSION_TIME_S)
    group.run_ctl("subscriber suspend farm")

    def list_later_records(status_type: str) -> list[dict]:
        records = {row["session_id"]: row for server in servers for row in server.list_records("farm", status_type)}
        return sorted(records.values(), key=lambda record: record["event_time"])[1:]

    early_start_count = 0 if IS_CONTROL else len(list_later_records("Start"))
    for server in servers:
        server.default_answer = encode_class("premium")
    poll_until(lambda: len(list_later_records("Stop")) >= RESTART_COUNT, RECOVERY_TIMEOUT_S)
    starts = list_later_records("Start")
    return compare_values(
        {"early Starts": 0, "classes": [["premium"]] * RESTART_COUNT, "wrong times": 0, "Stops": RESTART_COUNT},
        {
            "early Starts": early_start_count,
            "classes": [start["classes"] for start in starts],
            "wrong times": sum(not -1 <= row["event_time"] - time_s < 5 for row, time_s in zip(starts, restart_times)),
            "Stops": len(list_later_records("Stop")),
        },
    )


run_test(check_records)
