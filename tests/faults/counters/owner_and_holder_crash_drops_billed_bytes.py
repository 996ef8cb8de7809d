#!/usr/bin/python3 -B
"""`down_bytes` must include what the site has received, if its owner and its shard's holder crash together.

That happens when they share a host. The core sends one site 6 Mbit/s, and each round has another phase of the
standby's copies. The script stops at the first shortfall. --control crashes only the holder.
"""

from fixture.recorded_group import Lab, record_trigger
from fixture.runner import IS_CONTROL, run_test


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    flow = lab.create_flow(0, "down", 500)
    for round_index in range(3):
        lab.wait_for_standbys()
        faults = [{"kind": "gateway_crash", "gateway": lab.get_holder_index(0), "duration_s": 3}]
        if not IS_CONTROL:
            faults.append({"kind": "server_crash", "servers": [lab.get_owner_index(0)], "duration_s": 3})
        (stream,), _, (counters,) = record_trigger(
            lab, [flow], lambda: lab.apply_faults(*faults), lead_s=2 + 0.17 * round_index
        )
        missing_byte_count = max(0, stream.sum_received_bytes() - counters["bytes"])
        if missing_byte_count:
            break
    return missing_byte_count == 0, f"expected 0 received bytes missing in delivered_bytes; got {missing_byte_count}"


run_test(check_promise)
