#!/usr/bin/python3 -B
"""COUNT-1: the agent of 15c68c6 can take the loss of its channels for its owner's failure. That loss must be counted.

Both channels of ten sites lose 70% of their packets for 120 s, in bursts of about ten. Every server is healthy. Each
missing packet must be in a counter, and each move in its bundle's epochs. --control runs this build's agent.
"""

from fixture.lossy_sites import record_lossy_sites
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise() -> tuple[bool, str]:
    record = record_lossy_sites((0.7, 120), correlation=2 / 3, uses_release_agent=not IS_CONTROL)
    errors = []
    for (site_name, direction), result in record.results.items():
        counters = record.bundles[site_name][direction]
        counted_loss = counters["lost_packets"] + counters["queue_dropped_packets"]
        unconfirmed_count = counters["lost_packets_by_reason"]["unconfirmed"]
        if not counted_loss - unconfirmed_count <= result["missing"] <= counted_loss or result["misordered"] > 0:
            errors.append(f"{site_name} {direction}: {result} and {counters}")
    listed_count = sum(epoch["reason"] == "stall" for bundle in record.bundles.values() for epoch in bundle["epochs"])
    move_count = record.server_counters["stall_moves"]
    print(*errors, sep="\n")
    return not errors and listed_count == move_count, format_result(
        f"0 flows whose counters differ from their loss, and {move_count} listed moves",
        f"{len(errors)} and {listed_count}",
    )


run_test(check_promise)
