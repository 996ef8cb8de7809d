#!/usr/bin/python3 -B
"""MAINT-1 and COUNT-1: a subscriber that gets its former address back must receive packets at every gateway.

One gateway is the standby of site-0's shard during a drain, and then stops following it. The address of site-0 goes to
a subscriber that another thread of that gateway follows, and returns to site-0. Each step waits for the quarantine, so
the test takes 6 minutes. Drains then move the shard to that gateway. --control gives the other subscriber another
address.
"""

import signal
import time

from fixture.geneve_group import GeneveDeployment
from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import wait_until

SHARD_COUNT = 4
THREAD_COUNT = 2
TIMEOUT_S = 600


def get_shard_id(group, site_index):
    """The shards divide the /16 of the pool in ascending order."""
    return 1 + int(group.sites[site_index]["address"].split(".")[2]) * SHARD_COUNT // 256


def list_followers(group, site_index):
    shard_id = get_shard_id(group, site_index)
    rows = group.run_ctl("show", "gateways")["gateways"]
    return [row["name"] for row in rows if shard_id in (row["shards"] or []) + (row["standby_for"] or [])]


def set_address(group, site_index, address):
    arguments = ("subscriber", "set", f"site-{site_index}", "--address", address)
    wait_until(f"the quarantine of {address} ends", lambda: group.try_ctl(*arguments).returncode == 0, 250, 2)


def check_promise():
    signal.alarm(TIMEOUT_S)
    settings = f'gateway_settings = "threads = {THREAD_COUNT}"\nserver_settings = "workers = 1"'
    group = GeneveDeployment(SHARD_COUNT, settings, shard_count=SHARD_COUNT)
    followers = list_followers(group, 0)
    (gateway,) = {f"{host}-gateway" for host in group.hosts} - set(followers)
    group.run_ctl("drain", followers[0])
    wait_until(f"{gateway} follows the shard", lambda: gateway in list_followers(group, 0))
    group.run_ctl("undrain", followers[0])
    wait_until("the shard has its former gateways", lambda: list_followers(group, 0) == followers)

    thread_indexes = [get_shard_id(group, index) % THREAD_COUNT for index in range(len(group.sites))]
    other_index = next(
        index
        for index, thread_index in enumerate(thread_indexes)
        if thread_index != thread_indexes[0] and gateway in list_followers(group, index)
    )
    address = group.sites[0]["address"]
    set_address(group, 0, "100.64.0.100")
    set_address(group, other_index, "100.64.0.101" if IS_CONTROL else address)
    set_address(group, other_index, "100.64.0.102")
    set_address(group, 0, address)
    time.sleep(5)
    wait_until("site-0 has its former address", lambda: group.has_address(0))

    def record_downstream():
        (stream,), _, (counters,) = record_trigger(group, [group.create_flow(0, "down", 50, (200,))], lambda: None)
        print(f"holder={group.get_holder_host(0)} sent={len(stream.send_times)} counters={counters}")
        return len(stream.list_missing_numbers())

    missing_counts = [record_downstream()]
    for follower in followers:
        group.run_ctl("drain", follower, "--force")
        wait_until(f"{gateway} follows the shard", lambda: gateway in list_followers(group, 0))
    missing_counts.append(record_downstream())
    return not any(missing_counts), format_result("no missing packet before and after the drains", missing_counts)


run_test(check_promise)
