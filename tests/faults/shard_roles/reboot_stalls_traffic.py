#!/usr/bin/python3 -B
"""MAINT-1: SIGTERM of a server or gateway delays a packet by at most 200 ms more than the channel's round trip.

At a host's shutdown, systemd stops all units at once unless they are ordered. The test stops core-2's server, gateway
and BIRD in the order that packaging/systemd gives. --control stops BIRD last, as After=bird.service would.
"""

import re
import signal
import time
from pathlib import Path

from fixture.routed_group import Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message

# The round trip is below 5 ms.
MAX_DELAY_S = 0.205


def test_shutdown():
    unit_text = Path("packaging/systemd/stackbond-gateway.service.in").read_text()
    is_ordered = IS_CONTROL or re.search(r"^After=.*\bbird", unit_text, re.MULTILINE)
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    shard_id = deployment.read_placement()["core-2"][0][0]
    streams = open_stream_pair("farm", deployment.add_site("farm", f"--address 100.64.{8 * shard_id - 1}.200")[0])
    traffic = Traffic(streams)
    time.sleep(2)
    for service in ("gateway", "server") if is_ordered else ("gateway", "server", "bird"):
        deployment.signal_service("core-2", service, signal.SIGTERM)
    for service in "gateway", "server":
        deployment.processes["core-2", service].wait(50)
    deployment.stop_service("core-2", "bird")
    time.sleep(2)
    traffic.stop_traffic(3)
    for stream in streams:
        log_message(stream.format_summary())
    bundle = deployment.query_ctl("show bundle farm")
    lost_count = sum(
        bundle[direction][key] for direction in ("up", "down") for key in ("lost_packets", "queue_dropped_packets")
    )
    missing_count = sum(len(stream.list_missing_numbers()) for stream in streams)
    delay_s = max(stream.get_longest_delay() for stream in streams)
    return delay_s <= MAX_DELAY_S and missing_count == 0, (
        f"expected: no missing packet and a delay of at most {MAX_DELAY_S} s; got: {missing_count} missing, a delay of "
        f"{delay_s:.3f} s, and {lost_count} counted as lost since the agent's start"
    )


run_test(test_shutdown)
