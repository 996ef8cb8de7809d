#!/usr/bin/python3 -B
"""SIGTERM of a gateway hands every shard over, in three zones that are 30 ms apart.

Nothing fails, and no link or channel loses a packet. The gateways are restarted one at a time, in two rounds. A process
selects its ledger member at random. From the first round on, each gateway's `endpoints` has only a follower in another
zone, which makes that selection repeatable. `--random-members` leaves `endpoints` unchanged, and `--control` removes
the delay between the zones. It needs three CPUs.
"""

import re
import sys
import tomllib

from fixture.runner import IS_CONTROL, run_test
from fixture.lab_run import LabRun, format_scenario, remove_zeros

ZONE_COUNT, SERVER_COUNT = 3, 6
RESTART_START_S, ROUND_COUNT, DURATION_S = 7, 2, 100


def get_member_zone(endpoint):
    server_index = int(endpoint.split(":")[0].split(".")[3]) - 1
    return server_index * ZONE_COUNT // SERVER_COUNT


def select_distant_members(lab):
    """Gateway N is in zone N."""
    terms = {int(path.stem.split("-")[1]): re.findall(r"became leader at term (\d+)", path.read_text())
             for path in lab.state_directory.glob("etcd-*.log")}
    leader_index = max(terms, key=lambda index: max(map(int, terms[index]), default=0))
    for zone in range(ZONE_COUNT):
        path = lab.state_directory / f"gateway-{zone}.toml"
        endpoints = tomllib.loads(path.read_text())["ledger"]["endpoints"]
        near_zones = (zone, get_member_zone(endpoints[leader_index]))
        endpoint = next(endpoint for endpoint in endpoints if get_member_zone(endpoint) not in near_zones)
        path.write_text(re.sub(r"endpoints = .*", f'endpoints = ["{endpoint}"]', path.read_text()))


def check_promise():
    restarts = [dict(kind="rolling_restart", at_s=RESTART_START_S + index, servers=[SERVER_COUNT - 1], gateways=True)
                for index in range(ROUND_COUNT)]
    scenario = format_scenario(DURATION_S, dict(count=SERVER_COUNT, gateways=ZONE_COUNT, shards=32), 300,
                               dict(down_mbps=100, up_mbps=10), restarts,
                               dict(count=ZONE_COUNT, round_trip_ms=0 if IS_CONTROL else 30))
    with LabRun(scenario) as lab:
        if "--random-members" not in sys.argv:
            select_distant_members(lab)
        report = lab.wait_for_report()
    print("restarts:", ", ".join(re.findall(r"restarted (gateway-\d+ in \S+ s)", lab.log_path.read_text())))
    takeover_count = sum(path.read_text().count("source=REPLICA") for path in lab.state_directory.glob("gateway-*.log"))
    violations = remove_zeros(report["violations"])
    return takeover_count == 0 and not violations, (
        f"expected 0 takeovers and no violation; got {takeover_count} and {violations}")


run_test(check_promise)
