#!/usr/bin/python3 -B
"""`speed-test` is within 10% of each line's rate in both directions, whatever the rate plan and the other traffic.

The lines are token buckets. The test is not billed, keeps its limit of bytes, and is no outage.
"""

from fixture.managed_sites import list_differences
from fixture.runner import run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import log_message, run_command, wait_until

# The one-way delay in ms, the downstream and the upstream Mbit/s, and the queue in ms.
LINES = [(15, 12, 1.5, 300), (None, 80, 10, 30), (290, 20, 0.5, 100)]


def check_speeds() -> tuple[bool, str]:
    group = Group()
    group.add_servers(2)
    site = group.connect_sites(1, [line[0] for line in LINES], options="--down-mbps 5 --up-mbps 1")[0]
    for channel, (_, down_mbps, up_mbps, queue_ms) in zip(site.channels, LINES):
        for namespace, device, mbps in ((None, channel.peer, down_mbps), (site.namespace, channel.name, up_mbps)):
            shaper = f"tbf rate {mbps}mbit burst {max(3200, int(mbps * 1000))} latency {queue_ms}ms"
            run_command(f"tc qdisc add dev {device} root {shaper}", namespace)
    wait_until("all channels are up", lambda: [row["state"] for row in site.get_bundle()["channels"]] == ["up"] * 3)
    epoch = site.get_bundle()["epoch"]
    stream = Stream(site, "down", 300)
    start_bytes = site.channels[1].read_byte_count()
    rows = group.run_ctl(f"speed-test {site.name}")["channels"]
    actual = {"the limit of bytes": site.channels[1].read_byte_count() - start_bytes < 55e6}
    result = finish_streams([stream], settle_s=1)[0]
    log_message(f"{rows}; the other traffic: {result}")
    for row, (_, down_mbps, up_mbps, _) in zip(rows, LINES, strict=True):
        for key, mbps in (("down_mbps", down_mbps), ("up_mbps", up_mbps)):
            actual[f"{key} of channel {row['index']}"] = abs(row[key] / mbps - 1) < 0.1 or row[key]
    bundle = site.get_bundle()
    actual["not billed"] = bundle["down"]["delivered_bytes"] <= 1000 * result["sent"] + 1000
    actual["the same owner"] = bundle["epoch"] == epoch
    actual["no outage"] = group.run_ctl(f"show events {site.name}")["events"] == []
    rows = group.run_ctl(f"speed-test {site.name} --channel 1 --max-mb 1")["channels"]
    actual["a lower bound"] = rows[0]["is_lower_bound"]
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_speeds)
