#!/usr/bin/python3 -B
"""Each subscriber gets its account's Framed-IP-Address and rate, and an accept resumes it.

Two subscribers are added as suspended, as docs/radius.md advises, and get the pool's first two addresses. Their
accounts have the same two addresses in the other order. With --control the accounts have two other addresses.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_address, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, Expected, compare_values, run_test
from fixture.system import log_message, poll_until

NAMES = ("farm", "dairy")
# The quarantine of 150 s, and a margin.
TIMEOUT_S = 180


def check_addresses():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    rows = "".join(f"{name},{group.run_ctl(f'key generate {name}.key')['public_key']},yes,10\n" for name in NAMES)
    (WORK_DIRECTORY / "subscribers.csv").write_text("name,public_key,suspended,down_mbps\n" + rows)
    group.run_ctl("subscriber import subscribers.csv")
    addresses = [group.get_subscriber(name)["address"] for name in reversed(NAMES)]
    if IS_CONTROL:
        addresses = ["100.64.0.50", "100.64.0.51"]
    for name, address in zip(NAMES, addresses):
        server.answers[name] = encode_address(address) + encode_rate_limit("20M/100M")
    group.start_connector(settings="authorization_interval_s = 2")

    def get_settings():
        return [(row["address"], row["down_mbps"], row["suspended"]) for row in map(group.get_subscriber, NAMES)]

    expected = [(address, 100.0, False) for address in addresses]
    start_time = time.monotonic()
    poll_until(lambda: get_settings() == expected, TIMEOUT_S, 1)
    log_message(f"after {time.monotonic() - start_time:.0f} s: {group.run_ctl('radius errors')}")
    return compare_values(expected, get_settings())


run_test(check_addresses, Expected.FAILURE)
