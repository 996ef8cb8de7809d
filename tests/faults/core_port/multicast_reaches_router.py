#!/usr/bin/python3 -B
"""docs/deployment.md, step 6: "Subscribers cannot reach the hosts or routers."

Each router has a UDP service on all its addresses, as an SNMP agent, a resolver or an NTP server may. A site sends a
request to ff05::2, the site-local group of all routers. --control sends it to the routers' private addresses.
"""

import select
import socket

from fixture.routed_group import ROUTER_NUMBERS, Deployment
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message, open_udp_socket

SERVICE_PORT = 161


def test_multicast():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    _, address = deployment.add_site("farm")
    services = [open_udp_socket(router, "::", SERVICE_PORT) for router in ROUTER_NUMBERS]
    client = open_udp_socket("farm", address)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"stackbond0")
    destinations = [f"fd00::{number}" for number in ROUTER_NUMBERS.values()] if IS_CONTROL else ["ff05::2"]
    answer_count = 0
    for destination in destinations * 5:
        client.sendto(b"request", (destination, SERVICE_PORT))
        for service in select.select(services, [], [], 1)[0]:
            service.sendto(b"answer", service.recvfrom(100)[1])
            if select.select([client], [], [], 1)[0]:
                log_message(f"the site got an answer from {client.recvfrom(100)[1][:2]}")
                answer_count += 1
    return answer_count == 0, (
        f"expected: no router answers the site; got: {answer_count} answers to "
        f"{5 * len(destinations)} requests to {', '.join(destinations)}"
    )


run_test(test_multicast)
