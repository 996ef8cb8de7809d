#!/usr/bin/python3
"""Run variants of a scenario that load each path of the data plane, and print their CPU use as a Markdown table.

Needs root. Each variant starts from the channel profiles and the mix of sites of efficiency.toml.
"""
import argparse
import itertools
import tempfile
import tomllib
from dataclasses import dataclass, field, replace
from pathlib import Path

import tomli_w

from lab_runs import REPORT_COLUMNS, LabRun, Table, add_run_arguments, print_header, print_row

DIAL_RATE = 2000
SETTLING_S = 5
WINDOW_S = 10
SMALL_PACKETS = [[64, 100]]
LARGE_PACKETS = [[64, 12], [576, 5], [1280, 23], [1500, 60]]
QUIC_TRAFFIC = {"down_packet_mix": [[61, 6], [430, 4], [1228, 20], [1278, 50], [1378, 20]],
                "up_packet_mix": [[61, 45], [75, 35], [250, 6], [1278, 14]]}


@dataclass(frozen=True)
class Variant:
    site_count: int
    total_mbps: float
    # These replace keys of the scenario's tables.
    servers: Table
    traffic: Table = field(default_factory=dict)
    down_share: float = 0.925
    # Replaces keys of every profile.
    profile: Table = field(default_factory=dict)
    # Further sites with four channels, each of which downloads over the kernel's TCP.
    tcp_site_count: int = 0


def make_single_server(worker_count: int) -> Variant:
    """Return one server with half of a server's share of the peak for each worker, and with one CPU per worker."""
    return Variant(round(833.5 * worker_count), 1250 * worker_count,
                   {"count": 1, "workers": worker_count, "cpus": worker_count})


GROUP = {"count": 6}
# Four servers, each with its share of the peak.
PEAK = Variant(5667, 10000, {"count": 4})
DEFAULT_VARIANTS = {
    "flat_demand": replace(PEAK, traffic={"zipf_exponent": 0}),
    "unequal_channels": replace(PEAK, profile={"spread_percent": 70}),
    "quic_packets": replace(PEAK, traffic=QUIC_TRAFFIC),
    "tcp": Variant(1000, 0, {"count": 2}, tcp_site_count=48),
    "upstream": Variant(3400, 2500, GROUP, {"up_packet_mix": LARGE_PACKETS}, down_share=0.075),
    "small_packets": Variant(3400, 400, GROUP, {"down_packet_mix": SMALL_PACKETS, "up_packet_mix": SMALL_PACKETS}),
    "idle": Variant(40000, 0, {"count": 24}, {"interactive_sites_percent": 0}),
}
VARIANTS = DEFAULT_VARIANTS | {
    **{f"workers_{count}": make_single_server(count) for count in (1, 2, 4, 8)},
    "peak": PEAK,
    "group": Variant(3400, 6000, GROUP),
    "fabric_1500": Variant(3400, 6000, GROUP | {"fabric_mtu": 1500}),
    "relayed_return": Variant(3400, 6000, GROUP | {"direct_return": False}),
}


def make_scenario(base_text: str, variant: Variant) -> Table:
    scenario = tomllib.loads(base_text)
    groups = scenario["groups"].values()
    base_site_count = sum(group["count"] for group in groups)
    dial_window_s = max(4, variant.site_count // DIAL_RATE)
    for group in groups:
        group.update(count=round(group["count"] * variant.site_count / base_site_count), dial_window_s=dial_window_s)
    scenario.update(warmup_s=dial_window_s + SETTLING_S, duration_s=dial_window_s + SETTLING_S + WINDOW_S)
    scenario["servers"] |= variant.servers | {"max_bundles": 2 * variant.site_count // variant.servers["count"]}
    scenario["traffic"] |= variant.traffic | {"down_mbps": variant.total_mbps * variant.down_share,
                                              "up_mbps": variant.total_mbps * (1 - variant.down_share)}
    for profile in scenario["profiles"].values():
        profile |= variant.profile
    if variant.tcp_site_count:
        scenario["groups"]["tcp"] = scenario["groups"]["four_channel"] | {"count": variant.tcp_site_count,
                                                                          "bulk_tcp": "down"}
    return scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--variants", nargs="+", choices=list(VARIANTS), default=list(DEFAULT_VARIANTS))
    add_run_arguments(parser)
    options = parser.parse_args()
    print_header("Variant", "Seed", *REPORT_COLUMNS)
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        for seed, name in itertools.product(options.seeds, options.variants):
            Path(file.name).write_text(tomli_w.dumps(make_scenario(options.scenario.read_text(), VARIANTS[name])))
            runs = []
            for directory in options.programs:
                runs.append(LabRun(directory, Path(file.name), seed))
                print_row(name, seed, *runs[-1].format_columns(runs[0]))


if __name__ == "__main__":
    main()
