#!/usr/bin/python3 -B
"""LEDGER-2: the memory of a backup does not grow with the ledger, and the backup restores every usage snapshot.

The ledger has a year of usage snapshots for 25,000 subscribers, about 60 MiB. With --control, it has two snapshots.
"""

from fixture.restore import create_group
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.usage_history import DAILY_USAGE, list_snapshot_dates, measure_command, write_usage_snapshot

SUBSCRIBER_COUNT = 25_000
MAX_GROWTH_MIB = 40


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "server", "gateway"]})
    group.add_subscriber("farm")
    empty_memory_mib = measure_command(group, "ledger backup backup").peak_memory_mib
    dates = list_snapshot_dates()[-2 if IS_CONTROL else 0:]
    for date in dates:
        write_usage_snapshot(group, date, SUBSCRIBER_COUNT)
    growths_mib = [measure_command(group, "ledger backup backup").peak_memory_mib - empty_memory_mib]
    group.erase_ledger()
    growths_mib.append(measure_command(group, "--timeout 30 ledger restore backup").peak_memory_mib - empty_memory_mib)
    down_bytes = group.run_ctl(f"subscriber usage --from {dates[0]} --to {dates[-1]}")["usage"][0]["down_bytes"]
    expected_bytes = (dates[-1] - dates[0]).days * DAILY_USAGE[0]
    return max(growths_mib) <= MAX_GROWTH_MIB and down_bytes == expected_bytes, format_result(
        f"at most {MAX_GROWTH_MIB} MiB more for the backup and the restore, and {expected_bytes} bytes of usage",
        (growths_mib, down_bytes),
    )


run_test(check_promise)
