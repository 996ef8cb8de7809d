#!/usr/bin/python3 -B
"""Every site has service again 30 s after a redial storm, on servers that carried the whole load before it.

The three workers share 25% of one CPU, and carry all traffic before the storm. Three quarters of the sites lose
power, and redial within 1 s. It needs five CPUs.
"""

import os
from pathlib import Path

from fixture.lab_run import LabRun, compute_series_mean, format_scenario, remove_zeros, start_cpu_limiter
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

SERVER_NAMES = [f"server-{index}" for index in range(3)]
CHANNELS = ("dsl", "dsl", "dsl", "cellular", "cellular", "satellite")
SITE_COUNT, FREE_PERCENT = 1500, 25
LIMIT_START_S, POWER_LOSS_S, CHECK_START_S, CHECK_END_S, DURATION_S = 6, 12, 44, 50, 54
MIN_DELIVERY_PERCENT = 95


def read_server_memory_mib(lab):
    daemons = lab.list_daemons()
    return max(int(Path(f"/proc/{daemons[name]}/statm").read_text().split()[1]) // 256 for name in SERVER_NAMES)


def check_promise():
    cpus = sorted(os.sched_getaffinity(0))
    storm = dict(kind="site_power_loss", at_s=POWER_LOSS_S, duration_s=1, sites_percent=75, redial_window_s=1)
    traffic = dict(down_mbps=80, up_mbps=8, interactive_sites_percent=3)
    scenario = format_scenario(DURATION_S, dict(count=len(SERVER_NAMES), gateways=2, shards=8), SITE_COUNT, traffic,
                               [] if IS_CONTROL else [storm], channels=CHANNELS)
    with LabRun(scenario, ["--threads", 2], cpus[:-1]) as lab:
        lab.sleep_until(LIMIT_START_S)
        lab.confine_packet_threads({name: {cpus[-1]} for name in SERVER_NAMES})
        # The queued replies must leave while the generator still reads, or the run would be invalid.
        start_cpu_limiter(cpus[-1], FREE_PERCENT, CHECK_END_S - LIMIT_START_S)
        memory_sizes_mib = []
        for time_s in POWER_LOSS_S, CHECK_END_S:
            lab.sleep_until(time_s)
            memory_sizes_mib.append(read_server_memory_mib(lab))
        report = lab.wait_for_report()
    before_percent, after_percent = (
        round(100 * compute_series_mean(report, "delivered_down_mbps", *interval) /
              compute_series_mean(report, "offered_down_mbps", *interval))
        for interval in ((LIMIT_START_S + 1, POWER_LOSS_S), (CHECK_START_S, CHECK_END_S - 1)))
    if before_percent < MIN_DELIVERY_PERCENT:
        raise SetupError(f"only {before_percent}% arrived before the storm")
    print(f"a server's memory before the storm and at the end: {memory_sizes_mib} MiB; longest stall: "
          f"{report['longest_stall_ms']:.0f} ms; violations: {remove_zeros(report['violations'])}")
    connected_count = round(compute_series_mean(report, "connected_sites", CHECK_START_S, CHECK_END_S - 1))
    sessionless_count = SITE_COUNT - connected_count
    return after_percent >= MIN_DELIVERY_PERCENT and sessionless_count == 0, (
        f"expected at least {MIN_DELIVERY_PERCENT}% delivered downstream and 0 sites without a session 30 s after the "
        f"last redial; got {after_percent}% and {sessionless_count}")


run_test(check_promise)
