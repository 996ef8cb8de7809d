#!/usr/bin/python3
"""Stands in for systemctl on a test host.

It runs the commands of the installed unit file as its user and with its capabilities, follows the readiness protocol,
and restarts the service. It applies no other sandboxing. Output and notifications go to /root/UNIT.log.
"""

import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from string import Template


class Service:
    def __init__(self, name: str) -> None:
        self.name = name
        self.pid_path = Path(f"/run/{name}.pid")
        self.settings: dict[str, list[str]] = defaultdict(list)
        unit_paths = [Path(root, f"systemd/system/{name}.service") for root in ("/etc", "/usr/lib")]
        for line in next(filter(Path.exists, unit_paths), unit_paths[-1]).read_text().splitlines():
            key, _, value = line.partition("=")
            self.settings[key].append(value)
        self.is_stopping = False

    def make_command(self, line: str) -> list[str]:
        variables = dict(assignment.split("=", 1) for path in self.settings["EnvironmentFile"]
                         for assignment in shlex.split(Path(path).read_text(), comments=True))
        words = shlex.split(Template(line.lstrip("-+").replace("%%", "%")).substitute(defaultdict(str, variables)))
        if not self.settings["User"] or line.lstrip("-").startswith("+"):
            return words
        names = " ".join(self.settings["AmbientCapabilities"]).lower().replace("cap_", "+").split()
        capabilities = ",".join(["-all", *names])
        groups = ",".join(self.settings["Group"] + self.settings["SupplementaryGroups"])
        return ["setpriv", f"--reuid={self.settings['User'][0]}", f"--regid={self.settings['Group'][0]}",
                f"--groups={groups}", "--no-new-privs", f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}",
                f"--bounding-set={capabilities}", *words]

    def run_commands(self, key: str) -> None:
        for line in self.settings[key]:
            subprocess.run(self.make_command(line), check=not line.startswith("-"))

    def create_state_directories(self) -> None:
        for key, parent in (("StateDirectory", "/var/lib"), ("RuntimeDirectory", "/run")):
            for name in self.settings[key]:
                Path(parent, name).mkdir(mode=0o700, exist_ok=True)
                shutil.chown(Path(parent, name), (self.settings["User"] or ["root"])[0])

    def run_once(self, notifications: socket.socket, ready_descriptor: int) -> int:
        self.run_commands("ExecStartPre")
        environment = os.environ | {"NOTIFY_SOCKET": f"@{self.name}", "WATCHDOG_USEC": "4000000"}
        for name in self.settings["StateDirectory"]:
            environment["STATE_DIRECTORY"] = f"/var/lib/{name}"
        for name in self.settings["RuntimeDirectory"]:
            environment["RUNTIME_DIRECTORY"] = f"/run/{name}"
        process = subprocess.Popen(self.make_command(self.settings["ExecStart"][0]), env=environment)

        def stop_process(*_: object) -> None:
            self.is_stopping = True
            process.terminate()

        signal.signal(signal.SIGTERM, stop_process)
        if self.settings["Type"] != ["notify"]:
            os.write(ready_descriptor, b"1")
        while process.poll() is None:
            try:
                message = notifications.recv(100).decode()
            except TimeoutError:
                continue
            print("notification:", message, flush=True)
            if message == "READY=1":
                self.run_commands("ExecStartPost")
                os.write(ready_descriptor, b"1")
        return process.returncode

    def supervise_process(self, ready_descriptor: int) -> None:
        os.setsid()
        os.chdir("/")
        log = os.open(f"/root/{self.name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.dup2(log, 1)
        os.dup2(log, 2)
        notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        notifications.bind(f"\0{self.name}")
        notifications.settimeout(0.05)
        while True:
            exit_status = self.run_once(notifications, ready_descriptor)
            print("exit status:", exit_status, flush=True)
            if self.is_stopping or [str(exit_status)] == self.settings["RestartPreventExitStatus"]:
                return
            time.sleep(0.2)

    def start_service(self) -> None:
        self.create_state_directories()
        if self.settings["Type"] in (["oneshot"], ["forking"]):
            self.run_commands("ExecStartPre")
            return self.run_commands("ExecStart")
        read_descriptor, write_descriptor = os.pipe()
        process_id = os.fork()
        if process_id == 0:
            self.supervise_process(write_descriptor)
            sys.exit()
        self.pid_path.write_text(str(process_id))
        os.close(write_descriptor)
        if not os.read(read_descriptor, 1):
            sys.exit(f"{self.name} has failed")

    def stop_service(self, signal_number: signal.Signals) -> None:
        if not self.pid_path.exists():
            return
        process_id = int(self.pid_path.read_text())
        self.pid_path.unlink()
        try:
            (os.killpg if signal_number == signal.SIGKILL else os.kill)(process_id, signal_number)
            while True:
                os.killpg(process_id, 0)
                time.sleep(0.02)
        except ProcessLookupError:
            pass


def main() -> None:
    command, *names = [word for word in sys.argv[1:] if not word.startswith("-") and not word.endswith(".timer")]
    for service in map(Service, names):
        if command in ("stop", "restart", "kill", "disable"):
            service.stop_service(signal.SIGKILL if command == "kill" else signal.SIGTERM)
        if command in ("start", "restart", "enable"):
            service.start_service()


if __name__ == "__main__":
    main()
