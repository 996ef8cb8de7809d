#!/usr/bin/python3
"""Runs a lab scenario with two instances of stackbond-radius and with FreeRADIUS. Needs root.

It kills the leading instance once, and fails unless the checker passes and, after the traffic has ended, each
subscriber's accounted bytes equal `subscriber usage`. Further options go to `stackbond-lab run`.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/installation"))
from radius_detail import index_usage, parse_records, sum_accounted_bytes  # noqa: E402

SERVER_CONFIG = """
max_requests = 16384
thread pool {{
}}
client lab {{
  ipaddr = 127.0.0.1
  secret = secret
}}
modules {{
  detail {{
    filename = {directory}/detail
  }}
}}
server default {{
  listen {{
    type = auth
    ipaddr = 127.0.0.1
    port = 1812
  }}
  listen {{
    type = acct
    ipaddr = 127.0.0.1
    port = 1813
  }}
  authorize {{
    update {{
      control:Auth-Type := Accept
      reply:Message-Authenticator := 0x00
      reply:Mikrotik-Rate-Limit := "1G"
    }}
  }}
  accounting {{
    update request {{
      Acct-Unique-Session-Id := "%{{NAS-IP-Address}} %{{Acct-Session-Id}}"
    }}
    detail
  }}
}}
"""
INSTANCE_CONFIG = """
version = 1
name = "{name}"
group_key_file = "{key_file}"
authorization_servers = ["127.0.0.1:1812"]
accounting_servers = ["127.0.0.1:1813"]
secret_file = "radius.secret"
nas_address = "127.0.0.1"
interim_interval_s = 10
ledger.endpoints = {endpoints}
"""


class RadiusLab:
    def __init__(self, stack: ExitStack, program_directory: Path, lab_arguments: list[str]) -> None:
        self.stack = stack
        self.programs = program_directory
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "lab"
        self.lab = self.start_process(
            [self.programs / "stackbond-lab", "run", *lab_arguments, "--state-directory", self.directory])
        while not (self.query_group("status") or {}).get("bundles", {}).get("offline"):
            assert self.lab.poll() is None, "the lab has ended"
            time.sleep(0.1)
        self.config = tomllib.loads((self.directory / "ctl.toml").read_text())
        self.namespace_command = ["nsenter", "--net=" + self.config["network_namespace"]]

    def start_process(self, command: list[Any]) -> subprocess.Popen[bytes]:
        process = self.stack.enter_context(subprocess.Popen(command))
        self.stack.callback(process.terminate)
        return process

    def query_group(self, *words: str) -> Any:
        """Returns None if the command fails."""
        result = subprocess.run([self.programs / "stackbondctl", "--json", "-c", self.directory / "ctl.toml", *words],
                                capture_output=True)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def start_server(self) -> subprocess.Popen[bytes]:
        (self.directory / "radiusd.conf").write_text(SERVER_CONFIG.format(directory=self.directory))
        return self.start_process([*self.namespace_command, "freeradius", "-f", "-l", "stdout", "-d", self.directory])

    def start_instance(self, name: str) -> subprocess.Popen[bytes]:
        path = self.directory / f"{name}.toml"
        path.write_text(INSTANCE_CONFIG.format(name=name, key_file=self.config["group_key_file"],
                                               endpoints=self.config["ledger"]["endpoints"]))
        return self.start_process([*self.namespace_command, self.programs / "stackbond-radius", "--config", path])

    def wait_for_equal_totals(self) -> bool:
        while self.lab.poll() is None:
            time.sleep(3)
            records = parse_records((self.directory / "detail").read_text())
            if not (report := self.query_group("subscriber", "usage")):
                continue
            usage = index_usage(report["usage"])
            accounted = sum_accounted_bytes(records)
            mismatch_count = len({name for name, _ in (usage - accounted) + (accounted - usage)})
            print(f"{len(records)} records; {accounted.total()} of {usage.total()} bytes, "
                  f"{(accounted - usage).total()} too many; {mismatch_count} subscribers differ", flush=True)
            if mismatch_count == 0 and usage.total() > 0:
                return True
        return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario")
    parser.add_argument("--program-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--fault-time-s", type=float, default=60, help="when the leader or FreeRADIUS is killed")
    parser.add_argument("--stop-server", action="store_true", help="kill FreeRADIUS instead, and compare no totals")
    arguments, lab_options = parser.parse_known_args()
    with ExitStack() as stack:
        lab = RadiusLab(stack, arguments.program_directory, [arguments.scenario, *lab_options])
        server = lab.start_server()
        (lab.directory / "radius.secret").write_text("secret")
        instances = {name: lab.start_instance(name) for name in ("radius-1", "radius-2")}
        time.sleep(arguments.fault_time_s)
        leader, = (row for row in lab.query_group("radius", "status")["instances"] if row["state"] == "leader")
        print(leader, flush=True)
        (server if arguments.stop_server else instances[leader["name"]]).kill()
        has_passed = arguments.stop_server or lab.wait_for_equal_totals()
        lab_status = lab.lab.wait()
    return lab_status or int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
