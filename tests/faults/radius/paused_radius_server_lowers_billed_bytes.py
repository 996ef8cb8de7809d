#!/usr/bin/python3 -B
"""RADIUS-7: a session's figures in FreeRADIUS's radacct never fall, and the sessions add up to the usage.

Two FreeRADIUS servers share one SQL database. The first is frozen while the site sends and its session ends, and then
continues. With --control it is killed and started again instead.
"""

import shutil
import signal
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, run_command, wait_until


def start_second_server(group, server):
    directory = WORK_DIRECTORY / "freeradius-2"
    shutil.copytree(server.directory, directory, symlinks=True)
    run_command(
        f"""sed -i 's|{server.directory}|{directory}|' {directory}/radiusd.conf
        sed -i 's/10.0.0.10/10.0.0.11/; s/^\\s*ipv6addr = ::.*/ipaddr = 10.0.0.12/' {directory}/sites-available/default
        sed -i 's/port = 18120/port = 18121/' {directory}/sites-available/inner-tunnel"""
    )
    group.start_process("second", ["freeradius", "-f", "-l", "stdout", "-d", directory])
    wait_until("the second server is ready", lambda: "Ready to process" in (WORK_DIRECTORY / "second.log").read_text())


def check_figures():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"])
    start_second_server(group, server)
    group.connect_first_site("farm", server_addresses=("10.0.0.10", "10.0.0.11"), settings="interim_interval_s = 5")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    if IS_CONTROL:
        group.stop_process("freeradius")
    else:
        group.signal_process("freeradius", signal.SIGSTOP)
    run_command("ping -q -w 12 -i 0.01 -s 1400 -I stackbond0 198.18.0.1", "farm")
    group.run_ctl("subscriber suspend farm")
    query = "SELECT sum(acctinputoctets) FROM radacct WHERE acctstoptime IS NOT NULL"
    wait_until("the second server has stored the Stop", lambda: server.run_query(query)[0][0], 30)
    log_message(f"input octets after the Stop: {server.run_query(query)[0][0]}")
    if IS_CONTROL:
        group.start_again("freeradius")
    else:
        group.signal_process("freeradius", signal.SIGCONT)
    time.sleep(10)
    (usage,) = group.run_ctl("subscriber usage")["usage"]
    return compare_values({"input octets": usage["up_bytes"]}, {"input octets": server.run_query(query)[0][0]})


run_test(check_figures)
