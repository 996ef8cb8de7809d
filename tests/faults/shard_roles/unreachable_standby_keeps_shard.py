#!/usr/bin/python3 -B
"""GATEWAY-2: a shard must resume within 3 s if its holder crashes and its standby has failed too.

The standby's host drops packets for its trunk port, as a wrong firewall rule does. 8 s later, the holder crashes and
restarts. The third gateway is healthy. --control leaves the port open.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.single_shard import SingleShardGroup
from fixture.system import run_command


def check_promise():
    group = SingleShardGroup()
    rules = f"type filter hook input priority 0; tcp dport 4703 {'accept' if IS_CONTROL else 'drop'};"
    run_command("nft -f -", group.standby_host, input=f"table inet fault {{ chain input {{ {rules} }}; }}")
    # The operator still reads the counters.
    run_command("nft insert rule inet fault input ip saddr 10.0.0.200 accept", group.standby_host)
    time.sleep(8)
    return group.check_resumption(lambda: group.restart_service(group.holder_host, "gateway", signal.SIGKILL, 1))


run_test(check_promise)
