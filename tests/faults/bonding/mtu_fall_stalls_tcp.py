#!/usr/bin/python3 -B
"""ORDER-15 and ORDER-16: a channel whose MTU falls without ICMP carries packets of 1,500 bytes without a stall.

A site blocks UDP. After 15 s of service its path starts to drop packets above 1,200 bytes. Large packets then flow in
`large_direction`, and small ones in the other. With --control the path MTU stays.
"""

from functools import partial

from fixture.runner import run_cases, select_limit
from fixture.tcp_channel import MAX_DELAY_MS, check_mtu_fall

CASES = {
    "mtu_fall_stalls_tcp_channel": partial(check_mtu_fall, one_way_delay_ms=50, large_direction="up"),
    "mtu_fall_stalls_tcp_download": partial(check_mtu_fall, one_way_delay_ms=120, large_direction="down"),
    "mtu_fall_stalls_geostationary_tcp_channel": partial(
        check_mtu_fall,
        one_way_delay_ms=300,
        large_direction="up",
        max_delay_ms=select_limit(promised=MAX_DELAY_MS, known_issue=10000),
        max_missing_count=select_limit(promised=0, known_issue=140),
    ),
}
run_cases(CASES)
