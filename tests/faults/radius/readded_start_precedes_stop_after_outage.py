#!/usr/bin/python3 -B
"""RADIUS-4: with a session limit, a subscriber that is added again in an accounting outage gets its rate plan.

The server permits one session per name, and answers every Access-Request. While accounting is silent, a connected
subscriber is removed and added again, and its site connects. Accounting returns as the new Start arrives, or after
70 s. With --control it returns after 30 s.
"""

import signal

from fixture.radius_group import Group, RadiusServer, encode_attribute, encode_rate_limit, encode_response
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, run_command, wait_until

MAX_OUTAGE_TIME_S = 30 if IS_CONTROL else 70
ANSWER_TIMEOUT_S = 10


class SessionLimitServer(RadiusServer):
    """Rejects like FreeRADIUS with Simultaneous-Use := 1."""

    def list_session_ids(self, status_type):
        return {record["session_id"] for record in self.list_records("farm", status_type)}

    def answer_request(self, request):
        if request[0] == 1 and self.list_session_ids("Start") - self.list_session_ids("Stop"):
            return encode_response(3, request, encode_attribute(18, b"You are already logged in - access denied"))
        return super().answer_request(request)


def check_rate_plan():
    group = Group(WORK_DIRECTORY)
    server = SessionLimitServer()
    server.default_answer = encode_rate_limit("1M/5M")
    group.connect_first_site("farm")
    former_ids = wait_until("the session has started", lambda: server.list_session_ids("Start"))

    def end_outage_at_new_start(record):
        if record["session_id"] not in former_ids:
            server.accept_record = None
        return server.accept_record is None

    server.accept_record = end_outage_at_new_start
    group.run_ctl("subscriber remove farm")
    group.stop_process("agent-farm", signal.SIGTERM)
    run_command(f"ip netns delete farm; rm -r {WORK_DIRECTORY}/site-farm")
    group.add_subscriber("farm")
    group.start_site("farm")
    poll_until(lambda: server.accept_record is None, MAX_OUTAGE_TIME_S)
    server.accept_record = None
    wait_until("the former session has stopped", lambda: server.list_session_ids("Stop"), 15)
    poll_until(lambda: group.get_subscriber("farm")["down_mbps"] == 5, ANSWER_TIMEOUT_S, 0.5)
    log_message(f"records: {[record['type'] for record in server.records]}")
    return compare_values({"down_mbps": 5}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(check_rate_plan)
