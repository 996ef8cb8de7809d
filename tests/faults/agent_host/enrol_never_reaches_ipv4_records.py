#!/usr/bin/python3 -B
"""ENROL-2: `enrol` succeeds within its 60 s if an uplink reaches the group.

The site has four uplinks whose IPv4 works, and whose modems have an IPv6 prefix but forward no IPv6. The published
name has four A and four AAAA records. --control leaves IPv6 working.
"""

import time

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, format_result, run_test
from fixture.site_router import Fixture, set_isp_filter
from fixture.system import try_command


def check_enrolment():
    fixture = Fixture()
    fixture.create_site(uplink_count=4)
    fixture.start_group(published_address="bond.test:4700")
    fixture.publish_dual_stack_name(4)
    if not IS_CONTROL:
        set_isp_filter('iifname "modem*" meta nfproto ipv6 drop')
    token = fixture.run_ctl("subscriber token --add dairy").splitlines()[-1].split(",")[1]
    start_time = time.monotonic()
    for attempt_count in (1, 2):
        result = try_command(
            f"{PROGRAM_DIRECTORY}/stackbond-agent enrol {token} --interface wan0,wan1,wan2,wan3 "
            f"--directory {fixture.site_directory}",
            "site",
        )
        if result.returncode == 0:
            break
    return (
        result.returncode == 0,
        format_result(
            "an enrolment over IPv4",
            f"exit status {result.returncode} after {attempt_count} attempts and "
            f"{time.monotonic() - start_time:.0f} s: "
            f"{(result.stdout + result.stderr).strip()}",
        ),
    )


run_test(check_enrolment)
