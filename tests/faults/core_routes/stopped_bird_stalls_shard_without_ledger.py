#!/usr/bin/python3 -B
"""Established bundles must carry traffic in a ledger outage, also after BIRD has been down for 3 s on a holder's host.

The routers, the holder and its standby run throughout. --control leaves BIRD running.
"""

from fixture.audit_checks import MAX_STALL_S
from fixture.audit_faults import parse_faults
from fixture.audit_group import Site
from fixture.audit_rounds import Audit
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise() -> tuple[bool, str]:
    audit = Audit([Site("site-0", ("dsl", "dsl"), 200)])
    faults = parse_faults("pause:*/ledger:12@0" + ("" if IS_CONTROL else " restart:holder/bird:3@0.5"))
    record, _ = audit.record_round([audit.resolve_roles(fault) for fault in faults])
    stalls = [record.format_interval(*stall) for flow in record.flows for stall in flow.list_stalls(MAX_STALL_S)]
    return not stalls, format_result(f"no stall over {MAX_STALL_S} s", stalls)


run_test(check_promise)
