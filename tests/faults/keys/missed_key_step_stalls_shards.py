#!/usr/bin/python3 -B
"""GATEWAY-2, MAINT-9: a host that misses a step of a group key change is cut off, so its shards must move within 3 s.

core-3 misses step 1, and the other two hosts go on to step 2. With --offline, core-3 is instead down during the whole
change, and boots with the old key. With --control, its switch port is disconnected as well.
"""

import sys
import time

from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 8
MAX_STALL_S = 3
OBSERVATION_S = 25


def install_group_keys(group: Deployment, *keys: str) -> None:
    for host in ("core-2", "core-1"):
        path = group.get_file(host, "group.key.new")
        path.write_text("".join(keys))
        path.chmod(0o600)
        path.rename(path.with_name("group.key"))
    time.sleep(2)


def check_promise() -> tuple[bool, str]:
    is_offline = "--offline" in sys.argv
    group = Deployment(SITE_COUNT)
    group.run_ctl("key", "generate", group.directory / "new.key")
    old_key, new_key = group.get_file("core-1", "group.key").read_text(), (group.directory / "new.key").read_text()
    recorder = Recorder([group.create_flow(index, "up", 50, (200,)) for index in range(SITE_COUNT)])
    if is_offline:
        group.power_off_hosts("core-3")
    elif IS_CONTROL:
        group.set_host_link("core-3", False)
    install_group_keys(group, old_key, new_key)
    install_group_keys(group, new_key, old_key)
    if is_offline:
        group.run_ctl("key", "rewrap")
        install_group_keys(group, new_key)
        if not IS_CONTROL:
            group.power_on_hosts("core-3")
    time.sleep(OBSERVATION_S)
    print(group.try_ctl("status").stderr)
    stalls = [round(stream.find_longest_gap()[0], 1) for stream in recorder.finish_recording(1)]
    return max(stalls) <= MAX_STALL_S, format_result(f"stalls of at most {MAX_STALL_S} s", stalls)


run_test(check_promise)
