"""Operates a running lab through `stackbond-lab`, `stackbondctl` and signals."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class Lab:
    def __init__(self, program_directory: Path, state_directory: Path) -> None:
        self.program_directory = program_directory
        self.state_directory = state_directory
        # With `at_s` as a Unix time.
        self.applied_faults: list[Json] = []

    def run_lab_command(self, *arguments: str) -> None:
        subprocess.run([self.program_directory / "stackbond-lab", *arguments, "--state-directory",
                        self.state_directory], check=True, stdout=subprocess.DEVNULL)

    def run_ctl_command(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([self.program_directory / "stackbondctl", "--config", self.state_directory / "ctl.toml",
                               *arguments], capture_output=True, check=False)

    def run_operation(self, *arguments: str) -> Json:
        """Returns the command's JSON output. Raises RuntimeError if its exit status is not 0."""
        process = self.run_ctl_command(*arguments, "--json")
        if process.returncode != 0:
            raise RuntimeError(f"stackbondctl {' '.join(arguments)}: {process.stderr.decode()}")
        output: Json = json.loads(process.stdout)
        return output

    def read_topology(self) -> Json:
        topology: Json = json.loads((self.state_directory / "topology.json").read_text())
        return topology

    def read_bundles(self) -> dict[str, Json]:
        """Returns `show bundle` of each site, with the packets that its kernel dropped before the agent read them."""
        bundles = {}
        for site in self.read_topology()["sites"]:
            bundle = self.run_operation("show", "bundle", site["name"])
            links = json.loads(subprocess.check_output(["ip", "-n", site["namespace"], "-s", "-j", "link", "show",
                                                        "bond0"]))
            bundles[site["name"]] = bundle | {"device_drop_count": links[0]["stats64"]["tx"]["dropped"]}
        return bundles

    def find_standby_index(self, bundle: Json) -> int:
        """Raises StopIteration if the bundle's shard has no standby."""
        return next(int(row["name"].split("-")[1]) for row in self.run_operation("show", "gateways")["gateways"]
                    if bundle["shard_id"] in row["standby_for"])

    def apply_faults(self, *faults: Json) -> None:
        path = self.state_directory / f"faults-{time.monotonic_ns()}.toml"
        path.write_text("".join("[[faults]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in
                                                         fault.items()) for fault in faults))
        self.applied_faults += [fault | {"at_s": time.time() + fault["at_s"]} for fault in faults]
        self.run_lab_command("fault", str(path))

    def find_ledger_process_id(self, server_index: int) -> int:
        namespace = self.read_topology()["servers"][server_index]["namespace"]
        return next(int(text) for text in subprocess.check_output(["ip", "netns", "pids", namespace], text=True).split()
                    if Path(f"/proc/{text}/comm").read_text() == "etcd\n")


def pause_processes(process_ids: list[int], duration_s: float) -> None:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(duration_s)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
