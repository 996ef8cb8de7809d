#!/usr/bin/python3 -B
"""RADIUS-7 and RADIUS-8: a record that the server ignores does not stop the accounting of another subscriber.

The server answers everything except the further records of one session. The operator removes that subscriber and adds
one with the same name, whose site connects. With --control the server answers every record.
"""

import signal

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, run_command, wait_until

# docs/radius.md lets a Start wait for up to 40 s.
START_TIMEOUT_S = 45


def check_start():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    for name in ("farm", "mill"):
        group.add_subscriber(name)
    group.start_connector(settings="interim_interval_s = 2")
    for name in ("farm", "mill"):
        group.wait_for_answer(name)
        group.start_site(name)
    session_id = wait_until("the session has started", lambda: server.list_records("farm", "Start"))[0]["session_id"]
    server.accept_record = lambda record: IS_CONTROL or record["session_id"] != session_id
    group.run_ctl("subscriber remove farm")
    group.stop_process("agent-farm", signal.SIGTERM)
    run_command(f"ip netns delete farm; rm -r {WORK_DIRECTORY}/site-farm")
    group.add_subscriber("farm")
    group.start_site("farm")
    wait_until("the new subscriber has service", lambda: group.has_service("farm"))
    has_start = poll_until(
        lambda: any(record["session_id"] != session_id for record in server.list_records("farm", "Start")),
        START_TIMEOUT_S,
    )
    log_message(f"radius status: {group.run_ctl('radius status')}")
    return compare_values({"the new subscriber has a Start": True}, {"the new subscriber has a Start": has_start})


run_test(check_start)
