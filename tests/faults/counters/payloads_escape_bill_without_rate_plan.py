#!/usr/bin/python3 -B
"""A site cannot falsify down_bytes (COUNT-9).

The subscriber has no rate plan. The scripted site reports 300 ms of extra delay on its second channel and never
advances its receive window, so the owner preloads packets there and drops them later. With --control the site reports
the true delay of that channel.
"""

from fixture.input_lab import Lab
from fixture.payload_reader import measure_download
from fixture.runner import IS_CONTROL, run_test


def check_promise():
    with Lab(server_count=3, site_count=1) as lab:
        received_bytes, billed_bytes = measure_download(
            lab, 0 if IS_CONTROL else 0.3, min_received_bytes=1e6, advances_window=False
        )
        return (
            received_bytes <= 1.005 * billed_bytes,
            f"expected at most 0.5% more than down_bytes={billed_bytes}; got {received_bytes} bytes",
        )


run_test(check_promise)
