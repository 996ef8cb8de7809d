"""The hosts of docs/deployment.md, each in its own network, mount and process namespaces."""

import ctypes
import os
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

Result = TypeVar("Result")

ROUTER_ADDRESSES = {"router-1": "10.0.0.253", "router-2": "10.0.0.254"}
INTERNET_ADDRESS = "198.51.100.1"
INTERNET_IPV6_ADDRESS = "2001:db8:ffff::1"
# What the Internet routes to the routers: the published addresses, the subscribers' prefixes and the private network.
PROVIDER_PREFIXES = ("192.0.2.0/24", "100.64.0.0/16", "203.0.113.0/24", "10.0.0.0/24", "2001:db8::/33", "fd00::/64")
CORE_NAMES = ("core-1", "core-2", "core-3")
COMMAND_TIMEOUT_S = 120
LOG_LINE_COUNT = int(os.environ.get("STACKBOND_LOG_LINE_COUNT", 25))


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

    def make_command(self, script: str) -> list[str]:
        return ["nsenter", f"--target={self.process.pid}", "--net", "--mount", "--uts",
                f"--pid={self.namespace_directory}/pid_for_children", "env", "--ignore-environment",
                "PATH=/usr/local/bin:/usr/sbin:/usr/bin", "HOME=/root", "bash", "-euo", "pipefail", "-c",
                f"cd\n{script}"]

    def try_script(self, script: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.make_command(script), stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              timeout=COMMAND_TIMEOUT_S)

    def run_script(self, script: str) -> str:
        result = self.try_script(script)
        assert result.returncode == 0, f"on {self.name}:\n{script}\nfailed:\n{result.stdout}{result.stderr}"
        return result.stdout

    def read_log(self, service: str) -> str:
        return (self.home / f"{service}.log").read_text()

    def call_in_network(self, function: Callable[[], Result]) -> Result:
        def enter_and_call() -> Result:
            with open(self.namespace_directory / "net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return function()

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(enter_and_call).result()

    def open_udp_socket(self, address: str) -> socket.socket:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        udp_socket = self.call_in_network(lambda: socket.socket(family, socket.SOCK_DGRAM))
        udp_socket.bind((address, 0))
        return udp_socket


def connect_hosts(first: Host, first_interface: str, second: Host, second_interface: str) -> None:
    subprocess.run(["nsenter", f"--target={first.process.pid}", "--net", "ip", "link", "add", first_interface, "up",
                    "type", "veth", "peer", "name", second_interface, "netns", str(second.process.pid)], check=True)
    second.run_script(f"ip link set {second_interface} up")


class VirtualNetwork:
    """The core hosts and the routers on one switch, and the sites on the Internet. Every link has an MTU of 1,500.

    Each host has the packages in its home directory. A switch port has the name of its host.
    """

    def __init__(self, directory: Path, package_directory: Path) -> None:
        self.directory = directory
        self.package_directory = package_directory
        self.hosts: dict[str, Host] = {}
        self.site_count = 0

    def create_hosts(self, router_names: Iterable[str] = tuple(ROUTER_ADDRESSES)) -> None:
        self.add_host("switch").run_script("ip link add private up type bridge mcast_snooping 0")
        self.add_host("internet").run_script(f"""
            ip address add {INTERNET_ADDRESS} dev lo
            ip address add {INTERNET_IPV6_ADDRESS} dev lo
            sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv{{4,6}}.fib_multipath_hash_policy=1""")
        for name in router_names:
            self.add_router(name)
        self.route_through(router_names)
        for name in CORE_NAMES:
            self.add_core_host(name)

    def add_host(self, name: str) -> Host:
        host = self.hosts[name] = Host(self.directory, name)
        for package in self.package_directory.glob("*.deb"):
            (host.home / package.name).write_bytes(package.read_bytes())
        return host

    def attach_to_switch(self, host: Host, number: str) -> None:
        connect_hosts(self.hosts["switch"], host.name, host, "eth0")
        self.hosts["switch"].run_script(f"ip link set {host.name} master private")
        host.run_script(f"ip address add 10.0.0.{number}/24 dev eth0; ip address add fd00::{number}/64 dev eth0")

    def attach_to_internet(self, host: Host, interface: str, network_index: int, metric: int) -> None:
        internet_interface = f"{host.name}-{interface}"
        ipv4_network, ipv6_network = f"172.16.{network_index}.", f"2001:db8:8000:{network_index}::"
        connect_hosts(self.hosts["internet"], internet_interface, host, interface)
        self.hosts["internet"].run_script(f"""ip address add {ipv4_network}1/24 dev {internet_interface}
                                              ip address add {ipv6_network}1/64 dev {internet_interface}""")
        host.run_script(f"""ip address add {ipv4_network}2/24 dev {interface}
                            ip address add {ipv6_network}2/64 dev {interface}
                            ip route add default via {ipv4_network}1 metric {metric}
                            ip route add default via {ipv6_network}1 metric {2000 + metric}""")

    def add_router(self, name: str) -> None:
        router = self.add_host(name)
        number = ROUTER_ADDRESSES[name].rpartition(".")[2]
        self.attach_to_switch(router, number)
        self.attach_to_internet(router, "eth1", int(number), 0)
        router.run_script("sysctl net.ipv4.ip_forward=1")

    def route_through(self, router_names: Iterable[str]) -> None:
        """Makes the Internet spread the provider's prefixes over these routers."""
        numbers = [ROUTER_ADDRESSES[name].rpartition(".")[2] for name in router_names]
        self.hosts["internet"].run_script("\n".join(
            f"ip route replace {prefix} " + " ".join(
                f"nexthop via 2001:db8:8000:{number}::2" if ":" in prefix else f"nexthop via 172.16.{number}.2"
                for number in numbers) for prefix in PROVIDER_PREFIXES))

    def add_core_host(self, name: str) -> Host:
        host = self.add_host(name)
        self.attach_to_switch(host, name.removeprefix("core-"))
        host.run_script(f"ip route add default via {ROUTER_ADDRESSES['router-2']} metric 100")
        return host

    def add_site(self, name: str) -> Host:
        """The uplink wanI of the Nth site is on 172.16.(2N + I).0/24."""
        site = self.add_host(name)
        self.site_count += 1
        site.run_script("sysctl net.ipv4.conf.all.rp_filter=1")
        for index in range(2):
            self.attach_to_internet(site, f"wan{index}", 2 * self.site_count + index, 100 + index)
        return site

    def add_modem(self, site: Host, index: int) -> None:
        """Gives the site the uplink modemINDEX, through a NAT. Every modem leases the site 192.168.8.100."""
        name = f"modem{index}"
        modem = self.add_host(name)
        self.attach_to_internet(modem, "wan", 200 + index, 0)
        connect_hosts(modem, "lan", site, name)
        modem.run_script("""ip address add 192.168.8.1/24 dev lan
                            sysctl net.ipv4.ip_forward=1
                            nft 'table nat { chain out { type nat hook postrouting priority 100; masquerade; }; }'""")
        site.run_script(f"""ip address add 192.168.8.100/24 dev {name}
                            ip route add default via 192.168.8.1 dev {name} metric {200 + index}""")

    def run_on_hosts(self, names: Iterable[str], script: str) -> None:
        with ThreadPoolExecutor(len(self.hosts)) as threads:
            list(threads.map(lambda name: self.hosts[name].run_script(script), names))

    def stop_hosts(self) -> None:
        for host in self.hosts.values():
            host.stop_host()

    def format_logs(self) -> str:
        """Returns the end of each service's log, without the keepalives and etcd's lines."""
        text = ""
        for path in sorted(self.directory.glob("*/*.log")):
            lines = [line for line in path.read_text().splitlines() if not re.search(r'WATCHDOG=1|^{"level', line)]
            text += "\n".join(["", f"== {path.relative_to(self.directory)}", *lines[-LOG_LINE_COUNT:]])
        return text
