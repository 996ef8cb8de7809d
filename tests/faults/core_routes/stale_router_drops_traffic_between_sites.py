#!/usr/bin/python3 -B
"""MAINT-1, GATEWAY-14: sites must reach each other after a gateway's drain, also if a router has failed earlier.

BIRD is killed on router-1, whose kernel keeps its routes, and the Internet uses only router-2. The holder of the
receiving site is drained 3 s later. --control stops that BIRD with SIGTERM, which removes the routes.
"""

import signal
import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, compare_values, run_test


def check_promise():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    placement = deployment.read_placement()

    def add_site(shard_id):
        name = f"site-{shard_id}"
        return name, deployment.add_site(name, f"--address 100.64.{8 * shard_id - 1}.200")[0]

    receiver = add_site(placement["core-3"][0][0])
    senders = [("internet", INTERNET_ADDRESS), *(add_site(placement[host][0][0]) for host in ("core-1", "core-2"))]
    streams = [Stream(*sender, *receiver, packet_rate=100) for sender in senders]
    deployment.route_through(["router-2"])
    deployment.stop_service("router-1", "bird", signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    time.sleep(2)
    traffic = Traffic(streams)
    time.sleep(1)
    deployment.run_ctl("drain core-3-gateway")
    time.sleep(15)
    traffic.stop_traffic(3)
    status = deployment.try_ctl("status")
    print(*(stream.format_summary() for stream in streams), sep="\n")
    print(f"{status.stdout}exit status {status.returncode}")
    print(deployment.query_ctl(f"show bundle {receiver[0]}")["down"])
    return compare_values([0] * len(streams), [len(stream.list_missing_numbers()) for stream in streams])


run_test(check_promise)
