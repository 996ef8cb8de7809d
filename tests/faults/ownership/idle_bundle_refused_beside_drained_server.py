#!/usr/bin/python3 -B
"""ORDER-17, ORDER-10: an idle bundle must resume like an orphan, which a drained server takes if no other can.

server-1 is full and server-2 is drained. A site returns after the idle timeout.
--control makes the bundle an orphan instead: its owner, server-3, crashes.
"""


from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import measure_time_until, wait_until

MAX_WAIT_S = 15


def check_promise():
    group = Group()
    group.add_servers(1, max_bundles=1, idle_timeout_s=3)
    group.connect_sites(1)
    (drained_server,) = group.add_servers(1)
    (owner,) = group.add_servers(1, idle_timeout_s=3)
    group.run_ctl(f"drain {drained_server.name}")
    site = group.connect_sites(1, (5, 10))[0]
    if not IS_CONTROL:
        for channel in site.channels:
            channel.set_loss(1)
        wait_until("the bundle is offline", lambda: site.get_bundle()["state"] == "offline", 20)
    owner.stop_process()
    for channel in site.channels:
        channel.set_loss(0)
    resume_s = measure_time_until(site.has_service, MAX_WAIT_S)
    print(site.get_status_text(), group.get_bundle_counts())
    outcome = f"none within {MAX_WAIT_S} s" if resume_s is None else f"{resume_s:.1f} s"
    return resume_s is not None and resume_s <= 3, f"expected service within 3 s; got {outcome}"


run_test(check_promise)
