#!/usr/bin/python3 -B
"""HISTORY-3: `history list` shows every change with its time, actor and former value.

Rotates a key as the manual describes. The site's first use of the new key replaces `public_key`. The control replaces
the key with `--revoke`.
"""

import os
import shutil
import signal

from fixture.provisioning_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import wait_until


def check_audit_log():
    with Lab() as lab:

        def read_public_key():
            return lab.run_ctl("subscriber", "list")["subscribers"][0]["public_key"]

        old_key = read_public_key()
        new_key = lab.run_ctl("key", "generate", lab.directory / "new.key")["public_key"]
        lab.run_ctl(
            "subscriber", "rotate-key", "site-0", "--public-key", new_key, *(["--revoke"] if IS_CONTROL else [])
        )
        shutil.copy(lab.directory / "new.key", lab.state_directory / "site-0.key")
        os.kill(lab.read_topology()["sites"][0]["pid"], signal.SIGHUP)
        wait_until("public_key is the new key", lambda: read_public_key() == new_key, 20)
        print(lab.try_ctl("history", "list", "site-0").stdout, end="")
        detail = f"public_key={new_key} (was {old_key})"
        count = sum(detail in row["details"] for row in lab.run_ctl("history", "list", "site-0")["changes"])
        return count == 1, f"expected 1 record with {detail}, got {count}"


run_test(check_audit_log)
