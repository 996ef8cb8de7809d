#!/usr/bin/python3 -B
"""A boundary: `delivered` counts the upstream packets that left the gateway between two returned probes.

The core's interface first drops 1% of the subscriber's packets and no probe, which changes no input of the gateway.
Then it drops 5% of the probes, which their loss ratio must show. --control drops nothing.
"""

import json
import time

from fixture.recorded_group import Lab, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test

PROBE_LOSS_PERCENT = 0 if IS_CONTROL else 5


def check_promise() -> tuple[bool, str]:
    lab = Lab([["dsl", "dsl"]])

    def drop_packets(match: str, percent: int) -> int:
        """Returns the number of packets that it has dropped."""
        rule = f"{match} numgen random mod 100 < {percent} counter drop"
        chain = f"chain input {{ type filter hook ingress device eth0 priority 0; {rule}; }}"
        lab.run_in_namespace(lab.core["namespace"], f"nft 'table netdev loss {{ {chain}; }}'")
        time.sleep(8)
        # An earlier rule ends the drops, so that the counter is final.
        lab.run_in_namespace(lab.core["namespace"], "nft insert rule netdev loss input accept")
        table = lab.run_in_namespace(lab.core["namespace"], "nft -j list table netdev loss")
        lab.run_in_namespace(lab.core["namespace"], "nft delete table netdev loss")
        rule_json = json.loads(table)["nftables"][-1]["rule"]
        return next(int(part["counter"]["packets"]) for part in rule_json["expr"] if "counter" in part)

    def count_probes(key: str) -> int:
        gateways = lab.run_ctl("show", "gateways")["gateways"]
        return sum(path[key] for row in gateways for path in row.get("core_paths", []))

    dropped_counts = []
    (stream,), _, (counters,) = record_trigger(
        lab,
        [lab.create_flow(0, "up", 600)],
        lambda: dropped_counts.append(drop_packets(f"ip daddr {lab.core['address']}", 0 if IS_CONTROL else 1)),
    )
    written_count = len(stream.arrival_numbers) + dropped_counts[0]
    sent_count, lost_count = count_probes("sent_probes"), count_probes("lost_probes")
    drop_packets("udp dport 4707", PROBE_LOSS_PERCENT)
    time.sleep(0.5)
    sent_count, lost_count = count_probes("sent_probes") - sent_count, count_probes("lost_probes") - lost_count
    loss_percent = 100 * lost_count / sent_count if sent_count else -100
    return counters["delivered"] == written_count and abs(loss_percent - PROBE_LOSS_PERCENT) < 4, format_result(
        f"{written_count} delivered packets, and {PROBE_LOSS_PERCENT}% of the probes lost",
        f"{counters['delivered']}, of which the core dropped {dropped_counts[0]}, and {lost_count} of {sent_count}",
    )


run_test(check_promise)
