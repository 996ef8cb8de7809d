#!/usr/bin/python3 -B
"""A channel stays within 2% of its data cap through an owner's crash and a power cut, and still carries calls.

curl downloads over a DSL line and a cellular channel with a cap of 200 MB. When the cap is used up, the DSL line fails
during an irtt call. A router without its state files then continues the count, and over_quota = "off" ends all traffic.
"""

import datetime
import json
import subprocess
import sys
import time

from fixture.managed_sites import format_channel, list_differences, read_agent_status, set_profile
from fixture.runner import run_test
from fixture.server_group import CORE_ADDRESS, Channel, Group
from fixture.system import log_message, poll_until, run_command, wait_until

QUOTA_BYTES = 200_000_000
RATES_MBPS = (10, 80)
DOWNLOAD_SCRIPT = f"while true; do curl --silent --speed-time 2 -o /dev/null http://{CORE_ADDRESS}:8080/file; done"


def shape_channel(site, index):
    shaper = f"root tbf rate {RATES_MBPS[index]}mbit burst 64k latency 50ms"
    run_command(f"tc qdisc add dev {site.channels[index].peer} {shaper}")


def read_cellular_bytes(site):
    statistics = json.loads(run_command("ip -json -statistics link show wan1", site.namespace))[0]["stats64"]
    return statistics["rx"]["bytes"] + statistics["tx"]["bytes"]


def cut_power(site):
    """Returns the bytes of wan1, whose counters then start at 0 again."""
    site.stop_process()
    byte_count = read_cellular_bytes(site)
    run_command("ip link delete wan1", site.namespace)
    site.channels[1] = Channel(site, 1, None)
    shape_channel(site, 1)
    site.start_process()
    return byte_count


def get_reset_day():
    """Returns tomorrow's day, so that all of the quota is available."""
    time.sleep(120 if 86400 - time.time() % 86400 < 120 else 0)
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=1)).day


def get_quota(site):
    channels = read_agent_status(site).get("channels")
    return channels and channels[1]["quota"] or {"state": None, "used_bytes": 0}


def measure_call_loss_percent(site):
    """The DSL line fails 2 s after the start of the call."""
    arguments = f"irtt client -Q -i 20ms -l 172 -d 8s -o - {CORE_ADDRESS}:2112".split()
    call = subprocess.Popen(["ip", "netns", "exec", site.namespace, *arguments], stdout=subprocess.PIPE)
    time.sleep(2)
    run_command(f"tc qdisc replace dev {site.channels[0].peer} root pfifo limit 0")
    return json.loads(call.communicate()[0])["stats"]["packet_loss_percent"]


def check_data_cap():
    keys = {"kind": "cellular", "quota_gb": QUOTA_BYTES / 1e9, "quota_reset_day": get_reset_day()}
    group = Group()
    group.add_servers(3)
    set_profile(group, "lte", format_channel("wan1", **keys))
    site = group.connect_sites(1, options="--profile lte")[0]
    for index in range(len(RATES_MBPS)):
        shape_channel(site, index)
    wait_until("the profile is applied", lambda: site.get_bundle()["profile_state"] == "applied", 10)
    run_command(f"truncate --size 10G {group.directory}/file")
    for command in (
        [sys.executable, "-m", "http.server", "--directory", group.directory, "8080"],
        # With its default -i 10ms, the server itself drops the sixth packet of a burst, as after a failover.
        ["irtt", "server", "-i", "0", "-b", f"{CORE_ADDRESS}:2112"],
        ["ip", "netns", "exec", site.namespace, "sh", "-c", DOWNLOAD_SCRIPT],
    ):
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    wait_until("the download has used 30%", lambda: read_cellular_bytes(site) > 0.3 * QUOTA_BYTES)
    group.find_owner(site).stop_process()
    wait_until("the download has used 60%", lambda: read_cellular_bytes(site) > 0.6 * QUOTA_BYTES)
    earlier_bytes = cut_power(site)
    wait_until("the cap is used up", lambda: get_quota(site)["state"] == "used_up")
    time.sleep(1)
    dsl_bytes = site.channels[0].read_byte_count()
    time.sleep(2)
    actual = {"the download continues on DSL": site.channels[0].read_byte_count() - dsl_bytes > 500_000}
    actual["call loss percent"] = measure_call_loss_percent(site)
    interface_bytes = earlier_bytes + read_cellular_bytes(site)
    row = group.run_ctl("subscriber usage --channels")["channels"][0]
    log_message(f"ip -s link: {interface_bytes} bytes; {row}")
    actual["bytes within 2% of the cap"] = abs(interface_bytes / QUOTA_BYTES - 1) < 0.02
    actual["count within 2% of the bytes"] = abs(row["used_bytes"] / interface_bytes - 1) < 0.02
    actual["state"] = row["state"]
    changes = group.run_ctl(f"history list {site.name}")["changes"]
    actual["audit log"] = [change["details"].split()[1] for change in changes if change["action"] == "data cap"][-1:]

    run_command(f"tc qdisc delete dev {site.channels[0].peer} root; tc qdisc delete dev {site.channels[1].peer} root")
    site.stop_process()
    run_command(f"rm {group.directory}/{site.name}/stackbond0.state*")
    site.start_process()
    actual["a new router has the count"] = poll_until(lambda: get_quota(site)["used_bytes"] >= QUOTA_BYTES, 5)
    set_profile(group, "lte", format_channel("wan1", **keys, over_quota="off"))
    poll_until(lambda: site.get_bundle()["channels"][1]["failure"] == "over_quota", 5)
    actual["failure"] = site.get_bundle()["channels"][1]["failure"]
    run_command(f"tc qdisc add dev {site.channels[0].peer} root pfifo limit 0")
    time.sleep(1)
    start_bytes = read_cellular_bytes(site)
    time.sleep(2)
    # The kernel sends ARP and IPv6 messages by itself.
    actual["silent when off"] = read_cellular_bytes(site) - start_bytes < 500
    expected = dict.fromkeys(actual, True)
    expected |= {"call loss percent": 0, "state": "used_up", "audit log": ["reached=100%"], "failure": "over_quota"}
    return list_differences(expected, actual)


run_test(check_data_cap)
