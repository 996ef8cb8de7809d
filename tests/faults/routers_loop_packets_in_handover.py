#!/usr/bin/python3 -B
"""MAINT-1: drains and undrains must lose and reorder no packet, and a host's crash must stall for at most 3 s.

The site has an IPv4 address, an IPv6 prefix and a routed prefix, and the Internet uses both routers. The shard moves
to a host with a lower id and back.
"""

import time
from collections.abc import Callable

from fixture.routed_group import Stream, Traffic, open_stream_pair
from fixture.runner import format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import log_message, run_command, wait_until

ROUTED_ADDRESS = "2001:db8:1ff:ff00::1"


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement()
    options = f"--address {group.select_address('core-3')} --routed-prefixes 2001:db8:1ff:ff00::/56"
    addresses = [*group.add_site("farm", options), ROUTED_ADDRESS]
    run_command(f"ip address add {ROUTED_ADDRESS}/128 dev lo", "farm")

    def record_streams(apply_trigger: Callable[[], object]) -> list[Stream]:
        streams = [stream for address in 2 * addresses for stream in open_stream_pair("farm", address, packet_rate=50)]
        traffic = Traffic(streams)
        time.sleep(1)
        apply_trigger()
        time.sleep(3)
        traffic.stop_traffic(1)
        for stream in streams:
            if stream.list_missing_numbers() or stream.count_order_errors():
                log_message(stream.format_summary())
        return streams

    def move_shard() -> None:
        for _ in range(3):
            group.run_ctl("drain core-3-gateway")
            time.sleep(1)
            group.run_ctl("undrain core-3-gateway")
            wait_until("core-3 is the holder", lambda: group.get_holder("farm") == "core-3")
            time.sleep(2)

    streams = record_streams(move_shard)
    error_count = sum(len(stream.list_missing_numbers()) + stream.count_order_errors() for stream in streams)
    stall_s = max(stream.get_longest_stall() for stream in record_streams(lambda: group.power_off_host("core-3")))
    return error_count == 0 and stall_s <= 3, format_result(
        "no missing or reordered packet in the drains, and a stall of at most 3 s in the crash",
        f"{error_count} packets and {stall_s:.2f} s",
    )


run_test(check_promise)
