"""The cases of matrix.py that need one lab: a video call beside many transfers, and a metered channel."""

import json
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomli_w

from applications import start_endpoints
from live_lab import DIRECTIONS, IPERF_PORT, Lab, Transfer, measure_goodput, run_command, start_lab

# The outer headers, the channel header, the authentication tag, the flags and two fragment headers.
DATAGRAM_OVERHEAD_BYTES = 75
TCP_PAYLOAD_SHARE = 1448 / 1500
MAX_NEAR_SKEW_MS = 70
MIN_GEOSTATIONARY_DELAY_MS = 200
MAX_CALL_MBPS = 3
FRAME_DEADLINE_MS = 150
SEGMENT_INTERVAL_S = 4
RESTART_FAULT = {"kind": "site_power_loss", "at_s": 0, "duration_s": 1, "sites_percent": 100, "redial_window_s": 0.1}


@dataclass(frozen=True)
class Verdict:
    target: str
    case: str
    figure: str
    is_met: bool


@dataclass(frozen=True)
class SiteDirection:
    scenario: Path
    direction: str

    def __str__(self) -> str:
        return f"{self.scenario.stem} {self.direction}"

    def read_profiles(self) -> list[dict[str, Any]]:
        scenario = tomllib.loads(self.scenario.read_text())
        (site,) = scenario["groups"].values()
        return [scenario["profiles"][name] for name in site["channels"]]

    def get_ceiling(self, profile: dict[str, Any]) -> float:
        """Returns the goodput that fills the channel, in Mbit/s."""
        payload_share = (1 - DATAGRAM_OVERHEAD_BYTES / profile["mtu_bytes"]) * TCP_PAYLOAD_SHARE
        return float(profile[f"{self.direction}_mbps"] * payload_share * (1 - profile.get("loss_percent", 0) / 100))

    def get_near_ceiling(self, profiles: list[dict[str, Any]]) -> float:
        max_delay_ms = min(profile["delay_ms"] for profile in profiles) + MAX_NEAR_SKEW_MS
        return sum(self.get_ceiling(profile) for profile in profiles if profile["delay_ms"] <= max_delay_ms)

    def find_widest_index(self) -> int:
        ceilings = [self.get_ceiling(profile) for profile in self.read_profiles()]
        return ceilings.index(max(ceilings))


def warm_up(lab: Lab, duration_s: int) -> None:
    """Lets the bundle measure its channels."""
    for direction in DIRECTIONS if duration_s > 0 else ():
        measure_goodput(lab, Transfer(direction, duration_s, flow_count=8))
    # The slowest channel joins, or the queues drain.
    time.sleep(2)


def measure_frames(lab: Lab, address: str, direction: str, mbps: float, duration_s: int) -> tuple[float, float]:
    """Returns the percentage of late or lost frames, and the p99 of the others' delay in ms."""
    frames = json.loads(run_command(sys.executable, Path(__file__).with_name("frame_stream.py"), lab.site_namespace,
                                    lab.core_namespace, address, direction, str(mbps), str(duration_s)))
    delays_ms = sorted(delay for delay in frames if delay is not None) or [float("inf")]
    timely_count = sum(delay <= FRAME_DEADLINE_MS for delay in delays_ms)
    return 100 * (1 - timely_count / len(frames)), delays_ms[len(delays_ms) * 99 // 100]


def judge_call(program: Path, site: SiteDirection, seed: int, duration_s: int, warm_up_s: int) -> list[Verdict]:
    """Returns nothing if each channel is geostationary or has a trace, and thus stalls."""
    profiles = site.read_profiles()
    rates = {index: min(0.6 * profile[f"{site.direction}_mbps"], MAX_CALL_MBPS)
             for index, profile in enumerate(profiles)
             if f"{site.direction}_trace" not in profile and profile["delay_ms"] < MIN_GEOSTATIONARY_DELAY_MS}
    if not rates:
        return []
    index = min(rates, key=lambda index: (-rates[index], profiles[index]["delay_ms"]))
    verdicts = []
    with start_lab(program, site.scenario, seed) as lab, ThreadPoolExecutor(len(DIRECTIONS)) as executor:
        run_command("ip", "-n", lab.site_namespace, "route", "add", lab.bypass_address, "dev", f"wan{index}")
        _, idle_ms = measure_frames(lab, lab.bypass_address, site.direction, rates[index], 5)
        warm_up(lab, warm_up_s)
        for control, flow_count in (("cubic", 20), ("bbr", 1)):
            loads = [executor.submit(measure_goodput, lab,
                                     Transfer(direction, duration_s, control, flow_count, port=IPERF_PORT + offset))
                     for offset, direction in enumerate(DIRECTIONS)]
            late_percent, p99_ms = measure_frames(lab, lab.core_address, site.direction, rates[index], duration_s)
            for load in loads:
                load.result()
            case = f"{site} beside {flow_count} {control} each way"
            verdicts += [Verdict("a call has under 2% late frames", case, f"{late_percent:.1f}%", late_percent < 2),
                         Verdict("a call's p99 is within 30 ms of the idle one", case,
                                 f"{p99_ms:.0f} ms against {idle_ms:.0f}", p99_ms <= idle_ms + 30)]
    return verdicts


def set_metered_policy(lab: Lab, index: int) -> None:
    path, fault_path = lab.state_directory / "site-0.toml", lab.state_directory / "restart.toml"
    configuration = tomllib.loads(path.read_text())
    configuration["channels"][index]["policy"] = "metered"
    path.write_text(tomli_w.dumps(configuration))
    fault_path.write_text(tomli_w.dumps({"faults": [RESTART_FAULT]}))
    run_command(lab.program, "fault", "--state-directory", lab.state_directory, fault_path)
    time.sleep(3)


def judge_metered_channel(program: Path, site: SiteDirection, seed: int, duration_s: int,
                          warm_up_s: int) -> list[Verdict]:
    """Makes the widest channel metered. Returns nothing if all others are geostationary."""
    profiles, index = site.read_profiles(), site.find_widest_index()
    others = profiles[:index] + profiles[index + 1:]
    if all(profile["delay_ms"] > MIN_GEOSTATIONARY_DELAY_MS for profile in others):
        return []
    with start_endpoints(program, site.scenario, seed, "bundle", site.direction, "cubic",
                         [profile["mtu_bytes"] for profile in profiles], index) as endpoints:
        lab = endpoints.lab

        def read_metered_bytes() -> int:
            (link,) = json.loads(run_command("ip", "-n", lab.site_namespace, "-j", "-s", "link", "show", f"wan{index}"))
            return int(link["stats64"]["rx" if site.direction == "down" else "tx"]["bytes"])

        set_metered_policy(lab, index)
        warm_up(lab, warm_up_s)
        segment_size = round(min(0.6 * site.get_near_ceiling(others), 20) * 125_000 * SEGMENT_INTERVAL_S)
        segment_count = max(duration_s // SEGMENT_INTERVAL_S, 1)
        start_bytes = read_metered_bytes()
        endpoints.transfer_objects(segment_size, duration_s, segment_count, SEGMENT_INTERVAL_S)
        percent = 100 * (read_metered_bytes() - start_bytes) / (segment_size * segment_count)
        verdicts = [Verdict("a metered channel carries under 2% of a video", str(site), f"{percent:.1f}%", percent < 2)]
        for control in ("bbr", "cubic"):
            start_bytes = read_metered_bytes()
            measure_goodput(lab, Transfer(site.direction, duration_s, control))
            share = (read_metered_bytes() - start_bytes) * 8e-6 / duration_s / site.get_ceiling(profiles[index])
            verdicts.append(Verdict("a transfer uses half of a metered channel", f"{site} {control}", f"{share:.0%}",
                                    share >= 0.5))
            time.sleep(3)
    return verdicts
