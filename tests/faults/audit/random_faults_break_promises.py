#!/usr/bin/python3 -B
"""The record of uneven traffic must agree with every promise while random faults overlap in the guide's deployment.

Meanwhile clients change subscribers, a profile, a data cap, a restriction and a rate plan. With --zones, whole zones
fail too, and a delay between them needs more than three CPUs.

Each round prints its faults. `--faults` repeats such a line, and may name the `holder`, `owner` or `standby` of site-0.
--control applies no fault.
"""

import argparse
import random
from collections import Counter

from fixture.audit_faults import draw_faults, parse_faults
from fixture.audit_group import AuditGroup
from fixture.audit_management import ManagedAudit
from fixture.audit_zones import ZonedAuditGroup
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--load", type=float, default=1, help="a factor for the packet rates")
    parser.add_argument("--hosts", type=int, default=3)
    parser.add_argument("--zones", type=float, metavar="RTT_MS", help="two points of presence, this far apart")
    parser.add_argument("--fault-counts", type=int, nargs=2, default=(1, 3), help="the range of each round's")
    parser.add_argument("--faults", nargs="+", help="one argument per round, in place of random faults")
    options, _ = parser.parse_known_args()
    group = AuditGroup(host_count=options.hosts) if options.zones is None else ZonedAuditGroup(options.zones / 1000)
    audit = ManagedAudit(group, options.load, options.seed)
    generator = random.Random(options.seed)
    rounds = [parse_faults(text) for text in options.faults or []] or [
        draw_faults(generator, audit.group, generator.randint(*options.fault_counts)) for _ in range(options.rounds)
    ]
    kinds = Counter(item.kind for faults in rounds for item in audit.run_round([] if IS_CONTROL else faults))
    print(f"{len(rounds)} rounds, {audit.sent_count} packets, of which {audit.missing_count} are missing")
    print(audit.format_request_counts())
    return not kinds, format_result("no violation", dict(kinds))


run_test(check_promise)
