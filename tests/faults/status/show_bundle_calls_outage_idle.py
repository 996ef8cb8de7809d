#!/usr/bin/python3 -B
"""MON-4: `show bundle` gives the documented diagnosis. `idle` means that nothing limits the bundle: "Start a transfer".

Both gateways lose their core link while the site pings the core once per second. The control cuts nothing.
"""

import subprocess
import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab
from fixture.runner import IS_CONTROL, run_test

CUT = "".join(
    f'[[faults]]\nkind = "gateway_partition"\nat_s = 0\nduration_s = 100\ngateway = {index}\npeers = "core"\n'
    for index in (0, 1)
)


def check_diagnosis():
    with Lab() as lab:
        namespace = lab.read_topology()["sites"][0]["namespace"]
        lab.start_process(["ping", "-c", 60, CORE_ADDRESS], namespace, stdout=subprocess.DEVNULL)
        if not IS_CONTROL:
            lab.start_fault(CUT)
        time.sleep(15)
        has_service = lab.run_in_namespace(namespace, "ping", "-c", 2, "-W", 1, CORE_ADDRESS).returncode == 0
        result = lab.try_ctl("show", "bundle", "site-0")
        print(result.stdout, result.stderr, sep="", end="")
        codes = [finding["code"] for finding in lab.run_ctl("show", "bundle", "site-0")["diagnosis"]]
        names_outage = codes[0] not in ("idle", "not_limited", "uploading") or bool(result.stderr)
        return names_outage != has_service, (
            f"expected {'no outage' if has_service else 'an outage'} in the diagnosis or a warning, "
            f"got the codes {codes} and the warnings {result.stderr!r}"
        )


run_test(check_diagnosis)
