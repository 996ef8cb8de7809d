#!/usr/bin/python3 -B
"""A change of a subscriber's routed prefixes must not lose packets for an address that is routed before and after it.

On the guide's deployment, the core sends 4,000 packets per second to 203.0.113.1 and as many to 2001:db8:1ff::1.
Case 1 replaces another prefix of the subscriber 20 times. Case 2 narrows the two prefixes of these addresses 4 times.
--control runs as many commands, which name the prefixes that are already set.
"""

import time

from fixture.recorded_group import Deployment, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, run_test

USED_PREFIXES = "203.0.113.0/26 2001:db8:1ff::/56"
OTHER_PREFIXES = " ".join(f"203.0.113.{192 + 4 * index}/30" for index in range(6))


def check_promise():
    group = Deployment(1)
    group.run_in_namespace("site-0", "ip address add 203.0.113.1/32 dev lo; ip address add 2001:db8:1ff::1/128 dev lo")
    group.sites[0] |= {"address": "203.0.113.1", "ipv6_address": "2001:db8:1ff::1"}
    flows = [group.create_flow(0, "down", 4000, (200,), is_ipv6) for is_ipv6 in (False, True)]

    def set_prefixes(prefix_lists):
        for prefixes in prefix_lists:
            group.run_ctl("subscriber", "set", "site-0", "--routed-prefixes", prefixes)
            time.sleep(0.5)

    cases = {
        "another prefix": [f"{USED_PREFIXES} {OTHER_PREFIXES} 203.0.113.{64 + 4 * index}/30" for index in range(21)],
        "narrower prefix": [f"203.0.113.0/{26 + index} 2001:db8:1ff::/{56 + index}" for index in range(5)],
    }
    results = []
    for name, (first, *later) in cases.items():
        set_prefixes([first])
        time.sleep(2)
        streams, _, (counters, _) = record_trigger(
            group, flows, lambda: set_prefixes([first] * len(later) if IS_CONTROL else later), tail_s=1
        )
        sent_count = sum(len(stream.send_times) for stream in streams)
        missing_count = sum(len(stream.list_missing_numbers()) for stream in streams)
        print(f"{name}: changes={len(later)} sent={sent_count} missing={missing_count} counters={counters}")
        results.append((name, missing_count, sent_count - sum_packet_counters(counters)))
    got = ", ".join(f"{missing} missing, {uncounted} in no counter ({name})" for name, missing, uncounted in results)
    return (not any(missing for _, missing, _ in results), f"expected 0 missing packets; got {got}")


run_test(check_promise)
