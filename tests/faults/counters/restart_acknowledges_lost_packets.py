#!/usr/bin/python3 -B
"""ORDER-6, COUNT-7: an acknowledged upstream packet has reached the core, and a failure never overstates usage.

Ten sites in different shards send upstream from their pool address and from a routed prefix. The gateways of core-2 and
core-3 are killed together and started again, 8 times or twice with --short. With --single the one gateway gets
SIGTERM and is started again. The routers have a loose reverse path check, except with --control.
"""

import signal
import sys
import time

from fixture.routed_group import INTERNET_ADDRESS, PLAN, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message, run_command, wait_until

MAX_ROUND_COUNT = 2 if "--short" in sys.argv else 8
SITE_COUNT = 10


def test_restart():
    is_single = "--single" in sys.argv
    plan = PLAN
    for address in ("10.0.0.2", "10.0.0.3") if is_single else ():
        plan = plan.replace(
            f'"{address}", roles = ["ledger", "server", "gateway"]', f'"{address}", roles = ["ledger", "server"]'
        )
    gateway_count, failing_hosts = (1, ["core-1"]) if is_single else (3, ["core-2", "core-3"])
    deployment = Deployment(plan)
    deployment.start_group()
    deployment.wait_for_placement(gateway_count)
    for router in deployment.router_names:
        run_command(f"sysctl -q net.ipv4.conf.all.rp_filter={0 if IS_CONTROL else 2}", router)
    placement = deployment.read_placement()
    shard_ids = [
        shard_id
        for shard_id in range(32, 0, -1)
        if is_single or shard_id not in placement["core-1"][0] + placement["core-1"][1]
    ][:SITE_COUNT]
    sources = {}
    for index, shard_id in enumerate(shard_ids):
        site = f"site-{shard_id}"
        address, _ = deployment.add_site(
            site, f"--address 100.64.{8 * shard_id - 1}.200 --routed-prefixes 203.0.113.{16 * index}/28"
        )
        run_command(f"ip address add 203.0.113.{16 * index + 1} dev lo", site)
        sources[site] = address, f"203.0.113.{16 * index + 1}"

    def read_counters():
        return {
            site: wait_until(f"the counters of {site}", lambda: deployment.query_ctl(f"show bundle {site}").get("up"))
            for site in sources
        }

    def count_filtered_packets():
        return sum(
            int(run_command("nstat --ignore --zeros --noupdate TcpExtIPReversePathFilter", router).split()[2])
            for router in deployment.router_names
        )

    time.sleep(3)
    excess_count = excess_bytes = 0
    for round_index in range(MAX_ROUND_COUNT):
        before, filtered_count = read_counters(), count_filtered_packets()
        streams = {
            site: [Stream(site, source, "internet", INTERNET_ADDRESS, packet_rate=100) for source in addresses]
            for site, addresses in sources.items()
        }
        traffic = Traffic([stream for site_streams in streams.values() for stream in site_streams])
        time.sleep(1)
        for host in failing_hosts:
            deployment.signal_service(host, "gateway", signal.SIGTERM if is_single else signal.SIGKILL)
        for host in failing_hosts:
            deployment.processes[host, "gateway"].wait(50)
        time.sleep(0.2 if is_single else 3)
        for host in failing_hosts:
            deployment.start_service(host, "gateway")
        time.sleep(3 if is_single else 0)
        traffic.stop_traffic(3)
        deployment.wait_for_placement(gateway_count, stable_s=1 if is_single else 4)
        after = read_counters()
        for site, site_streams in streams.items():
            received_count = sum(len(stream.arrivals) for stream in site_streams)
            change = {
                key: after[site][key] - before[site][key]
                for key in ("delivered_packets", "delivered_bytes", "lost_packets")
            }
            if change["delivered_packets"] > received_count:
                excess_count += change["delivered_packets"] - received_count
                excess_bytes += change["delivered_bytes"] - received_count * site_streams[0].ip_size
                log_message(
                    f"{site}: sent {sum(len(stream.send_times) for stream in site_streams)}, the Internet received "
                    f"{received_count}, show bundle adds {change}"
                )
        log_message(
            f"round {round_index + 1}: the routers' reverse path check dropped "
            f"{count_filtered_packets() - filtered_count} packets, including probes"
        )
        if excess_count:
            break
    return excess_count == 0, (
        f"expected: no packet counted as delivered that did not arrive; got: {excess_count} such packets and "
        f"{excess_bytes} "
        f"such bytes in {round_index + 1} rounds"
    )


run_test(test_restart)
