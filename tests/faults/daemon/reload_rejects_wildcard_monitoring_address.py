#!/usr/bin/python3 -B
"""A reload of a valid file applies [monitoring] and max_bundles (MAINT-10).

The monitoring address changes from 10.0.0.1:4704 to 0.0.0.0:4704, and max_bundles from 200 to 300. With --control the
address changes to 127.0.0.1:4704.
"""

import os
import signal
import time

from fixture.input_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError


def check_promise():
    with Lab(server_count=3, site_count=1) as lab:
        path = lab.state_directory / "server-0.toml"
        address = "127.0.0.1:4704" if IS_CONTROL else "0.0.0.0:4704"
        path.write_text(
            path.read_text().replace("10.0.0.1:4704", address).replace("max_bundles = 200", "max_bundles = 300")
        )
        if lab.run_ctl("config", "check", str(path)).returncode != 0:
            raise SetupError("config check rejects the new file")
        os.kill(lab.topology["servers"][0]["pid"], signal.SIGHUP)
        time.sleep(2)
        print(*(line for line in lab.read_log("server-0").splitlines() if "reload" in line), sep="\n")
        status = lab.request_status(0, "/healthz", host="127.0.0.1")
        max_bundles = next(
            server["max_bundles"]
            for server in lab.query_json("show", "servers")["servers"]
            if server["name"] == "server-0"
        )
        return (
            (status, max_bundles) == (200, 300),
            f"expected 200 from 127.0.0.1:4704 and max_bundles=300, got {status} and max_bundles={max_bundles}",
        )


run_test(check_promise)
