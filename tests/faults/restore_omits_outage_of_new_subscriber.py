#!/usr/bin/python3 -B
"""COUNT-1, COUNT-6: a packet that the core sent to a failed gateway is in a counter or in a listed outage.

A subscriber is newer than the backup, and the first of its shard. Two hosts fail with their disks; they were its owner,
holder and standby. The operator restores the backup. With --control the backup has the site's counters.
"""

import shutil
import signal
import time

from fixture.routed_group import CORE_NAMES, Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import wait_until


def restart_exited_services(deployment, services):
    """Does what systemd does. Returns whether none of `services` has exited."""
    exited_services = [service for service in services if deployment.processes[service].poll() is not None]
    for service in exited_services:
        deployment.start_service(*service)
    return not exited_services


def check_promise():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    address = deployment.add_site("site-0", "--address 100.64.3.9")[0]
    holder = deployment.get_holder("site-0")
    shard_id = deployment.query_ctl("show bundle site-0")["shard_id"]
    other_host = next(name for name, (_, shard_ids) in deployment.read_placement().items() if shard_id in shard_ids)
    deployment.ctl_host = next(name for name in CORE_NAMES if name not in (holder, other_host))
    # This moves the bundle to the holder's host.
    for command in "drain", "undrain":
        for host in deployment.ctl_host, other_host:
            deployment.run_ctl(f"{command} {host}")
    if IS_CONTROL:
        deployment.run_ctl("subscriber usage")
        deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    _, downstream = open_stream_pair("site-0", address, packet_rate=50)
    traffic = Traffic([downstream])
    time.sleep(2)
    for service in "ledger", "gateway", "server":
        for host in holder, other_host:
            deployment.stop_service(host, service, signal.SIGKILL)
    time.sleep(5)
    for host in holder, other_host:
        shutil.rmtree(WORK_DIRECTORY / f"{host}.ledger.state")
        deployment.start_service(host, "ledger")
    stopped_options = f"--stopped 10.0.0.{holder[-1]} --stopped 10.0.0.{other_host[-1]}"
    result = deployment.try_ctl(f"ledger restore {WORK_DIRECTORY}/backup {stopped_options}")
    print(result.stdout, result.stderr)
    services = [(host, service) for host in CORE_NAMES for service in ("server", "gateway")]
    wait_until(
        "site-0 has service", lambda: restart_exited_services(deployment, services) and deployment.can_ping("site-0")
    )
    time.sleep(6)
    traffic.stop_traffic(3)
    print(downstream.format_summary())
    bundle = deployment.query_ctl("show bundle site-0")
    counted_count = bundle["down"]["lost_packets"] + bundle["down"]["queue_dropped_packets"]
    uncounted_count = len(downstream.list_missing_numbers()) - counted_count
    outages = bundle["gateway_outages"]
    return uncounted_count <= 0 or bool(outages), (
        f"expected a listed outage for {uncounted_count} uncounted packets; got gateway_outages={outages}, "
        f"gateway_failovers={bundle['gateway_failovers']}"
    )


run_test(check_promise)
