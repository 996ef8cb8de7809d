#!/usr/bin/python3 -B
"""SUB-9, TIME-7: a site must be back within 8 s of `subscriber resume`.

While the subscriber is suspended, one of its two uplinks loses its link 15 times within 45 s and then stays up.
The other uplink works all the time. --control leaves the link up.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import measure_time_until, run_command, wait_until

FLAP_COUNT = 15
RESUME_LIMIT_S = 8
MAX_WAIT_S = 180


def check_promise():
    group = Group()
    group.add_servers(3)
    site = group.create_site()
    site.arguments += ["--log-level", "debug"]
    site.start_process()
    wait_until("the site has service", site.has_service, 20)
    group.run_ctl(f"subscriber suspend {site.name}")
    wait_until("the site knows of its suspension", lambda: "suspended" in site.get_status_text(), 20)
    for _ in range(FLAP_COUNT):
        for state in ("down", "up"):
            if not IS_CONTROL:
                run_command(f"ip link set {site.channels[1].peer} {state}")
            time.sleep(1.5)
    # The worst moment for `resume` is just after an attempt on the working uplink.
    refusal_count = site.read_log().count("channel 0 was refused")
    measure_time_until(lambda: site.read_log().count("channel 0 was refused") > refusal_count, 20)
    print(*[line for line in site.read_log().splitlines() if "was refused" in line][-3:], sep="\n")
    group.run_ctl(f"subscriber resume {site.name}")
    resume_s = measure_time_until(site.has_service, MAX_WAIT_S)
    outcome = f"none within {MAX_WAIT_S} s" if resume_s is None else f"{resume_s:.1f} s"
    return resume_s is not None and resume_s <= RESUME_LIMIT_S, (
        f"expected service within {RESUME_LIMIT_S} s of `subscriber resume`; got {outcome}"
    )


run_test(check_promise)
