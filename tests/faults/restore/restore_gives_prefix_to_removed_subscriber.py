#!/usr/bin/python3 -B
"""BRIEF-4, LEDGER-4: a connected site keeps the routed prefix that its running gateway knows.

Server 2 loses its access to the ledger. The subscriber mill is then removed, and farm, which is in another shard, gets
its prefix after the quarantine. The ledger, server 1, and the holder and standby of mill's shard crash. With --control,
the standby keeps running.
"""

import signal
import time

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, block_ledger_access, connect_site, create_group, start_filterable_services
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import run_command, wait_until

PREFIX = "203.0.113.0/28"
SHARD_COUNT = 8
GATEWAY_IDS = (1, 3, 4)
PLACEMENT_TIME_S = 10
QUARANTINE_TIME_S = 150


def write_gateway_files(group: Group, host_id: int) -> None:
    """Derives a gateway with its own TUN device from host 1's. A rule returns its probes to that device."""
    config = (group.directory / "group/hosts/core-1/gateway.toml").read_text()
    for template in ("id = {}", '"core-{}', "10.0.0.{}:47"):
        config = config.replace(template.format(1), template.format(host_id))
    device, table, directory = f"sbcore{host_id}", 100 + host_id, group.directory / f"etc-{host_id}"
    (directory / "gateway.toml").write_text(config.replace("sbcore0", device))
    (directory / "gateway.ip").write_text(f"route replace 100.64.0.0/14 dev {device} table {table}\n")
    run_command(f"ip rule add iif {device} to 100.64.0.0/14 lookup {table} pref {table}")


def read_gateway_ids(group: Group, key: str) -> dict[int, int]:
    return {shard: row["id"] for row in group.run_ctl("show gateways")["gateways"] for shard in row[key] or []}


def make_address(shard: int) -> str:
    return f"100.64.{(shard - 1) * 256 // SHARD_COUNT}.10"


def check_promise() -> tuple[bool, str]:
    group = create_group(
        {1: ALL_ROLES, 2: ["server"], 3: ["server"], 4: ["server"]}, f"100.64.0.0/16 --shards {SHARD_COUNT}"
    )
    for host_id in GATEWAY_IDS:
        write_gateway_files(group, host_id)
    group.start_services("gateway", *GATEWAY_IDS)
    group.start_services("server", 1)
    start_filterable_services(group, "server", 2)
    group.wait_for_data_plane()
    # The gateways move shards for some seconds after their start.
    time.sleep(PLACEMENT_TIME_S)
    wait_until("every shard has a standby", lambda: len(read_gateway_ids(group, "standby_for")) == SHARD_COUNT)
    holder_ids = read_gateway_ids(group, "shards")
    crashed_ids = [holder_ids[1], read_gateway_ids(group, "standby_for")[1]]
    farm_shard = next(shard for shard, holder_id in holder_ids.items() if holder_id not in crashed_ids)
    group.add_subscriber("farm", f"--address {make_address(farm_shard)}")
    group.run_ctl("ledger backup backup")
    group.add_subscriber("mill", f"--address {make_address(1)} --routed-prefixes {PREFIX}")
    block_ledger_access(group, "server-2")
    group.run_ctl("subscriber remove mill")
    time.sleep(QUARANTINE_TIME_S)
    command = f"subscriber set farm --routed-prefixes {PREFIX}"
    wait_until("the quarantine ends", lambda: group.try_ctl(command).returncode == 0)
    run_command(f"ip route add {make_address(farm_shard)} dev sbcore{holder_ids[farm_shard]}")
    connect_site(group, "farm")
    # The ledger stops first, so that no takeover is committed.
    group.services["ledger-1"].send_stop_signal(signal.SIGKILL)
    group.stop_services("server-1", *(f"gateway-{host_id}" for host_id in crashed_ids[:1 if IS_CONTROL else 2]))
    group.erase_ledger()
    options = " ".join(f"--stopped 10.0.0.{host_id}" for host_id in {1, *crashed_ids})
    print(group.try_ctl(f"ledger restore backup {options}").stderr)
    return compare_values(["farm"], [name for name, row in group.read_subscribers().items() if PREFIX in str(row)])


run_test(check_promise)
