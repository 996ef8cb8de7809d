#!/usr/bin/python3 -B
"""COUNT-1, COUNT-6: a packet that the core sent to a failed gateway is in a counter or in a listed outage.

The holder of a site's shard crashes together with two ledger members, and the operator restores a backup.
"""

import shutil
import signal
import time
from functools import partial

from fixture.routed_group import CORE_NAMES, Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_cases
from fixture.system import wait_until


def restart_exited_services(deployment, services):
    """Does what systemd does. Returns whether none of `services` has exited."""
    exited_services = [service for service in services if deployment.processes[service].poll() is not None]
    for service in exited_services:
        deployment.start_service(*service)
    return not exited_services


def start_traffic(address):
    _, downstream = open_stream_pair("site-0", address, packet_rate=50)
    traffic = Traffic([downstream])
    time.sleep(2)
    return traffic, downstream


def fail_holder(deployment):
    """With --control the members keep their disks, so no restore is needed."""
    address = deployment.add_site("site-0", "--address 100.64.3.9")[0]
    holder = deployment.get_holder("site-0")
    deployment.ctl_host, other_host = (name for name in CORE_NAMES if name != holder)
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    traffic, downstream = start_traffic(address)
    for host, service in (holder, "ledger"), (other_host, "ledger"), (holder, "gateway"):
        deployment.stop_service(host, service, signal.SIGKILL)
    time.sleep(5)
    for host in holder, other_host:
        if not IS_CONTROL:
            shutil.rmtree(WORK_DIRECTORY / f"{host}.ledger.state")
        deployment.start_service(host, "ledger")
    if not IS_CONTROL:
        print(deployment.run_ctl(f"ledger restore {WORK_DIRECTORY}/backup --stopped 10.0.0.{holder[-1]}"))
    services = [(host, service) for host in CORE_NAMES for service in ("server", "gateway")]
    services.remove((holder, "gateway"))
    return traffic, downstream, services


def fail_hosts_of_new_subscriber(deployment):
    """The subscriber is newer than the backup, and the first of its shard. Its owner, holder and standby fail.

    With --control the backup has the site's counters.
    """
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
    traffic, downstream = start_traffic(address)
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
    return traffic, downstream, [(host, service) for host in CORE_NAMES for service in ("server", "gateway")]


def check_outages(fail_and_restore):
    """`fail_and_restore` returns the traffic, its stream, and the services that systemd would restart."""
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    traffic, downstream, services = fail_and_restore(deployment)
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


CASES = {
    "restore_omits_gateway_outage": partial(check_outages, fail_holder),
    "restore_omits_outage_of_new_subscriber": partial(check_outages, fail_hosts_of_new_subscriber),
}
run_cases(CASES)
