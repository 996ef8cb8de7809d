#!/usr/bin/python3 -B
"""AGENT-5 and AGENT-13: a site falls back if its uplinks have the key `gateway` in place of a default route.

The only server crashes under an outage policy of 5 s. With --control the uplinks also keep their default routes.
"""

import signal

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import poll_until, run_command, wait_until


def check_fallback():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    fixture.add_subscriber()
    for index in range(2):
        line = f'interface = "wan{index}"'
        fixture.replace_text(fixture.site_directory / "agent.toml", line, f'{line}\ngateway = "10.1.{index}.1"')
        if not IS_CONTROL:
            run_command(f"ip route del default dev wan{index}", "site")
    fixture.run_ctl("outage-policy set --fallback-after 5")
    fixture.start_agent()
    fixture.wait_for_service()
    wait_until("the site has the outage policy", lambda: fixture.get_status().get("fallback_after_s") == 5)
    fixture.stop_process("server1", signal.SIGKILL)
    poll_until(lambda: get_lan_path() == "uplink", 12)
    return compare_values(
        {"lan_route": "uplink", "actual path": "uplink"},
        {"lan_route": fixture.get_status()["lan_route"], "actual path": get_lan_path()},
    )


run_test(check_fallback)
