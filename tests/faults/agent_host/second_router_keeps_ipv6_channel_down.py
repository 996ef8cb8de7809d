#!/usr/bin/python3 -B
"""AGENT-1, AGENT-8: an IPv6 channel returns when its modem is reachable again.

wan1 is on a switch with its modem, which advertises the preference high, and a standby router without a line, which
advertises the preference low. Both have radvd's default intervals. The modem is unreachable for 90 s, and wan1 keeps
its carrier. With --control the standby router sends no advertisements.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture
from fixture.system import log_message, measure_time_until, run_command, try_command, wait_until

OUTAGE_S = 90
RETURN_TIMEOUT_S = 60


def can_ping():
    return try_command(f"ping -c 1 -W 2 -I wan1 {INTERNET_ADDRESSES[6]}", "site").returncode == 0


def start_radvd(fixture, namespace, interface, settings):
    config_path = fixture.directory / f"{namespace}.conf"
    config_path.write_text(f"interface {interface} {{ AdvSendAdvert on; {settings} }};\n")
    arguments = ["radvd", "-n", "-m", "stderr", "-C", config_path, "-p", f"/run/{namespace}.pid"]
    fixture.start_process(f"radvd_{namespace}", namespace, arguments)


def log_routes():
    log_message(run_command("ip -6 route show table all default dev wan1; ip -6 neighbour show dev wan1", "site"))


def create_switched_uplink(fixture):
    for namespace in ("switch", "standby"):
        fixture.create_namespace(namespace)
    run_command("ip link add bridge0 up type bridge mcast_snooping 0", "switch")
    for index, (interface, namespace) in enumerate((("wan1", "site"), ("modem1", "isp"), ("eth0", "standby"))):
        run_command(f"ip link add port{index} type veth peer name {interface} netns {namespace}; "
                    f"ip link set port{index} master bridge0 up", "switch")
    run_command("ip address add 2001:db8:a1::1/64 dev modem1; ip link set modem1 up", "isp")
    run_command("sysctl -qw net.ipv6.conf.all.forwarding=1; ip link set eth0 up", "standby")
    run_command("sysctl -qw net.ipv6.conf.wan1.accept_ra=2; ip link set wan1 up", "site")


def check_return():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    create_switched_uplink(fixture)
    start_radvd(fixture, "isp", "modem1", "AdvDefaultPreference high; prefix 2001:db8:a1::/64 {};")
    fixture.start_group(published_address="[2001:db8:f::1]:4700")
    fixture.add_subscriber()
    fixture.start_agent()
    fixture.wait_for_service()
    if not IS_CONTROL:
        start_radvd(fixture, "standby", "eth0", "AdvDefaultPreference low;")
    time.sleep(3)
    log_routes()
    run_command("ip link set port1 nomaster", "switch")
    time.sleep(OUTAGE_S)
    run_command("ip link set port1 master bridge0", "switch")
    delay_s = measure_time_until(lambda: fixture.get_status()["state"] == "connected", RETURN_TIMEOUT_S, 0.5)
    log_routes()
    log_message(f"can_ping={can_ping()} {fixture.summarize_status()}")
    fixture.stop_process("agent")
    wait_until("wan1 works without the agent", can_ping, 5)
    return delay_s is not None, format_result(f"a return within {RETURN_TIMEOUT_S} s", delay_s)


run_test(check_return)
