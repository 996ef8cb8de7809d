#!/usr/bin/python3 -B
"""A group of release 0.4.0 upgrades one host at a time, and loses no packet.

core-1 restarts its gateway into this build and back, so that shards move between the builds in both directions. Then
each host restarts its gateway, its server and its ledger member into this build. The sites keep the release's agent.
With --control, every restart starts the release.
"""

from pathlib import Path

from fixture.routed_group import PLAN, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, get_release_program, run_test
from fixture.system import log_message, poll_until, wait_until
from fixture.upgraded_group import UpgradedDeployment

TWO_GATEWAY_PLAN = PLAN.replace('"threads = 2"', '"threads = 1"').replace(
    '"10.0.0.3", roles = ["ledger", "server", "gateway"]', '"10.0.0.3", roles = ["ledger", "server"]'
)
# Their addresses are in different shards.
SITE_ADDRESSES = {"farm": "100.64.0.2", "mill": "100.64.128.2"}
# The release lists an outage of about 1 s when a shard moves twice within that time. A misread handover lists one since
# the host's boot.
MAX_OUTAGE_MS = 5000


def list_problems(group: UpgradedDeployment) -> list[str]:
    return [row["message"] for row in group.query_ctl("status")["problems"]]


def restart_service(group: UpgradedDeployment, host: str, service: str, program_directory: Path) -> list[str]:
    """Returns the problems of `status` that do not end."""
    log_message(f"restarting the {service} of {host} from {program_directory}")
    group.stop_service(host, service)
    group.install_programs(program_directory)
    group.start_service(host, service)
    if service == "gateway":
        wait_until(f"{host} has a shard again", lambda: group.read_placement()[host][0], interval_s=0.5)
    elif service == "ledger":
        group.wait_for_voters()
    return [] if poll_until(lambda: not list_problems(group), 15, 0.3) else list_problems(group)


def check_promise() -> tuple[bool, str]:
    release_directory = get_release_program("stackbondctl", "82f11e3b").parent
    new_directory = release_directory if IS_CONTROL else PROGRAM_DIRECTORY
    group = UpgradedDeployment(release_directory, plan=TWO_GATEWAY_PLAN)
    group.start_group("100.64.0.0/16 --ipv6 2001:db8:100::/48 --shards 2")
    group.wait_for_placement(gateway_count=2, stable_s=2)
    streams = []
    for name, address in SITE_ADDRESSES.items():
        group.add_site(name, f"--address {address}")
        streams += open_stream_pair(name, address, packet_rate=500)
    wait_until("status has no problem", lambda: not list_problems(group))

    traffic = Traffic(streams)
    restarts = [("core-1", "gateway", new_directory), ("core-1", "gateway", release_directory)]
    for host in group.core_names:
        restarts += [(host, name, new_directory) for name in ("gateway", "server", "ledger")
                     if group.has_service(host, name)]
    problems = next(filter(None, (restart_service(group, *restart) for restart in restarts)), [])
    traffic.stop_traffic(1)
    for stream in streams:
        log_message(stream.format_summary())
    outages = [row for name in SITE_ADDRESSES for row in group.query_ctl(f"show bundle {name}")["gateway_outages"]]
    return compare_values(
        {"missing packets": 0, "order errors": 0, "problems": [], "long outages": []},
        {
            "missing packets": sum(len(stream.list_missing_numbers()) for stream in streams),
            "order errors": sum(stream.count_order_errors() for stream in streams),
            "problems": problems,
            "long outages": [row for row in outages if row["duration_ms"] > MAX_OUTAGE_MS],
        },
    )


run_test(check_promise)
