#!/usr/bin/python3 -B
"""TIME-3: if the owner fails in part, the bundle resumes within 2 s, and `status` names a lossy server.

The owner's host drops 70% of the UDP datagrams that arrive on its channel and tunnel ports, for 12 s. Its TCP
connections and the other two servers work. With --control, it drops all of those datagrams.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import run_command


def check_resumption():
    group = Group()
    owner = group.add_servers(3)[0]
    owner.reload_config(seed_bid=200)
    sites = group.connect_sites(4, (10, 30))
    streams = [Stream(site, "up", 100) for site in sites]
    time.sleep(3)
    condition = "" if IS_CONTROL else "numgen random mod 100 < 70"
    run_command(
        "nft 'table ip fault { chain input { type filter hook input priority 0;"
        f" udp dport {{ 4700, 4702 }} {condition} drop; }}; }}'",
        owner.namespace,
    )
    time.sleep(12)
    print("owners:", [site.get_bundle()["owner"] for site in sites])
    status = group.try_ctl("status")
    print(status.stdout, status.stderr)
    is_named = f"{owner.name} loses over 25% of its datagrams" in status.stdout + status.stderr
    results = [(result["missing"], result["max_delay_ms"]) for result in finish_streams(streams, settle_s=5)]
    has_resumed = all(missing_count == 0 and delay_ms <= 2000 for missing_count, delay_ms in results)
    return has_resumed and (is_named or IS_CONTROL), format_result(
        "no missing upstream packet, delays of at most 2000 ms, and the server in `status`", (results, is_named)
    )


run_test(check_resumption)
