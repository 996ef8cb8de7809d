#!/usr/bin/python3 -B
"""Every packet that enters the agent's device must be delivered or counted, also if the agent is restarted.

The site's channels drop all datagrams for `outage_s`. After 1 s the agent gets SIGTERM and starts again. --control does
not restart it.
"""

import threading
import time
from functools import partial

from fixture.recorded_group import Lab, Recorder, subtract_counters, sum_packet_counters
from fixture.runner import IS_CONTROL, compare_values, run_cases


class Outage:
    """Starts an upstream flow, and 2 s later the outage."""

    def __init__(self, outage_s):
        self.lab = Lab([["dsl", "dsl"]])
        self.bundle, self.device = self.lab.read_bundle(0), self.lab.read_device_counters(0)
        self.recorder = Recorder([self.lab.create_flow(0, "up", 300)])
        time.sleep(2)
        fault = {"kind": "channel_blackhole", "sites_percent": 100, "profile": "dsl", "duration_s": outage_s}
        self.thread = threading.Thread(target=self.lab.apply_faults, args=[fault])
        self.thread.start()

    def restart_agent(self):
        """Returns the numbers of sent and of counted packets after the outage."""
        if not IS_CONTROL:
            self.lab.stop_agent(0)
            self.lab.start_agent(0)
        self.thread.join()
        (stream,) = self.recorder.finish_recording(6)
        counters = subtract_counters(self.lab.read_bundle(0), self.bundle, "up")
        print(f"received={len(stream.arrival_numbers)} counters={counters}")
        return len(stream.send_times), sum_packet_counters(counters)


def check_packets_before_stop(outage_s):
    outage = Outage(outage_s)
    time.sleep(0.9)
    outage.recorder.stop_sending()
    time.sleep(0.1)
    read_count = outage.lab.read_device_counters(0)["tx"]["packets"] - outage.device["tx"]["packets"]
    _, counted_count = outage.restart_agent()
    return counted_count >= read_count, f"expected {read_count} counted upstream packets; got {counted_count}"


def check_packets_during_stop(outage_s):
    """The flow continues for 2 s, while the stopping agent waits for acknowledgements."""
    outage = Outage(outage_s)
    time.sleep(1)
    threading.Timer(2, outage.recorder.stop_sending).start()
    return compare_values(*outage.restart_agent())


CASES = {
    "agent_restart_loses_uncounted_packets": partial(check_packets_before_stop, outage_s=2),
    "agent_restart_in_long_outage_loses_packets": partial(check_packets_before_stop, outage_s=8),
    "stopping_agent_leaves_packets_unread": partial(check_packets_during_stop, outage_s=6),
}
run_cases(CASES)
