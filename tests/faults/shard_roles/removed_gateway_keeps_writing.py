#!/usr/bin/python3 -B
"""GATEWAY-1, GATEWAY-8: a removed gateway without the ledger must stop, and never write after its successor.

It reaches every server, or is in a partition with one of them.
"""

from functools import partial

from fixture.gateway_removal import check_gateway_removal
from fixture.runner import run_cases

CASES = {
    "removed_gateway_keeps_its_routes": partial(check_gateway_removal, is_server_cut_off=False),
    "removed_gateway_writes_in_partition": partial(check_gateway_removal, is_server_cut_off=True),
}
run_cases(CASES)
