#!/usr/bin/env python3
"""Times the rollout of a profile to emulated sites on real servers, with stackbondctl, while further sites join.

It assigns the profile to the first group of profile_rollout.toml, and then changes it. The checker judges the run.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from live_lab import DEFAULT_LAB_PROGRAM

SCENARIO_PATH = Path(__file__).with_suffix(".toml")
PROFILE = """
[[channels]]
interface = "wan0"
kind = "dsl"
carrier = "Cedarlink"

[[channels]]
interface = "wan2"
kind = "cellular"
policy = "{policy}"
quota_gb = 50
"""


class Rollout:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        groups = tomllib.loads(SCENARIO_PATH.read_text())["groups"]
        self.site_count = round(groups["connected"]["count"] * options.scale)
        command = [options.programs / "stackbond-lab", "run", SCENARIO_PATH, "--scale", str(options.scale),
                   "--time-dilation", str(options.time_dilation), "--state-directory", directory / "state"]
        self.lab = subprocess.Popen(command)

    def run_ctl(self, *arguments: str) -> Any:
        """Returns None if the command prints nothing."""
        timeout_s = str(10 * self.options.time_dilation)
        command = [self.options.programs / "stackbondctl", "--config", "state/ctl.toml", "--json",
                   "--timeout", timeout_s, "--query-timeout", timeout_s, *arguments]
        return json.loads(subprocess.run(command, cwd=self.directory, capture_output=True, text=True).stdout or "null")

    def wait_until(self, description: str, condition: Callable[[], bool]) -> None:
        while not condition():
            if self.lab.poll() is not None:
                raise RuntimeError(f"the run has ended before {description}")
            time.sleep(self.options.time_dilation)

    def are_sites_connected(self) -> bool:
        report = self.run_ctl("show", "bundles", "--after", str(self.site_count), "--limit", "200")
        return bool(report) and any(bundle["state"] == "active" for bundle in report["bundles"])

    def is_profile_applied(self) -> bool:
        status = self.run_ctl("profile", "status", "rural")
        return bool(status and status["profiles"][0]["applied"] == self.site_count)

    def measure_step(self, name: str, policy: str, *command: str) -> None:
        (self.directory / "rural.toml").write_text(PROFILE.format(policy=policy))
        start_time = time.monotonic()
        for arguments in filter(None, [("profile", "set", "rural", "rural.toml"), command]):
            if self.run_ctl(*arguments) is None:
                raise RuntimeError(f"stackbondctl {' '.join(arguments)} has failed")
        self.wait_until(f"the {name} is applied", self.is_profile_applied)
        duration_s = (time.monotonic() - start_time) / self.options.time_dilation
        print(f"{self.site_count} sites have the {name} after {duration_s:.1f} s", flush=True)

    def measure_steps(self) -> None:
        rows = "".join(f"site-{index},rural\n" for index in range(self.site_count))
        (self.directory / "sites.csv").write_text("name,profile\n" + rows)
        self.wait_until("the second group dials", self.are_sites_connected)
        self.measure_step("assignment", "metered", "subscriber", "import", "sites.csv")
        self.measure_step("change", "backup")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, default=DEFAULT_LAB_PROGRAM.parent, metavar="DIRECTORY")
    parser.add_argument("--scale", type=float, default=1, help="1 is 40,000 sites")
    parser.add_argument("--time-dilation", type=int, default=1, help="the printed times are in dilated time")
    options = parser.parse_args()
    options.programs = options.programs.resolve()
    with tempfile.TemporaryDirectory() as directory:
        rollout = Rollout(options, Path(directory))
        try:
            rollout.measure_steps()
        except BaseException:
            rollout.lab.terminate()
            raise
        finally:
            rollout.lab.wait()
    return rollout.lab.returncode


if __name__ == "__main__":
    sys.exit(main())
