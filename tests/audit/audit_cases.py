"""The fault cases, each with the limits that docs/guarantees.md gives for it."""

import os
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from audit_lab import Json, Lab, pause_processes


@dataclass
class Case:
    """`is_planned` forbids any loss. `has_gateway_fault` permits `unconfirmed` and bounded uncounted packets."""

    apply: Callable[[], object]
    stall_limit_s: float = 3.0
    is_planned: bool = False
    has_gateway_fault: bool = False
    duration_s: float = 8.0


def build_cases(lab: Lab, bundle: Json, generator: random.Random) -> dict[str, Case]:
    """Returns every case, aimed at the owner and the gateway of `bundle`."""
    owner, gateway = (int(bundle[key].split("-")[1]) for key in ("owner", "gateway"))
    topology = lab.read_topology()
    gateway_count, standby = len(topology["gateways"]), lab.find_standby_index(bundle)
    others = generator.sample([index for index in range(len(topology["servers"])) if index != owner], 3)
    owner_pid, gateway_pid = topology["servers"][owner]["pid"], topology["gateways"][gateway]["pid"]
    direction = generator.choice(["inbound", "outbound"])
    offset_s = round(generator.uniform(0, 0.7), 3)

    def build_fault(kind: str, at_s: float = 0, duration_s: float = 4, **keys: object) -> Json:
        targets: dict[str, Json] = {"server": {"servers": [owner]}, "gateway": {"gateway": gateway}}
        return {"kind": kind, "at_s": at_s, "duration_s": duration_s, **targets.get(kind.split("_")[0], {}), **keys}

    def inject(*faults: Json) -> Callable[[], None]:
        return lambda: lab.apply_faults(*faults)

    def pause_repeatedly(process_id: int) -> None:
        for _ in range(5):
            pause_processes([process_id], generator.uniform(0.15, 0.7))
            time.sleep(generator.uniform(0.2, 0.5))

    def kill_and_restart(process_id: int, kind: str) -> None:
        os.kill(process_id, signal.SIGKILL)
        lab.apply_faults(build_fault(kind, at_s=3.5, duration_s=0.2))

    def drain(name: str) -> None:
        lab.run_operation("drain", name)
        time.sleep(2)
        lab.run_operation("undrain", name)
        lab.run_operation("rebalance")

    def drain_during_fault(name: str, kind: str) -> None:
        """The drain may fail or be refused, since its target fails meanwhile."""
        with ThreadPoolExecutor() as threads:
            fault = threads.submit(lab.apply_faults, build_fault(kind, at_s=0.3 + offset_s / 5))
            time.sleep(0.3)
            lab.run_ctl_command("drain", name)
        fault.result()
        lab.run_operation("undrain", name)

    def draw_fault() -> Json:
        kind = generator.choice(["server_crash", "server_pause", "server_partition", "gateway_crash", "gateway_pause",
                                 "gateway_partition"])
        keys: Json = {"gateway": generator.randrange(gateway_count)}
        if kind.startswith("server"):
            keys = {"servers": [generator.choice([owner, *others])]}
        if kind.endswith("partition"):
            keys |= {"peers": "all", "direction": generator.choice(["both", "inbound", "outbound"])}
        return build_fault(kind, round(generator.uniform(0, 4), 3), round(generator.uniform(0.3, 3), 3), **keys)

    def build_gateway_case(apply: Callable[[], None], stall_limit_s: float) -> Case:
        return Case(apply, stall_limit_s, has_gateway_fault=True, duration_s=11)

    def build_pair_case(holder_kind: str, standby_kind: str, delay_s: float = 0) -> Case:
        return build_gateway_case(inject(build_fault(holder_kind), build_fault(standby_kind, delay_s, gateway=standby)),
                                  3)

    def build_standby_case(kind: str) -> Case:
        """The sites of the other gateways have no excuse, and the faults outlast their limit."""
        return build_gateway_case(inject(build_fault("ledger_stop", duration_s=4.5),
                                         build_fault(kind, 0.1 + offset_s, 5, gateway=standby)), 3)

    def build_random_case() -> Case:
        faults = [draw_fault() for _ in range(6)]
        return Case(inject(*faults), has_gateway_fault=any("gateway" in fault for fault in faults), duration_s=14)

    return {
        "no_fault": Case(lambda: None, is_planned=True, duration_s=5),
        "owner_crash": Case(inject(build_fault("server_crash"))),
        "owner_pause": Case(inject(build_fault("server_pause"))),
        "gateway_crash": build_gateway_case(inject(build_fault("gateway_crash")), 1),
        "owner_drain": Case(lambda: drain(bundle["owner"]), is_planned=True),
        "owner_cut_off": Case(inject(build_fault("server_partition", peers="all"))),
        "gateway_pause": build_gateway_case(inject(build_fault("gateway_pause")), 1),
        "owner_cut_from_core": Case(inject(build_fault("server_partition", peers="core"))),
        "gateway_drain": Case(lambda: drain(bundle["gateway"]), is_planned=True, duration_s=10),
        "owner_cut_from_servers": Case(inject(build_fault("server_partition", peers="servers"))),
        "gateway_cut_off": build_gateway_case(inject(build_fault("gateway_partition")), 1),
        "owner_cut_one_way": Case(inject(build_fault("server_partition", peers="all", direction=direction))),
        "owner_cut_from_sites": Case(inject(build_fault("server_partition", peers="sites"))),
        "owner_mtu_mismatch": Case(inject(build_fault("fabric_mtu_mismatch", servers=[owner])), 2),
        "owner_packet_loss": Case(inject(build_fault("fabric_loss", servers=[owner], loss_percent=30)), 2),
        "owner_data_ports_blocked": Case(inject(build_fault("port_block", servers=[owner], ports=[4700, 4702])), 2),
        "gateway_core_link_loss": build_gateway_case(inject(build_fault("gateway_partition", peers="core")), 1),
        "owner_short_pauses": Case(lambda: pause_repeatedly(owner_pid)),
        "gateway_short_pauses": build_gateway_case(lambda: pause_repeatedly(gateway_pid), 3),
        "owner_sigkill": Case(lambda: kill_and_restart(owner_pid, "server_crash")),
        "leader_and_busiest_crash": Case(inject(build_fault("server_crash", servers="ledger_leader"),
                                                build_fault("server_crash", offset_s, servers="most_bundles"))),
        "gateway_and_owner_crash": build_gateway_case(inject(build_fault("gateway_crash", 0.35),
                                                             build_fault("server_crash", offset_s)), 3),
        "ledger_stop": Case(inject(build_fault("ledger_stop")), is_planned=True),
        "ledger_majority_pause": Case(lambda: pause_processes([lab.find_ledger_process_id(index) for index in others],
                                                              4), is_planned=True),
        "owner_crash_without_ledger": Case(inject(build_fault("ledger_stop", duration_s=2.5),
                                                  build_fault("server_crash", 0.5, 6)), duration_s=10),
        "owner_cut_from_core_without_ledger": Case(inject(build_fault("ledger_stop", duration_s=2.5),
                                                          build_fault("server_partition", 0.5, 6, peers="core")),
                                                   duration_s=10),
        "all_gateways_pause": build_gateway_case(inject(*(build_fault("gateway_pause", duration_s=2, gateway=index)
                                                          for index in range(gateway_count))), 3),
        "holder_and_standby_crash": build_pair_case("gateway_crash", "gateway_crash"),
        "holder_and_standby_pause": build_pair_case("gateway_pause", "gateway_pause"),
        "holder_and_standby_cut_off": build_pair_case("gateway_partition", "gateway_partition"),
        "holder_pause_and_standby_crash": build_pair_case("gateway_pause", "gateway_crash", offset_s),
        "standby_crash_without_ledger": build_standby_case("gateway_crash"),
        "standby_pause_without_ledger": build_standby_case("gateway_pause"),
        "standby_cut_off_without_ledger": build_standby_case("gateway_partition"),
        "gateway_cut_one_way": build_gateway_case(inject(build_fault("gateway_partition", direction=direction)), 1),
        "gateway_cut_from_servers": build_gateway_case(inject(build_fault("gateway_partition", peers="servers")), 1),
        "owner_crash_in_channel_stall": Case(inject(build_fault("channel_stall", sites_percent=100,
                                                                profile="satellite"),
                                                    build_fault("server_crash", offset_s))),
        "owner_crash_in_drain": Case(lambda: drain_during_fault(bundle["owner"], "server_crash")),
        "gateway_pause_in_drain": build_gateway_case(lambda: drain_during_fault(bundle["gateway"], "gateway_pause"), 3),
        "gateway_brief_pause": build_gateway_case(lambda: pause_processes([gateway_pid], 0.4), 1),
        "random_faults": build_random_case(),
        "rolling_restart": Case(inject({"kind": "rolling_restart", "at_s": 0}), is_planned=True, duration_s=26),
    }
