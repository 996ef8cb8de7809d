#!/usr/bin/python3 -B
"""ORDER-15 and ORDER-16: a channel whose MTU falls without ICMP carries packets of 1,500 bytes without a stall.

A site blocks UDP, and its one-way delay is 300 ms. After 15 s of service its path starts to drop packets above 1,200
bytes. It then uploads large packets while it receives small ones. With --control the path MTU stays.
"""

from fixture.runner import Expected, run_test
from fixture.tcp_channel import check_mtu_fall

run_test(lambda: check_mtu_fall(one_way_delay_ms=300, large_direction="up"), Expected.INTERMITTENT_FAILURE)
