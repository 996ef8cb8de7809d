#!/usr/bin/python3 -B
"""AGENT-10, AGENT-1: a site whose uplink is IPv6 keeps its service when it follows the LAN recipe.

The modem runs radvd with its default intervals. The trigger is `sysctl -p` with the lines of docs/site-router.md in
their order, and then the recipe's restart of the agent. --control sets accept_ra before it enables forwarding.
"""

import time
from pathlib import Path

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture, get_lan_path
from fixture.system import log_message, measure_time_until, run_command


def read_recipe_lines():
    text = Path("docs/site-router.md").read_text()
    lines = text.split("/etc/sysctl.d/60-stackbond.conf <<'END'\n")[1].split("\nEND\n")[0].splitlines()
    return [line for line in lines if "wan1" not in line]


def check_service():
    fixture = Fixture()
    fixture.create_site(uplink_count=1, has_static_addresses=False)
    run_command("sysctl -qw net.ipv6.conf.all.forwarding=0 net.ipv6.conf.wan0.accept_ra=1", "site")
    (fixture.directory / "radvd.conf").write_text(
        "interface modem0 { AdvSendAdvert on; prefix 2001:db8:a0::/64 {}; };\n"
    )
    fixture.start_process(
        "radvd",
        "isp",
        ["radvd", "-n", "-m", "stderr", "-C", fixture.directory / "radvd.conf", "-p", fixture.directory / "radvd.pid"],
    )
    fixture.start_group(published_address="[2001:db8:f::1]:4700")
    fixture.add_subscriber(uplink_count=1)
    fixture.start_agent()
    fixture.wait_for_service()
    # radvd sends its first three advertisements 16 s apart, and later ones every 198 to 600 s.
    time.sleep(55)
    lines = read_recipe_lines()
    if IS_CONTROL:
        lines.sort(key=lambda line: "forwarding =" in line)
    (fixture.directory / "60-stackbond.conf").write_text("\n".join(lines) + "\n")
    run_command(f"sysctl -p {fixture.directory}/60-stackbond.conf", "site")
    fixture.stop_process("agent")
    fixture.start_agent()
    return_time_s = measure_time_until(lambda: get_lan_path() == "bundle", 60, interval_s=0.5)
    log_message(fixture.summarize_status())
    default_routes = run_command("ip -6 route show default dev wan0", "site").splitlines()
    return (
        return_time_s is not None and return_time_s < 5,
        format_result(
            "service within 5 s of the recipe",
            (f"service after {return_time_s:.1f} s" if return_time_s is not None else "no service for 60 s")
            + f", with {len(default_routes)} IPv6 default routes on wan0",
        ),
    )


run_test(check_service)
