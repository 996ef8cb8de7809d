#!/usr/bin/env python3
"""Times stackbondctl's import, listing, changes, backup and address history against a new etcd cluster on loopback."""

import argparse
import base64
import contextlib
import ipaddress
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        ports = [listener.getsockname()[1] for listener in listeners]
    return ports


@contextlib.contextmanager
def run_ledger(directory: Path, member_count: int) -> Iterator[list[str]]:
    """Yields the client endpoints."""
    addresses = [f"127.0.0.1:{port}" for port in find_free_ports(2 * member_count)]
    clients, peers = addresses[:member_count], addresses[member_count:]
    cluster = ",".join(f"m{index}=http://{peer}" for index, peer in enumerate(peers))
    with contextlib.ExitStack() as stack:
        for index, (client, peer) in enumerate(zip(clients, peers)):
            arguments = ["etcd", f"--name=m{index}", f"--data-dir={directory}/m{index}", f"--initial-cluster={cluster}",
                         f"--listen-client-urls=http://{client}", f"--advertise-client-urls=http://{client}",
                         f"--listen-peer-urls=http://{peer}", f"--initial-advertise-peer-urls=http://{peer}",
                         "--heartbeat-interval=25", "--election-timeout=200", "--pre-vote", "--backend-batch-limit=500"]
            stack.callback(stack.enter_context(subprocess.Popen(arguments, stderr=subprocess.DEVNULL)).kill)
        yield clients


def create_key() -> str:
    return base64.b64encode(os.urandom(32)).decode()


def write_subscribers(path: Path, count: int) -> None:
    """Every subscriber has a rate plan, and every tenth a routed prefix."""
    with path.open("w") as file:
        file.write("name,public_key,down_mbps,up_mbps,routed_prefixes\n")
        for index in range(count):
            prefix = f"{ipaddress.ip_address('172.16.0.0') + index // 10 * 8}/29" if index % 10 == 0 else ""
            file.write(f"site-{index},{create_key()},100,20,{prefix}\n")


def write_addresses(path: Path, count: int, first_address: ipaddress.IPv4Address) -> None:
    path.write_text("name,address\n" + "".join(f"site-{index},{first_address + index}\n" for index in range(count)))


def measure_commands(program: Path, directory: Path, count: int, member_count: int, renumbering_count: int) -> None:
    def run_command(*arguments: str) -> float:
        start_time = time.monotonic()
        subprocess.run([program, "--config", "ctl.toml", *arguments], cwd=directory, check=True,
                       stdout=subprocess.DEVNULL)
        return time.monotonic() - start_time

    write_subscribers(directory / "sites.csv", count)
    with run_ledger(directory, member_count) as endpoints:
        config = f"version = 1\ngroup_key_file = 'group.key'\n[ledger]\nendpoints = {endpoints}\n"
        (directory / "ctl.toml").write_text(config)
        run_command("key", "generate", "group.key")
        run_command("pool", "add", "100.64.0.0/10", "--ipv6", "2001:db8::/32", "--gateway", "1")
        commands = {"import": ["import", "sites.csv"], "repeated import": ["import", "sites.csv"], "list": ["list"],
                    "page": ["list", "--after", str(count // 2), "--limit", "1000"], "export": ["export"],
                    "set": ["set", "site-1", "--down-mbps", "50"], "add": ["add", "one", "--public-key", create_key()],
                    "add with prefix": ["add", "two", "--public-key", create_key(), "--routed-prefixes", "10.0.0.0/28"]}
        print(f"{count} subscribers:")
        for name, arguments in commands.items():
            print(f"  {name} {run_command('subscriber', *arguments):.2f} s", flush=True)
        import_end_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        first_address = ipaddress.IPv4Address("100.64.0.16")
        for index in range(1, 1 + renumbering_count):
            write_addresses(directory / "sites.csv", count, first_address + index * count)
            run_command("subscriber", "import", "sites.csv")
        commands = {"lookup": ["address", "history", str(first_address + count // 2), "--at", import_end_time],
                    "IPv6 lookup": ["address", "history", "2001:db8:0:100::1"], "prune": ["history", "prune"],
                    "backup": ["ledger", "backup", "backup"]}
        for name, arguments in commands.items():
            print(f"  {name} {run_command(*arguments):.2f} s", flush=True)
        for name in "backup", "m0/member/snap/db":
            print(f"  {name} has {(directory / name).stat().st_size >> 20} MiB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", type=int, nargs="*", default=[40_000, 400_000])
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--renumberings", type=int, default=0, help="each adds one past binding per subscriber")
    parser.add_argument("--program", type=Path, default=Path(__file__).parent / "../build/release/bin/stackbondctl")
    arguments = parser.parse_args()
    for count in arguments.counts:
        with tempfile.TemporaryDirectory() as directory:
            measure_commands(arguments.program.resolve(), Path(directory), count, arguments.members,
                             arguments.renumberings)


if __name__ == "__main__":
    main()
