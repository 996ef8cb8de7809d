#!/usr/bin/python3 -B
"""A connected site applies a profile without a lost packet.

Version 1 of a profile turns off wan0 and adds the cellular modem wan1, 25 ms away. Version 2 adds the satellite
modem wan2, 300 ms away, instead. The lines have no loss and no rate limit, and carry 1.2 Mbit/s in each direction.
--control keeps wan1 in version 2 with `enabled = false`, so that wan2 gets another channel index.
"""

import time

from fixture.capped_site import wait_for_profile
from fixture.managed_sites import format_channel, set_profile
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import log_message, wait_until


def check_packets():
    common_text = format_channel("wan0", enabled=False)
    group = Group()
    group.add_servers(1)
    set_profile(group, "rural", common_text + format_channel("wan1"))
    site = group.create_site((15, 25, 300), "--profile rural")
    site.write_config(["wan0"])
    site.start_process()
    wait_for_profile(site, 1)
    wait_until("the site has service", site.has_service)
    streams = [Stream(site, direction, 150) for direction in ("down", "up")]
    time.sleep(8)
    kept_text = format_channel("wan1", enabled=False) if IS_CONTROL else ""
    set_profile(group, "rural", common_text + kept_text + format_channel("wan2"))
    wait_for_profile(site, 2)
    time.sleep(15)
    results = finish_streams(streams, settle_s=6)
    log_message(results)
    missing_counts = [result["missing"] for result in results]
    return missing_counts == [0, 0], format_result(
        "[0, 0] missing packets downstream and upstream",
        f"{missing_counts}, with delays of up to {max(result['max_delay_ms'] for result in results)} ms",
    )


run_test(check_packets)
