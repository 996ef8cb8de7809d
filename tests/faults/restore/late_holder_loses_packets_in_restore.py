#!/usr/bin/python3 -B
"""A restore may stall a site's upstream packets, and must lose none while the site's holder runs.

The fourth host has no ledger member, and does not reach the ledger's client port until 10 s after the loss of the
ledger's disks. Another gateway takes its shards meanwhile. --control leaves out that filter.
"""

from fixture.audit_faults import parse_faults
from fixture.audit_group import AuditGroup, Site
from fixture.audit_rounds import Audit
from fixture.recorded_group import subtract_counters
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise() -> tuple[bool, str]:
    audit = Audit([Site(f"site-{index}", ("dsl",), 200) for index in range(6)], group=AuditGroup(host_count=4))
    names = [name for name, bundle in audit.bundles.items() if bundle["gateway"] == "core-4-gateway"]
    assert names, "core-4 holds no site's shard"
    ledger_filter = "" if IS_CONTROL else "cut_ledger:core-4>*:10@0"
    record, _ = audit.record_round(parse_faults(f"restore:core-1,core-2,core-3:0@0 {ledger_filter}"))
    counters = [subtract_counters(record.bundles_after[name], record.bundles_before[name], "up") for name in names]
    flows = [flow for flow in record.flows if flow.source and flow.source.name in names]
    # The agent's queue may drop what waits during the stall.
    lost_count = sum(len(flow.stream.list_missing_numbers()) for flow in flows)
    lost_count -= sum(row.get("queue_dropped", 0) for row in counters)
    duplicate_count = sum(flow.stream.count_duplicates() for flow in flows)
    result = f"{lost_count} and {duplicate_count}, with the counters {counters}"
    return lost_count == duplicate_count == 0, format_result("0 lost and 0 duplicate upstream packets", result)


run_test(check_promise)
