#!/usr/bin/python3 -B
"""SUB-1: any number of stackbondctl commands may run at once.

An import adds 250 subscribers with routed prefixes. Meanwhile, once per second, `subscriber add` adds one unrelated
subscriber with an unrelated routed prefix. The control adds the unrelated subscribers without a prefix.
"""

import time

from fixture.provisioning_lab import Lab, generate_public_key
from fixture.runner import IS_CONTROL, run_test

ROW_COUNT = 250
TIMEOUT_S = 120
ADD_INTERVAL_S = 1


def check_import_progress():
    with Lab() as lab:
        rows = [
            f"imported-{index},{generate_public_key()},172.16.{index}.0/28 2001:db9:{index + 1:x}::/48\n"
            for index in range(ROW_COUNT)
        ]
        path = lab.write_file("sites.csv", "name,public_key,routed_prefixes\n" + "".join(rows))
        start_time = time.monotonic()
        command = lab.start_ctl("subscriber", "import", path)
        added_count = 0
        while command.poll() is None and time.monotonic() - start_time < TIMEOUT_S:
            options = () if IS_CONTROL else ("--routed-prefixes", f"203.0.113.{added_count}/32")
            lab.run_ctl("subscriber", "add", f"other-{added_count}", "--public-key", generate_public_key(), *options)
            added_count += 1
            time.sleep(max(0, start_time + added_count * ADD_INTERVAL_S - time.monotonic()))
        exit_status = command.poll()
        duration_s = time.monotonic() - start_time
        names = [row["name"] for row in lab.run_ctl("subscriber", "list")["subscribers"]]
        imported_count = sum(name.startswith("imported-") for name in names)
        state = "still running without any output" if exit_status is None else f"exit status {exit_status}"
        return exit_status == 0, (
            f"expected the import of {ROW_COUNT} rows to end within {TIMEOUT_S} s, got {state} after "
            f"{duration_s:.0f} s, with {imported_count} rows stored; {added_count} other commands succeeded"
        )


run_test(check_import_progress)
