#!/usr/bin/python3 -B
"""RADIUS-1, RADIUS-4 and RADIUS-7: a session limit whose rejection has no known text interrupts no service.

FreeRADIUS counts sessions in SQL, both accounts have Simultaneous-Use := 1, and msg_denied is translated. The rates
change while the sites are connected, and then one account is closed. With --control there is no limit.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius, restart_server
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, run_command, wait_until

NAMES = ["farm", "mill"]


def check_service() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES, has_session_check=True)
    run_command(["sed", "-i", '/^log {/a msg_denied = "Zugang verweigert"', server.directory / "radiusd.conf"])
    run_command(["sed", "-i", "/already logged in/d", server.directory / "radiusd.conf"])
    restart_server(server)
    for name in NAMES:
        if not IS_CONTROL:
            server.limit_sessions(name)
        server.add_rate_limit(name, "1M/5M")
        group.add_subscriber(name)
    group.start_connector(settings="authorization_interval_s = 2")
    for name in NAMES:
        group.wait_for_answer(name)
        group.start_site(name)
    wait_until("both sessions are in radacct", lambda: len(server.run_query("SELECT 1 FROM radacct")) >= 2, 15)
    epoch = group.run_ctl("show bundle farm")["epoch"]
    server.run_query("UPDATE radreply SET value = '20M/100M'")
    run_command("ping -q -w 15 -i 0.01 -s 1400 -I stackbond0 198.18.0.1", "farm")
    server.run_query("DELETE FROM radcheck WHERE username = 'mill'")
    results = {
        "the closed account is suspended": poll_until(lambda: group.get_subscriber("mill")["suspended"], 40, 0.5),
        "the other site is not interrupted": group.run_ctl("show bundle farm")["epoch"] == epoch,
        "it has the new rate": group.get_subscriber("farm")["down_mbps"] == 100,
    }
    group.run_ctl("subscriber suspend farm")

    def is_usage_billed() -> bool:
        (usage,) = (row for row in group.run_ctl("subscriber usage")["usage"] if row["name"] == "farm")
        query = "SELECT sum(acctinputoctets), sum(acctoutputoctets) FROM radacct WHERE username = 'farm'"
        return bool(server.run_query(query) == [(usage["up_bytes"], usage["down_bytes"])])

    results["its sessions add up to its usage"] = poll_until(is_usage_billed, 15, 0.5)
    return compare_values(dict.fromkeys(results, True), results)


run_test(check_service)
