#!/usr/bin/python3 -B
"""GATEWAY-1: a removed gateway must not write after its successor, even in a partition with one server."""

from fixture.gateway_removal import check_gateway_removal
from fixture.runner import run_test

run_test(lambda: check_gateway_removal(is_server_cut_off=True))
