#!/usr/bin/python3 -B
"""A profile applies within 5 s, without a restart or a lost packet, and survives a reboot.

Under traffic in both directions, profiles make a channel a backup, replace both channels with a third, and change the
routes. One that does not fit the router fails. An agent of release 0.3.0 with the same profile keeps its service.
"""

import time

from fixture.managed_sites import (
    format_channel,
    list_differences,
    measure_time_until_state,
    read_agent_status,
    set_profile,
)
from fixture.runner import get_release_program, run_test
from fixture.server_group import CORE_ADDRESS, Group, Stream, finish_streams
from fixture.system import log_message, run_command, wait_until

MAX_APPLY_TIME_S = 5
BACKUP_PROFILE = format_channel("wan1", policy="backup", kind="cellular", carrier="Telefónica")
REPLACEMENT_PROFILE = (
    f'routes = ["{CORE_ADDRESS}/32", "203.0.113.0/24"]\nqueue_discipline = "fifo"\ngap_timeout_ms = 1500\n'
    + format_channel("wan0", enabled=False)
    + format_channel("wan1", enabled=False)
    + format_channel("wan2", kind="low_orbit")
)


def list_used_channels(site):
    start_counts = [channel.read_byte_count() for channel in site.channels]
    time.sleep(2)
    counts = [channel.read_byte_count() - count for channel, count in zip(site.channels, start_counts)]
    return [channel.name for channel, count in zip(site.channels, counts) if count > sum(counts) / 100]


def has_extra_route(site):
    return "203.0.113.0/24" in run_command("ip route show dev stackbond0", site.namespace)


def check_profiles():
    group = Group()
    group.add_servers(2)
    site, old_site = group.create_site((25, 5, 15)), group.create_site()
    site.write_config(["wan0", "wan1"])
    old_site.arguments[0] = get_release_program("stackbond-agent", "eae0d1e")
    for member in group.sites:
        member.start_process()
        wait_until(f"{member.name} has service", lambda: member.has_service(1))
    streams = [Stream(member, direction, 300) for member in group.sites for direction in ("down", "up")]
    actual = {"channels at first": "wan1" in list_used_channels(site)}
    epoch = site.get_bundle()["epoch"]

    set_profile(group, "rural", BACKUP_PROFILE)
    for member in group.sites:
        group.run_ctl(f"subscriber set {member.name} --profile rural --label region=north")
    times_s = [measure_time_until_state(site, "applied", MAX_APPLY_TIME_S)]
    actual["channels with a backup"] = list_used_channels(site)
    channel = site.get_bundle()["channels"][1]
    actual["details"] = [channel[key] for key in ("policy", "kind", "carrier")]
    status = group.run_ctl("profile status rural")
    actual["counts"] = [status["profiles"][0][key] for key in ("subscribers", "applied", "unsupported")]
    actual["listed sites"] = [(row["name"], row["state"]) for row in status["sites"]]

    (group.directory / "empty.toml").touch()
    actual["an empty file is refused"] = "the file is empty" in group.try_ctl("profile set rural empty.toml").stderr

    set_profile(group, "rural", 'lan_interface = "wan0"')
    times_s.append(measure_time_until_state(site, "failed", MAX_APPLY_TIME_S))
    actual["error"] = site.get_bundle()["profile_error"]

    set_profile(group, "rural", REPLACEMENT_PROFILE)
    times_s.append(measure_time_until_state(site, "applied", MAX_APPLY_TIME_S))
    actual["replaced"] = list_used_channels(site), has_extra_route(site), read_agent_status(site)["state"]

    group.run_ctl(f"subscriber set {site.name} --profile none")
    times_s.append(measure_time_until_state(site, "applied", MAX_APPLY_TIME_S))
    actual["removed"] = "wan2" in list_used_channels(site), has_extra_route(site)
    group.run_ctl(f"subscriber set {site.name} --profile rural")
    times_s.append(measure_time_until_state(site, "applied", MAX_APPLY_TIME_S))
    results = finish_streams(streams, settle_s=2)
    log_message(f"applied after {times_s} s; {results}")
    actual["late profiles"] = times_s.count(None)
    actual["missing or misordered packets"] = sum(result["missing"] + result["misordered"] for result in results)
    actual["new epochs"] = site.get_bundle()["epoch"] - epoch
    actual["uptime is reported"] = site.get_bundle()["agent_uptime_s"] >= 8

    # Only the stored profile has a channel that still reaches the group.
    site.stop_process()
    for channel in site.channels[:2]:
        channel.set_loss(1)
    site.start_process()
    wait_until("the site has service after its reboot", lambda: site.has_service(1), 10)
    actual["after the reboot"] = read_agent_status(site)["profile"]["version"], has_extra_route(site)
    return list_differences(
        {
            "channels at first": True,
            "channels with a backup": ["wan0"],
            "details": ["backup", "cellular", "Telefónica"],
            "counts": [2, 1, 1],
            "listed sites": [(old_site.name, "unsupported")],
            "an empty file is refused": True,
            "error": "rural:1: lan_interface: wan0 is also an uplink",
            "replaced": (["wan2"], True, "connected"),
            "removed": (False, False),
            "late profiles": 0,
            "missing or misordered packets": 0,
            "new epochs": 0,
            "uptime is reported": True,
            "after the reboot": (3, True),
        },
        actual,
    )


run_test(check_profiles)
