#!/usr/bin/python3 -B
"""LEDGER-3, LEDGER-5: the repeat of an interrupted restore keeps the changes that only a ledger member had.

Two of three hosts lose their power and their disks, and start again. The restore is killed as soon as it has staged its
cluster, and is then repeated. With --control, there is only one restore.
"""

import subprocess
import time

from fixture.restore import compare_subscribers, create_group_with_one_surviving_host
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError, run_command


def check_promise() -> tuple[bool, str]:
    group, expected_rows = create_group_with_one_surviving_host()
    if not IS_CONTROL:
        restore = subprocess.Popen(group.make_ctl_command("--timeout 30 ledger restore backup"), cwd=group.directory)
        while run_command("ss -Hltn src 10.0.0.1:2379"):
            if restore.poll() is not None:
                raise SetupError(f"ledger restore exited with {restore.returncode} before it was killed")
            time.sleep(0.005)
        restore.kill()
        restore.wait()
        time.sleep(2)
    group.run_ctl("--timeout 30 ledger restore backup")
    return compare_subscribers(group, expected_rows)


run_test(check_promise)
