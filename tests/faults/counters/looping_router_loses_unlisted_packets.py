#!/usr/bin/python3 -B
"""What a router without the group's routes loses is in a listed outage, also if it returns the probes by a detour.

BIRD on router-1 restarts, and the Internet stops using that router 0.2 s later. Without its permanent discard
routes, router-1 would return the pools' packets to the Internet, whose hash sends some flows to router-2 and loops the
others. That loses packets only in some runs, so a pool's packet must also have no route while BIRD is stopped.
"""

import signal

from fixture.audit_checks import check_counters
from fixture.audit_faults import parse_faults
from fixture.audit_rounds import Audit, create_sites
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command, try_command


def check_promise() -> tuple[bool, str]:
    audit = Audit(create_sites(2)[:3])
    run_command("nft flush chain inet provider loops", "internet")
    record, _ = audit.record_round([] if IS_CONTROL else parse_faults("restart:router-1/bird:0.5@0"))
    texts = [violation.text for violation in check_counters(record) if violation.kind == "uncounted"]
    if not IS_CONTROL:
        audit.group.manager.stop_services("router-1/bird", signal.SIGTERM)
    for address in "100.64.255.254", "2001:db8:1ff::1":
        texts += try_command(f"ip route get {address}", "router-1").stdout.splitlines()
    return not texts, format_result("no uncounted packet, and no route for the pools", str(texts))


run_test(check_promise)
