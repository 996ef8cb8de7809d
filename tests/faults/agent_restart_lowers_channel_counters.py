#!/usr/bin/python3 -B
"""MON-9: a channel's Prometheus counters fall only with a new owner or gateway.

The agent restarts, while the only server and the gateway keep running. --control does not restart it.
"""

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture, count_lan_paths
from fixture.system import run_command


def read_channel_counters(fixture):
    token = (fixture.host_directory / "monitoring.token").read_text().strip()
    text = run_command(["curl", "--fail", "--user", f"test:{token}", "http://127.0.0.1:4704/metrics/channels"], "core")
    samples = [line.split() for line in text.splitlines() if "_total{" in line]
    return {series: float(value) for series, value in samples}


def check_channel_counters():
    fixture = Fixture()
    fixture.start_group()
    fixture.create_site(uplink_count=1)
    fixture.add_subscriber(uplink_count=1)
    fixture.start_agent()
    fixture.wait_for_service()
    count_lan_paths(200, interval_s=0.01)
    before = read_channel_counters(fixture)
    if not IS_CONTROL:
        fixture.stop_process("agent")
        fixture.start_agent()
        fixture.wait_for_service()
    after = read_channel_counters(fixture)
    decreases = {series: (value, after[series]) for series, value in before.items() if after[series] < value}
    return compare_values({}, decreases)


run_test(check_channel_counters)
