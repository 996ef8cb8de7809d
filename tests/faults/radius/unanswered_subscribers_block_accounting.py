#!/usr/bin/python3 -B
"""RADIUS-6 to RADIUS-8: a subscriber's records are sent while the server answers them, whatever it does with others.

Debian's FreeRADIUS proxies the realm "wholesale", which has 64 connected subscribers, to a home server that fails. It
then gives no response to their records (RFC 2866, section 4.1), and would acknowledge each record of the local
subscriber "farm" at once. --control has 63 subscribers in the realm.
"""

import time

from fixture.radius_group import SECRET, FreeRadius, Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until

TIMEOUT_S = 120
PROXY_SETTINGS = f"""
realm wholesale {{
  authhost = 10.0.0.30:1812
  accthost = 10.0.0.30:1813
  secret = "{SECRET.decode()}"
  nostrip
}}
"""


def test_accounting_behind_unanswered_requests():
    group = Group(WORK_DIRECTORY)
    home_server = RadiusServer("10.0.0.30")
    server = FreeRadius(group, 'farm Cleartext-Password := "farm"\n', PROXY_SETTINGS)
    realm_names = [f"site{index}@wholesale" for index in range(63 if IS_CONTROL else 64)]
    for name in [*realm_names, "farm"]:
        group.add_subscriber(name)
        group.start_site(name)
    group.start_connector(settings="interim_interval_s = 10")
    wait_until(
        "every session has started",
        (
            lambda: server.list_records("farm", "Start")
            and all(home_server.list_records(name, "Start") for name in realm_names)
        ),
        30,
    )
    time.sleep(3)
    home_server.stop_server()
    # The next Interim-Update of each subscriber becomes due.
    time.sleep(15)
    start_time = time.monotonic()
    interim_count = len(server.list_records("farm", "Interim-Update"))
    wait_until("farm has service", lambda: group.has_service("farm"), 30)
    group.run_ctl("subscriber suspend farm")
    has_stop = bool(poll_until(lambda: server.list_records("farm", "Stop"), TIMEOUT_S, interval_s=1))
    log_message(
        f"after {time.monotonic() - start_time:.0f} s FreeRADIUS has received "
        f"{len(server.list_records('farm', 'Interim-Update')) - interim_count} further updates of farm; "
        f"waiting in the ledger: {group.run_ctl('radius show farm')['sessions']}"
    )
    return compare_values({f"Stop within {TIMEOUT_S} s": True}, {f"Stop within {TIMEOUT_S} s": has_stop})


run_test(test_accounting_behind_unanswered_requests)
