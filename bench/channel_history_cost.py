#!/usr/bin/python3
"""Measures the disk space, CPU time and memory that Prometheus needs for the channels' history.

The samples are generated: each site has four channels with uneven traffic, noisy round trips and some loss. The series
are those of a server's /metrics/channels.
"""

import argparse
import json
import os
import random
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

CHANNELS_PER_SITE = 4
SCRAPE_INTERVAL_S = 60
# 60 Gbit/s over 160,000 channels, all day.
MEAN_BYTES_PER_SCRAPE = 60e9 / 8 / 160_000 * SCRAPE_INTERVAL_S


class Channel:
    def __init__(self, site_index: int, channel_index: int) -> None:
        self.labels = f'{{subscriber_id="{site_index + 1}",channel="{channel_index}"}}'
        self.mean_bytes = MEAN_BYTES_PER_SCRAPE * random.lognormvariate(-1.125, 1.5)
        self.rtt_ms = random.choice([20, 35, 60, 620])
        self.totals = [0, 0, 0, 0]

    def format_samples(self, suffix: str = "") -> str:
        """Advances the channel by one scrape interval."""
        down_bytes = 100 + self.mean_bytes * random.expovariate(1)
        for index, value in enumerate([down_bytes, 0.08 * down_bytes, down_bytes / 1200, down_bytes / 1200 * 0.005]):
            self.totals[index] += round(value)
        values = dict(zip(["down_bytes_total", "up_bytes_total", "down_datagrams_total", "lost_datagrams_total"],
                          map(float, self.totals)))
        values["up"] = int(random.random() > 0.005)
        values["rtt_seconds"] = round(self.rtt_ms + random.expovariate(1 / 5)) / 1000
        values["capacity_bytes_per_second"] = 125 * round(random.gauss(25_000, 1_000))
        return "".join(f"stackbond_channel_{name}{self.labels} {value}{suffix}\n" for name, value in values.items())


def make_channels(site_indexes: range) -> list[Channel]:
    return [Channel(site_index, index) for site_index in site_indexes for index in range(CHANNELS_PER_SITE)]


def print_disk_size(directory: Path, site_count: int) -> None:
    sampled_site_count, block_hours = 100, 18
    channels = make_channels(range(sampled_site_count))
    with (directory / "samples.txt").open("w") as file:
        for time_s in range(0, block_hours * 3600, SCRAPE_INTERVAL_S):
            file.writelines(channel.format_samples(f" {time_s}") for channel in channels)
        file.write("# EOF\n")
    subprocess.run(["promtool", "tsdb", "create-blocks-from", "openmetrics", f"--max-block-duration={block_hours}h",
                    directory / "samples.txt", directory / "blocks"], check=True, capture_output=True)
    size = sum(path.stat().st_size for path in (directory / "blocks").rglob("*") if path.is_file())
    weekly_size = size * site_count / sampled_site_count * 7 * 24 / block_hours
    print(f"disk: {size / 1e6:.1f} MB for {sampled_site_count} sites and {block_hours} h, "
          f"so {weekly_size / 1e9:.1f} GB for {site_count} sites and 7 days", flush=True)


def start_exporter(site_count: int, server_count: int) -> int:
    """Serves each server's page under /INDEX, and returns the port."""
    channels = [make_channels(range(index, site_count, server_count)) for index in range(server_count)]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write("".join(channel.format_samples() for channel in channels[int(self.path[1:])]).encode())

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def print_ingestion_cost(directory: Path, site_count: int, server_count: int, scrape_count: int) -> None:
    exporter_port = start_exporter(site_count, server_count)
    targets = [{"targets": [f"127.0.0.1:{exporter_port}"],
                "labels": {"__metrics_path__": f"/{index}", "instance": str(index)}} for index in range(server_count)]
    job = {"job_name": "stackbond-channels", "scrape_interval": f"{SCRAPE_INTERVAL_S}s", "static_configs": targets}
    (directory / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    process = subprocess.Popen(["prometheus", "--config.file", directory / "prometheus.yml", "--storage.tsdb.path",
                                directory / "store", "--web.listen-address", address], stderr=subprocess.DEVNULL)

    def read_usage() -> dict[str, float]:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as response:
            lines = response.read().decode().splitlines()
        return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line[0] != "#")}

    try:
        # The first scrape creates the series.
        time.sleep(SCRAPE_INTERVAL_S + 15)
        first = read_usage()
        time.sleep(scrape_count * SCRAPE_INTERVAL_S)
        last = read_usage()
    finally:
        process.kill()
        process.wait()
    cpu_seconds = last["process_cpu_seconds_total"] - first["process_cpu_seconds_total"]
    print(f"Prometheus: {last['prometheus_tsdb_head_series']:.0f} series, "
          f"{cpu_seconds / scrape_count / SCRAPE_INTERVAL_S:.3f} of {os.cpu_count()} cores, "
          f"{last['process_resident_memory_bytes'] / 1e9:.1f} GB resident", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=40_000)
    parser.add_argument("--servers", type=int, default=24)
    parser.add_argument("--scrapes", type=int, default=4, help="over how many scrapes the CPU time is measured")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print_disk_size(Path(directory), arguments.sites)
        print_ingestion_cost(Path(directory), arguments.sites, arguments.servers, arguments.scrapes)


if __name__ == "__main__":
    main()
