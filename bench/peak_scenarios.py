"""Derives short scenarios with the whole peak from the reference scenarios. In dilated time, each second costs many."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Table = dict[str, Any]
DIAL_WINDOW_S = 5
# The sizes of docs/sizing.md.
PEAK_SERVERS = {"workers": 2, "gateways": 6, "gateway_threads": 5, "shards": 128}
OWNER_CRASH = {"kind": "server_crash", "servers": "most_bundles"}
REDIAL_STORM = {"kind": "site_power_loss", "duration_s": 2, "sites_percent": 75, "redial_window_s": 20}


@dataclass(frozen=True)
class PeakScenario:
    reference_name: str
    duration_s: float
    faults: list[Table]
    warmup_s: float = DIAL_WINDOW_S + 2
    # These replace keys of the scenario's tables.
    servers: Table = field(default_factory=dict)
    traffic: Table = field(default_factory=dict)
    zones: Table = field(default_factory=lambda: {"count": 1})
    # The CPUs that the deployment and the generator need in real time, with a reserve.
    cpu_count: int = 180
    site_share: float = 1
    dial_window_s: float = DIAL_WINDOW_S
    # Replaces keys of every channel profile.
    profile: Table = field(default_factory=dict)

    def build_table(self, scenario_directory: Path) -> Table:
        scenario = tomllib.loads((scenario_directory / f"{self.reference_name}.toml").read_text())
        for group in scenario["groups"].values():
            group.update(count=round(group["count"] * self.site_share), dial_window_s=self.dial_window_s)
        for profile in scenario["profiles"].values():
            profile |= self.profile
        scenario["servers"] |= PEAK_SERVERS | self.servers
        scenario["traffic"] |= self.traffic
        return scenario | {"duration_s": self.duration_s, "warmup_s": self.warmup_s, "zones": self.zones,
                           "faults": self.faults}


def make_channel_fault(kind: str, at_s: float, duration_s: float, group: str, percent: int, profile: str) -> Table:
    return {"kind": kind, "at_s": at_s, "duration_s": duration_s, "group": group, "sites_percent": percent,
            "profile": profile}


def make_zone_scenario(fault: Table) -> PeakScenario:
    """Half of the hosts fail. The load is a tenth of the peak, because the others could not carry all of it."""
    return PeakScenario("owner_crash", 15, [fault | {"zone": 0, "at_s": 8}], servers={"max_bundles": 3600},
                        traffic={"down_mbps": 5550, "up_mbps": 450}, cpu_count=120,
                        zones={"count": 2, "round_trip_ms": 30, "loss_percent": 0.1})


PEAK_SCENARIOS = {
    "peak": PeakScenario("busy_hour", 11, []),
    "peak_redial_storm": PeakScenario("redial_storm", 32, [REDIAL_STORM | {"at_s": 8}]),
    "peak_stalled_channel": PeakScenario("stalled_channel", 24, [
        make_channel_fault("channel_stall", 9, 5, "tcp_stalled", 100, "high_delay"),
        make_channel_fault("channel_stall", 10, 5, "background", 10, "high_delay"),
        make_channel_fault("channel_blackhole", 17, 5, "background", 10, "medium_delay")]),
    "peak_owner_crash": PeakScenario("owner_crash", 16, [OWNER_CRASH | {"at_s": 8, "duration_s": 5}]),
    "peak_gateway_crash": PeakScenario("owner_crash", 18, [{"kind": "gateway_crash", "at_s": 8, "duration_s": 4}]),
    # All four in one run, with a redial storm that is twice as dense.
    "peak_all_faults": PeakScenario("owner_crash", 28, [
        OWNER_CRASH | {"at_s": 7.5, "duration_s": 4},
        {"kind": "gateway_crash", "at_s": 11, "duration_s": 4},
        make_channel_fault("channel_stall", 12, 4, "four_channel", 10, "satellite"),
        REDIAL_STORM | {"at_s": 16, "duration_s": 1, "redial_window_s": 10}]),
    "zone_crash": make_zone_scenario({"kind": "zone_crash"}),
    "zone_partition": make_zone_scenario({"kind": "zone_partition"}),
    # Two servers crash before the measurement starts.
    "double_peak": PeakScenario(
        "busy_hour", 11, [OWNER_CRASH | {"at_s": 5}] * 2, warmup_s=8,
        servers={"workers": 5, "gateway_threads": 10},
        traffic={"down_mbps": 111000, "up_mbps": 9000}, cpu_count=384),
}
