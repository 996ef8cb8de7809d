#!/usr/bin/python3 -B
"""A restore beside running servers and gateways may stall a site's upstream packets, and must lose none.

--control restores nothing.
"""

from fixture.audit_faults import parse_faults
from fixture.audit_group import Site
from fixture.audit_rounds import Audit
from fixture.recorded_group import subtract_counters
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise() -> tuple[bool, str]:
    audit = Audit([Site("site-0", ("dsl", "dsl"), 200)])
    record, _ = audit.record_round(parse_faults("" if IS_CONTROL else "restore:core-1,core-2,core-3:0@0"))
    counters = subtract_counters(record.bundles_after["site-0"], record.bundles_before["site-0"], "up")
    missing_count = sum(len(flow.stream.list_missing_numbers()) for flow in record.flows if flow.source)
    # The agent's queue may drop what waits during the stall.
    lost_count = missing_count - counters.get("queue_dropped", 0)
    return lost_count == 0, format_result("0 lost upstream packets", f"{lost_count}, with the counters {counters}")


run_test(check_promise)
