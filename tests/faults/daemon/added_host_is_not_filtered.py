#!/usr/bin/python3 -B
"""SEC-14: only port 4700 is public, also on a host that is added as docs/operations.md says.

The plan's private_prefixes is empty. With --control, the routers also load the new filter.nft, which the
procedure does not mention.
"""

import socket
from pathlib import Path

from fixture.routed_group import PLAN, Deployment
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import open_socket, run_command


def can_connect(address: str, port: int) -> bool:
    with open_socket("internet", socket.SOCK_STREAM) as client:
        client.settimeout(1)
        return client.connect_ex((address, port)) == 0


def check_promise() -> tuple[bool, str]:
    deployment = Deployment(PLAN.replace('["10.0.0.0/24", "fd00::/64"]', "[]"))
    deployment.start_group("100.64.0.0/16 --shards 8")
    run_command("ip route add 10.0.0.0/24 via 172.16.254.2", "internet")
    row = '{ id = 4, name = "core-4", address = "10.0.0.4", ipv6_address = "fd00::4", roles = ["server", "gateway"] }'
    deployment.plan = deployment.plan.removesuffix("]\n") + row + "]\n"
    deployment.core_names.append("core-4")
    deployment.add_host("core-4")
    deployment.attach_to_switch("core-4", 4)
    deployment.write_configuration()
    for name in deployment.router_names:
        deployment.run_birdc(name, "configure")
        if IS_CONTROL or "filter.nft" in Path("docs/operations.md").read_text():
            run_command(f"nft -f {deployment.get_directory(name)}/filter.nft", name)
    for service in "bird", "gateway", "server":
        deployment.start_service("core-4", service)
    deployment.wait_for_placement(4, stable_s=1)
    endpoints = [(address, port) for address in ("10.0.0.1", "10.0.0.4") for port in (4701, 4703, 4704, 4705)]
    return compare_values([], [endpoint for endpoint in endpoints if can_connect(*endpoint)])


run_test(check_promise)
