#!/usr/bin/python3 -B
"""AGENT-1, AGENT-8: an uplink stays usable after its IPv6 configuration has been applied again.

wan1 has two global addresses. The ISP routes only the one that its default route names with `src`. One `ip -batch`
deletes and adds that address, and replaces the route. The agent is paused for those milliseconds, as on a router with
one CPU. Later the ISP drops all packets for 5 s. With --control the agent runs after each command.
"""

import signal
import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture, set_isp_filter
from fixture.system import log_message, poll_until, run_command, try_command, wait_until

COMMANDS = [
    "address del 2001:db8:a1::2/64 dev wan1",
    "address add 2001:db8:a1::2/64 dev wan1 nodad",
    "route replace default via 2001:db8:a1::1 src 2001:db8:a1::2 metric 101",
]


def can_ping():
    return try_command(f"ping -c 1 -W 2 -I wan1 {INTERNET_ADDRESSES[6]}", "site").returncode == 0


def check_second_channel():
    fixture = Fixture()
    fixture.start_group(published_address="[2001:db8:f::1]:4700")
    fixture.create_site()
    fixture.add_subscriber()
    run_command(f"ip address add 2001:db8:8::2/64 dev wan1; ip {COMMANDS[-1]}", "site")
    agent = fixture.start_agent()
    fixture.wait_for_service()
    for batch in COMMANDS if IS_CONTROL else ["\n".join(COMMANDS)]:
        agent.send_signal(signal.SIGSTOP)
        run_command("ip -batch -", "site", input=batch + "\n")
        agent.send_signal(signal.SIGCONT)
        time.sleep(0.5)
    set_isp_filter('iifname "modem*" drop')
    time.sleep(5)
    set_isp_filter("")
    time.sleep(3)
    poll_until(lambda: fixture.get_status()["state"] == "connected", 20)
    log_message(run_command("ip -6 route show table all default dev wan1", "site"))
    result = {"state": fixture.get_status()["state"], "can_ping": can_ping()}
    fixture.stop_process("agent")
    wait_until("wan1 works without the agent", can_ping, 5)
    return compare_values({"state": "connected", "can_ping": True}, result)


run_test(check_second_channel)
