#!/usr/bin/python3 -B
"""RADIUS-6 and RADIUS-7: a session's Stop has its duration and the time of its end.

The connector's wall clock is one day ahead for 4 s, and is then correct again. With --control it is always correct.
"""

import glob
import signal
import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import wait_until


def set_clock_offset(offset_s):
    (WORK_DIRECTORY / "offset.new").write_text(f"{offset_s:+d}\n")
    (WORK_DIRECTORY / "offset.new").rename(WORK_DIRECTORY / "offset")


def check_session_time():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    group.add_subscriber("farm")
    group.start_connector(settings="interim_interval_s = 2")
    group.wait_for_answer("farm")
    group.stop_process("radius-1", signal.SIGTERM)
    set_clock_offset(0)
    environment = [
        "LD_PRELOAD=" + glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        f"FAKETIME_TIMESTAMP_FILE={WORK_DIRECTORY}/offset",
        "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
    ]
    group.start_process("radius-1", ["env", *environment, *group.commands["radius-1"]])
    group.start_site("farm")
    start, *_ = wait_until("the session has started", lambda: server.list_records("farm", "Start"), 20)
    set_clock_offset(0 if IS_CONTROL else 86400)
    time.sleep(4)
    set_clock_offset(0)
    time.sleep(6)
    group.run_ctl("subscriber suspend farm")
    stop, *_ = wait_until("the session has stopped", lambda: server.list_records("farm", "Stop"), 20)
    duration_s, error_s = stop["time"] - start["time"], stop["event_time"] - time.time()
    return abs(stop["session_time"] - duration_s) < 5 and abs(error_s) < 5, format_result(
        f"Acct-Session-Time {duration_s:.0f}", f"{stop['session_time']}, and Event-Timestamp off by {error_s:.0f} s"
    )


run_test(check_session_time)
