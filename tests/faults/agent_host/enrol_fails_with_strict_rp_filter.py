#!/usr/bin/python3 -B
"""ENROL-2: `enrol` tries each uplink, also on a router with rp_filter = 1, which the agent itself supports.

The ISP of wan0, which has the lowest metric, drops all packets. wan1 works. With --control rp_filter is 2.
"""

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, compare_values, run_test
from fixture.site_router import Fixture, set_isp_filter
from fixture.system import run_command, try_command, wait_until


def check_enrolment():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    run_command(f"sysctl -qw net.ipv4.conf.all.rp_filter={2 if IS_CONTROL else 1}", "site")
    set_isp_filter('iifname "modem0" drop')
    fixture.add_subscriber()
    fixture.start_agent()
    wait_until("the agent joins through wan1", lambda: fixture.get_status().get("state") == "degraded")
    fixture.stop_process("agent")
    token = fixture.run_ctl("subscriber token --add dairy").splitlines()[-1].split(",")[1]
    options = f"--interface wan0,wan1 --directory {WORK_DIRECTORY}/dairy --timeout 20"
    result = try_command(f"{PROGRAM_DIRECTORY}/stackbond-agent enrol {token} {options}", "site")
    print(result.stdout, result.stderr)
    return compare_values({"exit status": 0}, {"exit status": result.returncode})


run_test(check_enrolment)
