#!/usr/bin/python3 -B
"""One site's binding frames for payloads that it never sent must not delay another site (TIME-9, SEC-4).

The scripted site stores one payload byte at identifier 65,535, and sends 1,000 datagrams per second, each with 32
bindings of 65,535 payloads. With --control it sends the same datagrams with a count of 1 in each binding.
"""

from fixture.input_lab import check_other_sites_during_frames
from fixture.runner import IS_CONTROL, run_test
from fixture.scripted_site import encode_binding, encode_fragment


def check_promise():
    frames = encode_fragment(65535, b"x", is_payload=True) + 32 * encode_binding(0, 0, 1 if IS_CONTROL else 65535)
    return check_other_sites_during_frames(lambda number: frames, datagrams_per_second=1000)


run_test(check_promise)
