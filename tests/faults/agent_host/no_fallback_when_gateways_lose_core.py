#!/usr/bin/python3 -B
"""AGENT-5, AGENT-13: with an outage policy of 5 s, a site without service falls back, and its status says so.

The gateway has a plain IP core port on a link of its own. The trigger takes that link down at the router, while the
servers stay reachable. With --control the same outage comes from a crash of the gateway.
"""

import signal

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, format_result, run_test
from fixture.site_router import POOLS, Fixture, get_lan_path
from fixture.system import log_message, measure_time_until, run_command, wait_until


def use_plain_ip_port(fixture):
    fixture.stop_process("gateway")
    run_command(
        f"""ip link add corelink type veth peer name core0 netns core
        ip address add 10.9.0.254/24 dev corelink; ip link set corelink up
        ip route replace {POOLS[0]} via 10.9.0.1""",
        "isp",
    )
    run_command("ip address add 10.9.0.1/24 dev core0; ip link set core0 up", "core")
    config_path = fixture.host_directory / "gateway.toml"
    fixture.replace_text(config_path, 'kind = "tun"\ndevice = "sbcore0"', 'kind = "ip"\nrouters = ["10.9.0.254"]')
    fixture.start_process("gateway", "core", [PROGRAM_DIRECTORY / "stackbond-gateway", "--config", config_path])


def check_fallback():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group(server_count=2)
    use_plain_ip_port(fixture)
    fixture.add_subscriber()
    fixture.run_ctl("outage-policy set --fallback-after 5")
    fixture.start_agent()
    fixture.wait_for_service()
    wait_until("the site has the outage policy", lambda: fixture.get_status()["fallback_after_s"] == 5, 10)
    fixture.start_process("ping", "lan", ["ping", "-q", "-i", "0.01", "-s", "1200", "198.51.100.1"])
    if IS_CONTROL:
        fixture.stop_process("gateway", signal.SIGKILL)
    else:
        run_command("ip link set corelink down", "isp")
    wait_until("the site has no service", lambda: get_lan_path() == "none", 3)
    return_time_s = measure_time_until(lambda: get_lan_path() != "none", 90, interval_s=0.1)
    status = fixture.get_status()
    log_message(fixture.summarize_status())
    log_message(fixture.run_ctl("status", check=False) + "\n" + fixture.run_ctl("show bundle farm", check=False))
    return (
        return_time_s is not None and return_time_s < 10,
        format_result(
            "a fallback after 5 s without service",
            (f"one after {return_time_s:.1f} s" if return_time_s is not None else "no Internet access for 90 s")
            + f", with state={status['state']} lan_route={status['lan_route']} refusal={status['refusal']}",
        ),
    )


run_test(check_fallback)
