#!/usr/bin/python3 -B
"""MON-9: the increase of a gateway's counter in Prometheus is the traffic of that time.

The server and the gateway crash together after a scrape, and the site goes offline. With --control they stop cleanly.
"""

import signal
import subprocess
import time

from fixture.prometheus import query_api, start_prometheus
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import try_command, wait_until

SERIES = 'stackbond_gateway_delivered_bytes_total{shard="1",direction="up"}'


def list_samples():
    results = query_api("query", query=SERIES + "[5m]")["result"]
    return [float(value) for result in results for _, value in result["values"]]


def check_increase():
    group = Group(WORK_DIRECTORY)
    group.add_subscriber("farm")
    group.start_site("farm")
    wait_until("the site has service", lambda: group.has_service("farm"))
    try_command("ping -q -f -l 20 -w 5 -s 1400 198.18.0.1", "farm")
    subprocess.Popen("ip netns exec farm ping -q -i 0.02 198.18.0.1".split(), stderr=subprocess.DEVNULL)
    start_prometheus(group)
    time.sleep(5)
    wait_until("Prometheus has 2 samples", lambda: len(list_samples()) >= 2, 50)
    for name in ("agent-farm", "server", "gateway"):
        group.stop_process(name, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    for name in ("gateway", "server"):
        group.start_again(name)
    wait_until("Prometheus has 3 samples", lambda: len(list_samples()) >= 3, 50)
    increase = float(query_api("query", query=f"increase({SERIES}[1m])")["result"][0]["value"][1])
    return increase < 300_000, format_result("under 300,000 bytes", f"{increase:.0f} from {list_samples()}")


run_test(check_increase)
