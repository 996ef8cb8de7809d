#!/usr/bin/python3 -B
"""`key status` reports no key for a gateway that does not run.

Gateway 1 crashes, and a gateway with another id and name starts at its address. With --control, none starts.
"""

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    name = group.run_ctl("show gateways")["gateways"][0]["name"]
    group.stop_services("gateway-1")
    if not IS_CONTROL:
        path = group.directory / "etc-1/gateway.toml"
        path.write_text(path.read_text().replace("id = 1", "id = 2").replace(f'name = "{name}"', 'name = "successor"'))
        group.start_services("gateway")
        wait_until("gateway 2 has registered", lambda: "successor" in group.try_ctl("show gateways").stdout)
    names = [row["name"] for row in group.run_ctl("key status")["processes"] if row["key_1"] == "primary"]
    return compare_values(["core-1"] if IS_CONTROL else ["core-1", "successor"], names)


run_test(check_promise)
