#!/usr/bin/python3 -B
"""ORDER-6: one host's power loss must lose no upstream packet of the bundles that it owns.

A drain of one gateway first brings its shards to the other hosts, whose bundles must then leave their new holders'
hosts. The host that would otherwise have had the most of both roles loses power. --control leaves it running.
"""

import json
import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import SetupError

SITE_COUNT = 12
PACKET_RATE = 100


def list_placements(group: Deployment) -> list[tuple[str, str]]:
    return [(group.get_owner_host(index), group.get_holder_host(index)) for index in range(SITE_COUNT)]


def count_colocated(placements: list[tuple[str, str]]) -> int:
    return sum(owner == holder for owner, holder in placements)


def check_promise() -> tuple[bool, str]:
    group = Deployment(SITE_COUNT, router_count=1)
    colocated_counts = [count_colocated(list_placements(group))]
    # With one server drained, some bundles have only the host of their standby left.
    group.run_ctl("drain", "core-3")
    group.run_ctl("undrain", "core-3")
    group.run_ctl("drain", "core-1-gateway")
    time.sleep(4)
    placements = list_placements(group)
    status = json.loads(group.try_ctl("status").stdout)
    colocated_counts += [count_colocated(placements), status.get("colocated_bundles")]
    owners = [owner for owner, _ in placements]
    host = max(group.hosts[1:], key=lambda name: (placements.count((name, name)), owners.count(name)))
    site_indexes = [index for index, (owner, _) in enumerate(placements) if owner == host]
    if not site_indexes:
        raise SetupError(f"{host} owns no bundle: {placements}")
    flows = [group.create_flow(index, "up", PACKET_RATE, (200,)) for index in site_indexes]
    streams, _, _ = record_trigger(group, flows, lambda: IS_CONTROL or group.power_off_hosts(host))
    lost_count = sum(len(stream.list_missing_numbers()) for stream in streams)
    return colocated_counts == [0, 0, 0] and lost_count == 0, format_result(
        "[0, 0, 0] bundles on their holder's host (at first, after the drain, in `status`), and 0 lost packets",
        f"{colocated_counts} and {lost_count}",
    )


run_test(check_promise)
