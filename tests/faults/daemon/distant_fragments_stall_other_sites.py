#!/usr/bin/python3 -B
"""One site's fragments at the far end of the window must not delay another site (TIME-9, SEC-4).

The scripted site sends 10,000 datagrams of 52 bytes per second. Each has one payload fragment that is 65,535
identifiers above the previous payload floor, and a payload floor above that fragment. With --control the identifiers
are consecutive.
"""

from fixture.input_lab import check_other_sites_during_frames
from fixture.runner import IS_CONTROL, run_test
from fixture.scripted_site import encode_fragment, encode_payload_floor


def check_promise():
    step = 1 if IS_CONTROL else 65536

    def make_frames(number):
        floor = (number + 1) * step
        return encode_fragment(floor - 1, b"x", is_payload=True) + encode_payload_floor(floor)

    return check_other_sites_during_frames(make_frames, datagrams_per_second=10_000)


run_test(check_promise)
