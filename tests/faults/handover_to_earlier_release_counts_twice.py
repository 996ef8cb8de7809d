#!/usr/bin/python3 -B
"""COUNT-1: in an upgrade, a handover to a gateway of 15c68c6 must count each downstream packet once.

core-2's gateway runs the program in STACKBOND_RELEASE_PROGRAM_DIRECTORY. It is drained before the flows start, and then
undrained. --control runs this build's program there.
"""

from fixture.recorded_group import Deployment, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, compare_values, get_release_program, run_test

SITE_COUNT = 6


class MixedDeployment(Deployment):
    def get_program(self, host, service):
        if (host, service) == ("core-2", "gateway") and not IS_CONTROL:
            return get_release_program("stackbond-gateway")
        return super().get_program(host, service)


def check_promise():
    group = MixedDeployment(SITE_COUNT)
    flows = [group.create_flow(index, "down", 150, (200,)) for index in range(SITE_COUNT)]
    group.run_ctl("drain", "core-2-gateway")
    streams, _, counters = record_trigger(group, flows, lambda: group.run_ctl("undrain", "core-2-gateway"), 0.3, 6)
    excess_counts = [sum_packet_counters(counts) - len(stream.send_times) for stream, counts in zip(streams, counters)]
    return compare_values([0] * SITE_COUNT, excess_counts)


run_test(check_promise)
