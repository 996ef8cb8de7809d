#!/usr/bin/python3 -B
"""`down_bytes` must include what the site has received, if a gateway loses its routes while the owners keep running.

The core sends six sites 6 Mbit/s each. In each round one gateway loses its routes or its core link for 3 s, at another
phase of the owners' 500 ms checkpoints. The script stops at the first shortfall. --control crashes the gateway
instead, which is the worse fault and keeps the bytes.
"""


from fixture.recorded_group import Lab, record_trigger
from fixture.runner import IS_CONTROL, run_test

SITE_COUNT = 6


def check_promise():
    lab = Lab([["dsl", "dsl"]] * SITE_COUNT)
    flows = [lab.create_flow(index, "down", 500) for index in range(SITE_COUNT)]
    missing_byte_counts = []
    for round_index in range(3 if IS_CONTROL else 10):
        lead_s = 2 + 0.17 * (round_index % 3)
        fault = {"kind": "gateway_partition", "peers": "core"} if round_index % 2 else {"kind": "gateway_route_loss"}
        fault = ({"kind": "gateway_crash"} if IS_CONTROL else fault) | {
            "gateway": round_index // 2 % 2,
            "duration_s": 3,
        }
        lab.wait_for_standbys()
        streams, _, counter_rows = record_trigger(lab, flows, lambda: lab.apply_faults(fault), lead_s, tail_s=5)
        shortfalls = [
            max(0, stream.sum_received_bytes() - counters["bytes"]) for stream, counters in zip(streams, counter_rows)
        ]
        print(f"{fault['kind']}: received bytes of each site that are not in delivered_bytes: {shortfalls}")
        missing_byte_counts.append(sum(shortfalls))
        if any(shortfalls):
            break
    return (
        not any(missing_byte_counts),
        f"expected 0 received bytes missing in delivered_bytes; got {missing_byte_counts}",
    )


run_test(check_promise)
