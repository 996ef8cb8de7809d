#!/usr/bin/python3 -B
"""MAINT-1 and ORDER-8: a gateway's drain must end no other gateway, and must lose no IPv4 packet.

IPv6 is disabled on the running hosts, which then continue to serve IPv4. One gateway is drained, so the other two must
announce new prefixes. A process that exits is started again, as by its systemd unit. --control leaves IPv6 enabled.
"""

import threading
import time

from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command


def check_promise():
    group = Deployment(1, router_count=1)
    flows = [group.create_flow(0, "up", 100, (200,))]
    time.sleep(2)
    for host in group.hosts:
        run_command(f"sysctl -q net.ipv6.conf.all.disable_ipv6={int(not IS_CONTROL)}", host)
    recorder = Recorder(flows)
    time.sleep(2)
    drain_time = time.time()
    threading.Thread(target=group.try_ctl, args=("drain", f"{group.get_holder_host(0)}-gateway"), daemon=True).start()
    exit_count = 0
    while time.time() < drain_time + 6:
        time.sleep(0.2)
        for (host, service), process in list(group.processes.items()):
            if process.poll() is not None:
                exit_count += 1
                last_line = (group.directory / f"{host}-{service}.log").read_text().splitlines()[-1]
                print(f"{host} {service} exited with {process.returncode}: {last_line}")
                group.start_service(host, service)
    (stream,) = recorder.finish_recording(1)
    stall_s, stall_time = stream.find_longest_gap()
    missing_count = len(stream.list_missing_numbers())
    return exit_count == 0 and missing_count == 0, format_result(
        "no exit and no missing IPv4 packet",
        f"{exit_count} exits, {missing_count} missing, a stall of {stall_s:.2f} s at {stall_time - drain_time:+.2f} s",
    )


run_test(check_promise)
