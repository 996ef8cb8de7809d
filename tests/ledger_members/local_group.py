"""Three supervised ledger members and a server on the loopback interface of the test's own network namespace."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "installation"))
import virtual_network  # noqa: E402

PROGRAM_DIRECTORY = Path(os.environ["STACKBOND_PROGRAM_DIRECTORY"])
MEMBER_IDS = (1, 2, 3)
PLAN = """
version = 1
published_address = "10.0.0.1:4700"
subscriber_prefixes = ["100.64.0.0/16", "203.0.113.0/24", "2001:db8::/48"]
private_prefixes = []
hosts = [
  { id = 1, name = "1", address = "10.0.0.1", roles = ["ledger", "server", "gateway"] },
  { id = 2, name = "2", address = "10.0.0.2", roles = ["ledger"] },
  { id = 3, name = "3", address = "10.0.0.3", roles = ["ledger"] },
]
"""
wait_until = virtual_network.wait_until


class LocalGroupTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="stackbond-members-")))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(self.stop_group)
        self.assertEqual(subprocess.check_output(["ip", "route", "show", "table", "all"]), b"", "run it by ctest")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["ip", "address", "add", "10.0.0.1/24", "dev", "lo"], check=True)
        (self.directory / "plan.toml").write_text(PLAN)
        self.run_ctl("init plan.toml --output-directory .")
        for member_id in MEMBER_IDS:
            self.set_etcd_script(member_id, "")
            config = self.directory / f"hosts/{member_id}/ledger.toml"
            config.write_text(f'data_directory = "{self.get_disk(member_id)}"\n'
                              f'etcd_program = "{self.directory}/etcd-{member_id}"\n{config.read_text()}')
        self.start_members(*MEMBER_IDS)
        self.run_ctl("ledger bootstrap")

    def stop_group(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)
        for path in sorted(self.directory.glob("*.log")):
            print(f"== {path.name}", *path.read_text().splitlines()[-40:], sep="\n")

    def get_disk(self, member_id: int) -> Path:
        return self.directory / f"disk-{member_id}"

    def set_etcd_script(self, member_id: int, commands: str) -> None:
        """Makes the member run the shell's `commands` before each execution of etcd."""
        path = self.directory / "etcd.partial"
        path.write_text(f'#!/bin/bash\n{commands}\nexec {shutil.which("etcd")} "$@"\n')
        path.chmod(0o700)
        path.rename(self.directory / f"etcd-{member_id}")

    def start_process(self, program: str, host_id: int) -> None:
        with open(self.directory / f"{program}-{host_id}.log", "ab") as log:
            self.processes[f"{program}-{host_id}"] = subprocess.Popen(
                [PROGRAM_DIRECTORY / f"stackbond-{program}", "--config", f"hosts/{host_id}/{program}.toml"],
                cwd=self.directory, stdout=log, stderr=log, start_new_session=True)

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def start_members(self, *member_ids: int) -> None:
        for member_id in member_ids:
            self.start_process("ledger", member_id)

    def kill_members(self, *member_ids: int) -> None:
        for member_id in member_ids:
            self.kill_process(f"ledger-{member_id}")

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def try_ctl(self, arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([PROGRAM_DIRECTORY / "stackbondctl", "--config", "hosts/1/ctl.toml", *arguments.split()],
                              cwd=self.directory, capture_output=True, text=True)

    def run_ctl(self, arguments: str) -> Any:
        result = self.try_ctl(f"--json {arguments}")
        self.assertEqual(result.returncode, 0, f"{arguments}: {result.stderr}")
        return json.loads(result.stdout)

    def add_subscriber(self, name: str, options: str = "") -> Any:
        (self.directory / "site.key").unlink(missing_ok=True)
        key = self.run_ctl("key generate site.key")["public_key"]
        return self.run_ctl(f"subscriber add {name} --public-key {key} {options}")["subscribers"][0]

    def list_states(self) -> list[str]:
        return [member["state"] for member in self.run_ctl("ledger status")["members"]]

    def wait_for_states(self, *states: str) -> None:
        wait_until(f"the members' states are {states}", lambda: self.list_states() == list(states))
