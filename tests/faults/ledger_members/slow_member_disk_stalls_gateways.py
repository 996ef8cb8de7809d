#!/usr/bin/python3 -B
"""A gateway's crash stalls its sites for at most 1 s, and its restart loses nothing, while one ledger disk is slow.

Each process uses a random member, so each case has a trial per gateway. With --control, the disk stays fast.
"""

import signal
import time
from functools import partial
from pathlib import Path

from fixture.routed_group import Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_cases
from fixture.slow_disk import delay_fsync
from fixture.system import wait_until

MAX_STALL_S = 1


def list_member_processes(group: Deployment, role: str) -> list[int]:
    """Returns the process ids of the supervisor and the etcd of a member with `role`."""
    members = group.query_ctl("ledger status")["members"]
    host = next(host for host, row in zip(group.core_names, members) if row["role"] == role)
    process_id = group.processes[host, "ledger"].pid
    return [process_id, *map(int, Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split())]


def check_promise(role: str, fsync_delay_s: float, lead_time_s: float, signal_number: int) -> tuple[bool, str]:
    group = Deployment()
    group.start_group("100.64.0.0/16 --shards 4")
    group.wait_for_placement(stable_s=2)
    addresses = {f"site-{index}": f"100.64.{64 * index}.2" for index in range(4)}
    for name, address in addresses.items():
        group.add_site(name, f"--address {address}")
    stalls_s, missing_count = [], 0
    for host in group.core_names:
        group.wait_for_placement(stable_s=2)
        wait_until("status has no problem", lambda: not group.query_ctl("status")["problems"], interval_s=0.5)
        streams = [stream for name, address in addresses.items() for stream in open_stream_pair(name, address)]
        traffic = Traffic(streams)
        tracer = delay_fsync(list_member_processes(group, role), 1e-6 if IS_CONTROL else fsync_delay_s)
        time.sleep(lead_time_s)
        group.stop_service(host, "gateway", signal_number)
        time.sleep(3)
        traffic.stop_traffic(0.3)
        tracer.kill()
        group.start_service(host, "gateway")
        stalls_s.append(round(max(stream.get_longest_stall() for stream in streams), 2))
        if signal_number == signal.SIGTERM:
            missing_count += sum(len(stream.list_missing_numbers()) for stream in streams)
    return max(stalls_s) <= MAX_STALL_S and missing_count == 0, format_result(
        f"stalls of at most {MAX_STALL_S} s, and no loss in a restart", f"{stalls_s} and {missing_count} packets"
    )


CASES = {
    "hung_follower_disk_stalls_failover": partial(check_promise, "follower", 30, 0.2, signal.SIGKILL),
    "slow_follower_disk_fails_gateway_restart": partial(check_promise, "follower", 0.3, 6, signal.SIGTERM),
    "slow_leader_disk_stalls_failover": partial(check_promise, "leader", 0.22, 3, signal.SIGKILL),
}
run_cases(CASES)
