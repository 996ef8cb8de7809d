#!/usr/bin/python3 -B
"""A downstream packet that a low MTU keeps from a previous holder is in a listed outage until the routers follow.

The holder receives no packet of over 1,300 bytes from the routers, which receive no BGP message in the first 2 s.
--control leaves out that delay.
"""

from fixture.audit_checks import check_counters
from fixture.audit_faults import parse_faults
from fixture.audit_group import Site
from fixture.audit_rounds import Audit
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise() -> tuple[bool, str]:
    audit = Audit([Site("site-0", ("fibre",), 400)])
    router_delay = "" if IS_CONTROL else "cut_tcp:*>router-1,router-2:2@0"
    faults = parse_faults(f"cut_large:router-1,router-2>holder:5@0 {router_delay}")
    record, _ = audit.record_round([audit.resolve_roles(fault) for fault in faults])
    assert any(flow.stream.list_missing_numbers() for flow in record.flows), "the filter has dropped no packet"
    texts = [violation.text for violation in check_counters(record) if violation.kind == "uncounted"]
    return not texts, format_result("no uncounted packet", str(texts))


run_test(check_promise)
