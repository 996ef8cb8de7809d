#!/usr/bin/python3 -B
"""SUB-10: an address that leaves a subscriber is in quarantine for 150 s, unless its gateway restarts.

A subscriber changes its address, and 100 s later gives up a routed prefix. Another subscriber then keeps asking for
the first address. The control keeps the routed prefix.
"""

import time

from fixture.provisioning_lab import Lab, generate_public_key
from fixture.runner import IS_CONTROL, run_test


def check_quarantine():
    with Lab() as lab:
        old_address = lab.read_topology()["sites"][0]["address"]
        lab.run_ctl("subscriber", "set", "site-0", "--address", "100.64.0.77", "--routed-prefixes", "203.0.113.0/28")
        start_time = time.monotonic()
        time.sleep(100)
        if not IS_CONTROL:
            lab.run_ctl("subscriber", "set", "site-0", "--routed-prefixes", "none")
        arguments = ("subscriber", "add", "new", "--public-key", generate_public_key(), "--address", old_address)
        while lab.try_ctl(*arguments).returncode != 0 and time.monotonic() - start_time < 270:
            time.sleep(2)
        duration_s = time.monotonic() - start_time
        return duration_s < 170, f"expected {old_address} to be free after 150 s to 170 s, got {duration_s:.0f} s"


run_test(check_quarantine)
