#!/usr/bin/python3 -B
"""RADIUS-4: a manual change lasts until the answer changes, also if a CoA has changed another setting.

The Access-Accept has an address and a rate, and never changes. A CoA changes only the rate. The operator then sets
another address. --control sends no CoA.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_address, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test


def test_manual_address_after_coa():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.answers["farm"] = encode_address("100.64.0.50") + encode_rate_limit("20M/100M")
    group.connect_first_site("farm")
    if not IS_CONTROL:
        group.apply_request("coa", 'User-Name = farm, Mikrotik-Rate-Limit = "1M/5M"')
    group.run_ctl("subscriber set farm --address 100.64.0.60")
    time.sleep(8)
    group.print_history("farm")
    return compare_values({"address": "100.64.0.60"}, {"address": group.get_subscriber("farm")["address"]})


run_test(test_manual_address_after_coa)
