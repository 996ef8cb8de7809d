#!/usr/bin/python3 -B
"""An upstream packet that is acknowledged and counted as delivered must have reached the core.

The core's interface drops 1% of the subscriber's packets at random, and no probe. --control drops none.
"""

import time

from fixture.recorded_group import Lab, record_trigger
from fixture.runner import IS_CONTROL, Expected, run_test


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    rule = f"ip daddr {lab.core['address']} numgen random mod 100 < {0 if IS_CONTROL else 1} drop"

    def drop_packets():
        lab.run_in_namespace(
            lab.core["namespace"],
            "nft 'table netdev loss { chain input { type filter hook ingress "
            f"device eth0 priority 0; {rule}; }}; }}'",
        )
        time.sleep(10)
        lab.run_in_namespace(lab.core["namespace"], "nft delete table netdev loss")

    (stream,), _, (counters,) = record_trigger(lab, [lab.create_flow(0, "up", 600)], drop_packets)
    received_count = len(stream.arrival_numbers)
    print(f"sent={len(stream.send_times)} received={received_count} counters={counters}")
    return (
        counters["delivered"] <= received_count,
        f"expected delivered_packets of at most {received_count}; got {counters['delivered']}",
    )


run_test(check_promise, Expected.FAILURE)
