#!/usr/bin/python3 -B
"""SUB-14: `subscriber export` prints a file that `subscriber import` accepts.

RADIUS sets the rate plan "512k/2048k" with a CoA request. The control sets "1M/2M".
"""

import subprocess

from fixture.provisioning_lab import Lab
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, run_test
from fixture.system import wait_until

RADIUS_CONFIG = """version = 1
name = "radius-0"
group_key_file = "state/group.key"
accounting_servers = ["127.0.0.1:1813"]
secret_file = "radius.secret"
nas_address = "127.0.0.1"
coa_address = "127.0.0.1:3799"
[ledger]
endpoints = ["10.0.0.1:2379", "10.0.0.2:2379", "10.0.0.3:2379"]
"""


def check_export():
    with Lab(site_count=2) as lab:
        secret_path = lab.write_file("radius.secret", "0123456789abcdefghijklmn\n")
        lab.run_in_namespace(lab.management_namespace, "ip", "link", "set", "lo", "up")
        lab.start_process(
            [PROGRAM_DIRECTORY / "stackbond-radius", "--config", lab.write_file("radius.toml", RADIUS_CONFIG)],
            lab.management_namespace,
            stderr=subprocess.DEVNULL,
        )
        rate = "1M/2M" if IS_CONTROL else "512k/2048k"
        request = f'User-Name = "site-0", Mikrotik-Rate-Limit = "{rate}", Message-Authenticator = 0x00\n'
        wait_until(
            "CoA-ACK",
            (
                lambda: "CoA-ACK"
                in lab.run_in_namespace(
                    lab.management_namespace,
                    "radclient",
                    "-r",
                    1,
                    "-t",
                    1,
                    "-S",
                    secret_path,
                    "127.0.0.1",
                    "coa",
                    input=request,
                ).stdout
            ),
            timeout_s=30,
            interval_s=0.5,
        )
        text = lab.try_ctl("subscriber", "export").stdout
        print(text, lab.try_ctl("subscriber", "list").stdout, sep="", end="")
        result = lab.try_ctl("subscriber", "import", lab.write_file("export.csv", text))
        got = (result.stdout + result.stderr).strip().replace(f"{lab.directory}/", "")
        return result.returncode == 0, (
            f"expected exit status 0 and 2 unchanged for the import of the unedited export, "
            f"got exit status {result.returncode}: {got}"
        )


run_test(check_export)
