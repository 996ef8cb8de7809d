#!/usr/bin/env python3
"""Measures the HTTP API over TLS against a new etcd cluster on loopback. The group has no servers."""

import argparse
import concurrent.futures
import http.client
import json
import re
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from subscriber_import import create_key, find_free_ports, run_ledger, write_subscribers


class Client:
    def __init__(self, port: int, certificate_path: Path, token: str) -> None:
        context = ssl.create_default_context(cafile=certificate_path)
        self.connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def time_request(self, method: str, path: str, body: object = None) -> float:
        start_time = time.monotonic()
        headers = self.headers | ({"Idempotency-Key": create_key()} if body else {})
        self.connection.request(method, path, json.dumps(body) if body else None, headers)
        response = self.connection.getresponse()
        content = response.read()
        if response.status not in (200, 201):
            raise RuntimeError(f"{method} {path} has the status {response.status}: {content!r}")
        return time.monotonic() - start_time


def measure_rate(title: str, clients: list[Client], send_request: Callable[[Client, int], float]) -> None:
    duration_s = 5
    start_time = time.monotonic()

    def run_client(index: int) -> list[float]:
        latencies: list[float] = []
        while time.monotonic() < start_time + duration_s:
            latencies.append(send_request(clients[index], len(latencies) * len(clients) + index))
        return latencies

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        latencies = sorted(sum(executor.map(run_client, range(len(clients))), []))
    print(f"  {title}, {len(clients)} connections: {len(latencies) / (time.monotonic() - start_time):.0f}/s, "
          f"median {1000 * latencies[len(latencies) // 2]:.1f} ms, maximum {1000 * latencies[-1]:.0f} ms", flush=True)


def measure_requests(clients: list[Client], count: int) -> None:
    for selected in clients[:1], clients:
        measure_rate("PATCH", selected, lambda client, index: client.time_request(
            "PATCH", f"/v1/subscribers/site-{index * 7919 % count}", {"down_mbps": 10 + len(selected)}))
        measure_rate("PUT of a new name", selected, lambda client, index: client.time_request(
            "PUT", f"/v1/subscribers/new-{len(selected)}-{index}", {"public_key": create_key()}))
    for path in "subscribers/site-1", "subscribers?limit=1000", "sites?limit=100", "search?text=site-12", "status":
        print(f"  GET /v1/{path}: {1000 * clients[0].time_request('GET', '/v1/' + path):.0f} ms", flush=True)


def measure_api(program: Path, directory: Path, count: int, connection_count: int) -> None:
    def run_command(*arguments: str | Path) -> str:
        return subprocess.run(arguments, cwd=directory, check=True, capture_output=True, text=True).stdout

    write_subscribers(directory / "sites.csv", count)
    run_command(*"openssl req -x509 -newkey ed25519 -nodes -keyout api.key -out api.crt -subj /CN=api".split(),
                "-addext", "subjectAltName=IP:127.0.0.1")
    ctl = [str(program), "--config", "ctl.toml"]
    with run_ledger(directory, 3) as endpoints:
        config = f"version = 1\ngroup_key_file = 'group.key'\n[ledger]\nendpoints = {endpoints}\n"
        (directory / "ctl.toml").write_text(config)
        run_command(*ctl, "key", "generate", "group.key")
        run_command(*ctl, "pool", "add", "100.64.0.0/10", "--ipv6", "2001:db8::/32")
        run_command(*ctl, "subscriber", "import", "sites.csv")
        token = json.loads(run_command(*ctl, *"--json api-token add billing --role provision".split()))["token"]
        port = find_free_ports(1)[0]
        options = f"web --listen 127.0.0.1:{port} --tls-certificate api.crt --tls-key api.key".split()
        start_time = time.monotonic()
        with subprocess.Popen([*ctl, *options], cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as web:
            try:
                assert web.stdout and web.stdout.readline().startswith(b"serving")
                print(f"{count} subscribers:\n  start: {time.monotonic() - start_time:.1f} s", flush=True)
                measure_requests([Client(port, directory / "api.crt", token) for _ in range(connection_count)], count)
                print("  memory:", *re.findall(r"VmHWM:\s*(.*)", Path(f"/proc/{web.pid}/status").read_text()))
            finally:
                web.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("count", type=int, nargs="?", default=400_000)
    parser.add_argument("--connections", type=int, default=16)
    parser.add_argument("--program", type=Path, default=Path(__file__).parent / "../build/release/bin/stackbondctl")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_api(arguments.program.resolve(), Path(directory), arguments.count, arguments.connections)


if __name__ == "__main__":
    main()
