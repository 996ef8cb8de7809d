#!/usr/bin/python3 -B
"""GATEWAY-2, BRIEF-9: the bundles of a cut-off holder resume within 3 s, also if its standby is cut off with it.

The switch splits four hosts into two pairs, and all still reach both routers. The holder and the standby of a site's
shard are the pair without the ledger's quorum. With --control they are in different pairs.
"""

import time

from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command

SITE_COUNT = 3
MAX_STALL_S = 3
OBSERVATION_S = 15


def drop_frames(first_hosts, second_hosts):
    first, second = (", ".join(f'"{host}"' for host in hosts) for hosts in (first_hosts, second_hosts))
    rules = f"""table bridge test {{
        chain forward {{
            type filter hook forward priority 0
            iifname {{ {first} }} oifname {{ {second} }} drop
            iifname {{ {second} }} oifname {{ {first} }} drop
        }}
    }}
    """
    run_command("nft -f -", "switch", input=rules)


def list_shard_hosts(group, shard_id):
    return {
        row["name"].removesuffix("-gateway")
        for row in group.run_ctl("show", "gateways")["gateways"]
        if shard_id in (row["shards"] or []) + (row["standby_for"] or [])
    }


def check_promise():
    group = Deployment(SITE_COUNT, host_count=4)
    # site-N has an address of shard N + 1. Only core-4 is no ledger member.
    site_index = next(index for index in range(SITE_COUNT) if "core-4" in list_shard_hosts(group, index + 1))
    minority = list_shard_hosts(group, site_index + 1)
    if IS_CONTROL:
        minority = {"core-4", min(set(group.hosts) - minority)}
    recorder = Recorder([group.create_flow(site_index, "up", 50, (200,))])
    time.sleep(1)
    print(f"holder: {group.get_holder_host(site_index)}; hosts without a quorum: {sorted(minority)}")
    drop_frames(minority, set(group.hosts) - minority)
    time.sleep(OBSERVATION_S)
    stall_s = recorder.finish_recording(1)[0].find_longest_gap()[0]
    return stall_s <= MAX_STALL_S, format_result(f"a stall of at most {MAX_STALL_S} s", f"{stall_s:.1f} s")


run_test(check_promise)
