"""The hosts of docs/deployment.md, each in its own network, mount and process namespaces."""

import ctypes
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROUTER_ADDRESS = "10.0.0.254"
CORE_NAMES = ("core-1", "core-2", "core-3")
COMMAND_TIMEOUT_S = 120


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {timeout_s} s: {description}")
        time.sleep(0.05)


class Host:
    def __init__(self, directory: Path, name: str) -> None:
        self.name = name
        self.home = directory / name
        self.home.mkdir()
        self.process = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--mount-proc",
             Path(__file__).with_name("start_host.sh"), directory, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.process.stdout and self.process.stdout.readline() == b"ready\n", f"{name} did not start"
        self.namespace_directory = Path(f"/proc/{self.process.pid}/ns")

    def stop_host(self) -> None:
        self.process.communicate()

    def try_script(self, script: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            ["nsenter", f"--target={self.process.pid}", "--net", "--mount", "--uts",
             f"--pid={self.namespace_directory}/pid_for_children", "bash", "-euo", "pipefail", "-c", f"cd\n{script}"],
            env={"PATH": "/usr/local/bin:/usr/sbin:/usr/bin", "HOME": "/root"}, stdin=subprocess.DEVNULL,
            capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)

    def run_script(self, script: str) -> str:
        result = self.try_script(script)
        assert result.returncode == 0, f"on {self.name}:\n{script}\nfailed:\n{result.stdout}{result.stderr}"
        return result.stdout

    def read_log(self, service: str) -> str:
        return (self.home / f"{service}.log").read_text()

    def open_udp_socket(self) -> socket.socket:
        def open_in_namespace() -> socket.socket:
            with open(self.namespace_directory / "net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(open_in_namespace).result()


class VirtualNetwork:
    """Three core hosts and the sites around a router that runs BIRD. Each has the packages in its home directory."""

    def __init__(self, directory: Path, package_directory: Path) -> None:
        self.directory = directory
        self.package_directory = package_directory
        self.hosts: dict[str, Host] = {}

    def create_hosts(self, router_config: str) -> None:
        router = self.add_host("router")
        (router.home / "bird.conf").write_text(router_config)
        router.run_script(f"""
            ip link add private up type bridge
            ip address add {ROUTER_ADDRESS}/24 dev private
            sysctl net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1
            install -g bird -m 640 bird.conf /etc/bird/
            systemctl start bird""")
        for number, name in enumerate(CORE_NAMES, 1):
            self.connect_host(self.add_host(name), "eth0", f"10.0.0.{number}", ROUTER_ADDRESS, 0)
            router.run_script(f"ip link set {name}-eth0 master private")

    def add_host(self, name: str) -> Host:
        host = self.hosts[name] = Host(self.directory, name)
        for package in self.package_directory.glob("*.deb"):
            (host.home / package.name).write_bytes(package.read_bytes())
        return host

    def add_site(self, name: str) -> Host:
        site = self.add_host(name)
        site.run_script("sysctl net.ipv4.conf.all.rp_filter=1")
        for index in range(2):
            network = f"172.{16 + index}.{len(self.hosts)}"
            self.connect_host(site, f"wan{index}", f"{network}.2", f"{network}.1", 100 + index)
            self.hosts["router"].run_script(f"ip address add {network}.1/24 dev {name}-wan{index}")
        return site

    def connect_host(self, host: Host, interface: str, address: str, gateway: str, metric: int) -> None:
        router = self.hosts["router"]
        subprocess.run(["nsenter", f"--target={router.process.pid}", "--net", "ip", "link", "add",
                        f"{host.name}-{interface}", "up", "type", "veth", "peer", "name", interface, "netns",
                        str(host.process.pid)], check=True)
        host.run_script(f"""
            ip link set {interface} up
            ip address add {address}/24 dev {interface}
            ip route add default via {gateway} metric {metric}""")

    def run_on_hosts(self, names: Iterable[str], script: str) -> None:
        with ThreadPoolExecutor(len(self.hosts)) as threads:
            list(threads.map(lambda name: self.hosts[name].run_script(script), names))

    def stop_hosts(self) -> None:
        for host in self.hosts.values():
            host.stop_host()

    def format_logs(self) -> str:
        return "".join(f"\n== {path}\n{os.linesep.join(path.read_text().splitlines()[-25:])}"
                       for path in sorted(self.directory.glob("*/*.log")))


class NumberedStream:
    """Sends a number every 5 ms from a subscriber's address to the router, and records what arrives."""

    def __init__(self, site: Host, address: str, router: Host) -> None:
        self.receiver = router.open_udp_socket()
        self.receiver.bind((ROUTER_ADDRESS, 0))
        self.receiver.setblocking(False)
        self.sender = site.open_udp_socket()
        self.sender.bind((address, 0))
        self.sent_count = 0
        self.received_numbers: list[int] = []
        self.longest_stall_s = 0.0
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.exchange_numbers)
        self.thread.start()

    def exchange_numbers(self) -> None:
        last_arrival_time = time.monotonic()
        while not self.stop_event.wait(0.005):
            try:
                self.sender.sendto(b"%d" % self.sent_count, self.receiver.getsockname())
                self.sent_count += 1
                while True:
                    self.received_numbers.append(int(self.receiver.recv(100)))
                    self.longest_stall_s = max(self.longest_stall_s, time.monotonic() - last_arrival_time)
                    last_arrival_time = time.monotonic()
            except OSError:
                # Nothing more has arrived, or the site does not have its address at the moment.
                continue

    def wait_for_delivery(self) -> None:
        number = self.sent_count
        wait_until("a new packet arrives", lambda: self.received_numbers and self.received_numbers[-1] >= number)

    def stop_stream(self) -> None:
        self.stop_event.set()
        self.thread.join()
        self.sender.close()
        self.receiver.close()
