#!/usr/bin/python3 -B
"""SUB-6: a new routed prefix interrupts nothing.

The subscriber farm gets the routed prefix 10.0.0.0/8, which covers the group's private network 10.0.0.0/24. The promise
holds if stackbondctl refuses it, or if the other subscriber and the ledger keep working. --control uses 10.128.0.0/9.
"""

import time

from fixture.routed_group import CORE_NAMES, Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message

OBSERVATION_S = 20


def test_routed_prefix():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    deployment.add_site("farm")
    # This address is in another shard.
    streams = open_stream_pair("mill", deployment.add_site("mill", "--address 100.64.8.9")[0])
    prefix = "10.128.0.0/9" if IS_CONTROL else "10.0.0.0/8"
    command = f"subscriber set farm --routed-prefixes {prefix}"
    traffic = Traffic(streams)
    time.sleep(2)
    log_message(f"stackbondctl {command}: exit status {deployment.try_ctl(command).returncode}")
    time.sleep(OBSERVATION_S)
    traffic.stop_traffic(2)
    for stream in streams:
        log_message(stream.format_summary())
    failed_hosts = []
    for host in CORE_NAMES:
        result = deployment.try_ctl("--timeout 4 subscriber set farm --routed-prefixes none", host)
        log_message(f"removing the prefix on {host}: exit status {result.returncode} {result.stderr.strip()}")
        if result.returncode != 0:
            failed_hosts.append(host)
    stall_s = max(stream.get_longest_stall() for stream in streams)
    missing_count = sum(len(stream.list_missing_numbers()) for stream in streams)
    return stall_s < 1 and missing_count == 0 and not failed_hosts, (
        f"expected: after `{command}` another subscriber loses no packet and the ledger answers; got: {missing_count} "
        f"packets missing, a stall of {stall_s:.1f} s in {OBSERVATION_S} s, no ledger on {len(failed_hosts)} of 3 hosts"
    )


run_test(test_routed_prefix)
