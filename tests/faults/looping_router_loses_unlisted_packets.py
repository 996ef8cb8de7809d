#!/usr/bin/python3 -B
"""What a router without the group's routes loses is in a listed outage, also if it returns the probes by a detour.

BIRD on router-1 restarts, and the Internet stops using that router 0.2 s later. Until then router-1 returns the pools'
packets to the Internet, whose hash sends some flows to router-2 and loops the others. --control gives router-1
permanent discard routes for the pools.
"""

from fixture.audit_checks import check_counters
from fixture.audit_faults import parse_faults
from fixture.audit_rounds import Audit, create_sites
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.system import run_command


def check_promise() -> tuple[bool, str]:
    audit = Audit(create_sites(2)[:3])
    run_command("nft flush chain inet provider loops", "internet")
    for prefix in ("100.64.0.0/16", "2001:db8:100::/40") if IS_CONTROL else ():
        run_command(f"ip route add blackhole {prefix} metric 4000", "router-1")
    record, _ = audit.record_round(parse_faults("restart:router-1/bird:0.5@0"))
    texts = [violation.text for violation in check_counters(record) if violation.kind == "uncounted"]
    return not texts, format_result("no uncounted packet", str(texts))


run_test(check_promise, Expected.INTERMITTENT_FAILURE)
