#!/usr/bin/python3 -B
"""GATEWAY-2, LEDGER-5: if a gateway fails at the end of a restore, another one must serve its shards within 3 s.

The gateway is killed when `ledger restore` returns, before it has restarted. With --control, it is killed 10 s later.
"""

import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import poll_until, run_command, wait_until

SHARD_COUNT = 32
OBSERVATION_TIME_S = 30


def write_gateway_files(group: Group, host_id: int) -> None:
    """Derives a gateway with its own TUN device from host 1's. A rule returns its probes to that device."""
    config = (group.directory / "group/hosts/core-1/gateway.toml").read_text()
    for old, new in (
        ("id = 1", "id = {}"),
        ('"core-1', '"core-{}'),
        ("10.0.0.1:47", "10.0.0.{}:47"),
        ("sbcore0", "sbcore{}"),
    ):
        config = config.replace(old, new.format(host_id))
    (group.directory / f"etc-{host_id}/gateway.toml").write_text(config)
    table = 100 + host_id
    (group.directory / f"etc-{host_id}/gateway.ip").write_text(
        f"route replace 100.64.0.0/14 dev sbcore{host_id} table {table}\n"
    )
    run_command(f"ip rule add iif sbcore{host_id} to 100.64.0.0/14 lookup {table} pref {table}")


def count_shards(group: Group, key: str) -> int:
    return len({shard for row in group.run_ctl("show gateways")["gateways"] for shard in row[key] or []})


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 3: ["ledger", "server"]})
    group.run_ctl("pool add 100.64.0.0/16")
    for host_id in group.roles:
        write_gateway_files(group, host_id)
    group.start_services("gateway", *group.roles)
    group.start_services("server")
    group.wait_for_data_plane()
    time.sleep(5)
    wait_until("every shard has a standby", lambda: count_shards(group, "standby_for") == SHARD_COUNT)
    group.run_ctl("ledger backup backup")
    group.erase_ledger()
    group.run_ctl("ledger restore backup")
    if IS_CONTROL:
        time.sleep(10)
    group.stop_services("gateway-1")
    start_time = time.monotonic()
    time.sleep(3)
    is_served = poll_until(lambda: count_shards(group, "shards") == SHARD_COUNT, OBSERVATION_TIME_S - 3)
    return is_served, (
        f"expected {SHARD_COUNT} served shards, got {count_shards(group, 'shards')} "
        f"{time.monotonic() - start_time:.0f} s after the gateway's failure"
    )


run_test(check_promise)
