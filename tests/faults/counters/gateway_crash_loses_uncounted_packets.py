#!/usr/bin/python3 -B
"""Every packet that reaches a gateway's host must be counted, also if the gateway's process is killed.

The holder is paused for 100 ms first, so that packets wait in its ring, and restarts as under systemd. The routes stay
until the kill. --geneve uses that core port, and --control kills nothing.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import time

from fixture.geneve_group import GENEVE_PORT, GeneveDeployment
from fixture.recorded_group import Deployment, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import SetupError, run_command

IS_GENEVE = "--geneve" in sys.argv


class SupervisedDeployment(Deployment):
    """Gives each gateway the runtime directory and the descriptor store of its systemd unit."""

    def __init__(self, site_count: int) -> None:
        self.notification_sockets: dict[str, socket.socket] = {}
        super().__init__(site_count)

    def take_stored_descriptors(self, host: str) -> dict[str, int]:
        stored = {}
        try:
            while True:
                message, descriptors, _, _ = socket.recv_fds(self.notification_sockets[host], 4096, 1)
                fields = dict(line.split("=") for line in message.decode().splitlines())
                if fields.get("FDSTORE") == "1":
                    stored[fields["FDNAME"]] = descriptors[0]
        except BlockingIOError:
            return stored

    def start_service(self, host: str, service: str) -> None:
        if service != "gateway":
            super().start_service(host, service)
            return
        runtime_directory = self.directory / f"{host}-run"
        socket_path = f"/run/{host}.notify"
        if host not in self.notification_sockets:
            runtime_directory.mkdir()
            self.notification_sockets[host] = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            self.notification_sockets[host].bind(socket_path)
        environment = os.environ | {"RUNTIME_DIRECTORY": str(runtime_directory), "NOTIFY_SOCKET": socket_path}
        stored = self.take_stored_descriptors(host)
        environment |= {"LISTEN_FDS": str(len(stored)), "LISTEN_FDNAMES": ":".join(stored)}
        moves = " ".join(f"{3 + index}<&{descriptor}-" for index, descriptor in enumerate(stored.values()))
        script = f'LISTEN_PID=$$ exec "$@" {moves}'
        command = [self.get_program(host, service), "--config", self.get_file(host, "gateway.toml")]
        with open(self.directory / f"{host}-gateway.log", "a") as log:
            self.processes[host, service] = subprocess.Popen(
                ["ip", "netns", "exec", host, "bash", "-c", script, "bash", *command],
                stdin=subprocess.DEVNULL,
                pass_fds=tuple(stored.values()),
                stdout=log,
                stderr=log,
                env=environment,
                start_new_session=True,
            )


class SupervisedGeneveDeployment(SupervisedDeployment, GeneveDeployment):
    pass


def count_arrivals(group: Deployment, address: str) -> None:
    """The switch counts the flow's packets on their way from a router to a host, and no gateway's probe."""
    hosts = ", ".join(group.hosts)
    match = f"oifname {{ {hosts} }} ip saddr {group.core['address']} ip daddr {address}"
    if IS_GENEVE:
        # The inner addresses follow 8 bytes each of UDP and Geneve, and 12 of IPv4.
        inner_addresses = socket.inet_aton(group.core["address"]) + socket.inet_aton(address)
        match = f"oifname {{ {hosts} }} udp dport {GENEVE_PORT} @th,224,64 0x{inner_addresses.hex()}"
    rules = f"type filter hook forward priority 0; {match} counter name arrivals;"
    run_command("nft -f -", "switch", input=f"table bridge test {{ counter arrivals {{}}; chain c {{ {rules} }}; }}")


def read_arrival_count(group: Deployment) -> int:
    output = json.loads(group.run_in_namespace("switch", "nft --json list counter bridge test arrivals"))
    return int(output["nftables"][-1]["counter"]["packets"])


def kill_gateway(group: Deployment, host: str) -> None:
    group.signal_service(host, "gateway", signal.SIGSTOP)
    time.sleep(0.1)
    if IS_CONTROL:
        group.signal_service(host, "gateway", signal.SIGCONT)
    else:
        group.restart_service(host, "gateway", signal.SIGKILL)


def check_promise() -> tuple[bool, str]:
    group = SupervisedGeneveDeployment(1) if IS_GENEVE else SupervisedDeployment(1)
    holder = group.get_holder_host(0)
    count_arrivals(group, group.read_bundle(0)["address"])
    (stream,), _, (counters,) = record_trigger(
        group, [group.create_flow(0, "down", 1000, (200,))], lambda: kill_gateway(group, holder), tail_s=5
    )
    missing_count = len(stream.list_missing_numbers())
    arrival_count = read_arrival_count(group)
    print(f"sent={len(stream.send_times)} {arrival_count=} {missing_count=} {counters=}")
    if missing_count < 50 and not IS_CONTROL:
        raise SetupError(f"only {missing_count} packets were lost with the process")
    uncounted_count = arrival_count - sum_packet_counters(counters)
    return uncounted_count == 0, format_result("0 downstream packets in no counter", uncounted_count)


run_test(check_promise)
