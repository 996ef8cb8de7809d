#!/usr/bin/python3 -B
"""After a change of the group key, a site's session must survive an outage of its channels, as it does before.

The script follows steps 1 to 4 of docs/operations.md, waits 5 s, and then drops all datagrams of 16 sites' channels
for 6.0 to 6.5 s. It does that twice. --control leaves out the key change.
"""

import time

from fixture.lab_key import change_group_key
from fixture.recorded_group import Lab, Recorder, subtract_counters
from fixture.runner import IS_CONTROL, run_test

PROFILE_NAMES = ["dsl", "satellite"] * 8
ROUND_COUNT = 2
PACKET_RATE = 20


def count_session_starts(lab, site_index):
    return (lab.directory / f"site-{site_index}.log").read_text().count("a session has started")


def check_promise():
    lab = Lab([[name, name] for name in PROFILE_NAMES])
    site_indexes = range(len(PROFILE_NAMES))
    flows = [lab.create_flow(index, "up", PACKET_RATE, (1500, 200)) for index in site_indexes]
    ended_count = missing_count = uncounted_count = 0
    for round_index in range(ROUND_COUNT):
        if not IS_CONTROL:
            change_group_key(lab, lab.directory / f"new-{round_index}.key")
        time.sleep(5)
        before = [
            (lab.read_bundle(index), lab.read_device_counters(index), count_session_starts(lab, index))
            for index in site_indexes
        ]
        recorder = Recorder(flows)
        time.sleep(2)
        lab.apply_faults(
            *(
                {
                    "kind": "channel_blackhole",
                    "sites_percent": 100,
                    "group": f"group_{index}",
                    "profile": name,
                    "duration_s": round(6 + index / 32, 3),
                }
                for index, name in enumerate(PROFILE_NAMES)
            )
        )
        time.sleep(4)
        for index, stream in enumerate(recorder.finish_recording()):
            bundle, device, start_count = before[index]
            read_count = lab.read_device_counters(index)["tx"]["packets"] - device["tx"]["packets"]
            counters = subtract_counters(lab.read_bundle(index), bundle, "up")
            new_session_count = count_session_starts(lab, index) - start_count
            missing_numbers = stream.list_missing_numbers()
            if new_session_count or missing_numbers:
                print(
                    f"site-{index} ({PROFILE_NAMES[index]}): new_sessions={new_session_count} read_by_agent="
                    f"{read_count} received_at_core={len(stream.arrival_numbers)} counters={counters}"
                )
            ended_count += new_session_count > 0
            missing_count += len(missing_numbers)
            uncounted_count += read_count - sum(count for key, count in counters.items() if key != "bytes")
    return (
        ended_count + uncounted_count <= 0,
        f"expected 0 ended sessions and 0 uncounted packets in {ROUND_COUNT * len(flows)} outages; got {ended_count} "
        f"ended sessions and {missing_count} missing upstream packets, {uncounted_count} of them in no counter",
    )


run_test(check_promise)
