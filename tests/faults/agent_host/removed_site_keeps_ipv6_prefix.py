#!/usr/bin/python3 -B
"""AGENT-2: an agent gives up its address when it hears a removal.

The trigger removes the subscriber and then reboots the router. --control changes the subscriber's address instead,
which must also take the former prefix off the LAN.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import Fixture
from fixture.system import run_command, wait_until


def has_lan_prefix(prefix):
    return f"{prefix}::2/64" in run_command("ip -6 address show dev lan0", "site")


def check_prefix():
    fixture = Fixture()
    fixture.connect_site()
    prefix = fixture.get_status()["addresses"][1].split("::")[0]
    wait_until("lan0 has the prefix", lambda: has_lan_prefix(prefix), 5)
    fixture.run_ctl("subscriber set farm --address 100.64.9.9" if IS_CONTROL else "subscriber remove farm")
    time.sleep(10)
    is_kept = has_lan_prefix(prefix)
    fixture.stop_process("agent")
    fixture.delete_site()
    fixture.create_site()
    fixture.start_agent()
    time.sleep(5)
    is_restored = has_lan_prefix(prefix)
    status = fixture.get_status()
    return (
        not is_kept and not is_restored,
        format_result(
            f"no {prefix}::2/64 on lan0",
            f"present after 10 s: {is_kept}, present after a reboot: {is_restored}, "
            f"with refusal={status['refusal']} addresses={status['addresses']}",
        ),
    )


run_test(check_prefix)
