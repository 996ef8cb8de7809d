#!/usr/bin/python3 -B
"""A site cannot falsify down_bytes (COUNT-9), and its rate plan holds within 5% (SUB-5).

The subscriber has a plan of 1 Mbit/s, and the core sends it 8 Mbit/s of numbered UDP packets. The scripted site
reports 300 ms of extra delay on its second channel, so the owner uses late binding there. It takes each packet from the
payload fragments, and waits for no binding. With --control it reports the true delay of that channel.
"""

from fixture.input_lab import Lab
from fixture.payload_reader import DURATION_S, measure_download
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

PLAN_MBPS = 1


def check_promise():
    with Lab(server_count=3, site_count=1) as lab:
        if lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", str(PLAN_MBPS)).returncode != 0:
            raise SetupError("subscriber set --down-mbps failed")
        received_bytes, billed_bytes = measure_download(
            lab, 0 if IS_CONTROL else 0.3, min_received_bytes=PLAN_MBPS * 1e6 / 8 * DURATION_S / 2
        )
        # The queue drains for up to 3 s after the last packet.
        plan_bytes = round(1.05 * PLAN_MBPS * 1e6 / 8 * (DURATION_S + 3))
        return (
            received_bytes <= min(1.05 * billed_bytes, plan_bytes),
            f"expected the site to receive at most down_bytes and at most the plan's {plan_bytes} bytes, got "
            f"{received_bytes} bytes in distinct whole packets with down_bytes={billed_bytes}",
        )


run_test(check_promise)
