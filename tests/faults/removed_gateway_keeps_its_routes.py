#!/usr/bin/python3 -B
"""GATEWAY-1, GATEWAY-8: a removed gateway without the ledger must stop if it reaches the servers."""

from fixture.gateway_removal import check_gateway_removal
from fixture.runner import run_test

run_test(lambda: check_gateway_removal(is_server_cut_off=False))
