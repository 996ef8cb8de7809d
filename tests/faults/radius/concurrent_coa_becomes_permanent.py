#!/usr/bin/python3 -B
"""RADIUS-10: each CoA lasts until its session ends, also if two instances apply two of them at the same time.

One CoA sets a rate and the other a route. The Access-Accept has no attributes. A Disconnect then ends the session.
This is done five times. --control sends the second CoA after the ACK of the first.
"""

import socket
import time

from fixture.radius_group import (
    Group,
    RadiusServer,
    encode_attribute,
    encode_coa_request,
    encode_rate_limit,
    encode_route,
)
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import SetupError, log_message, wait_until

COA_ACK = 44


def test_concurrent_coa_requests():
    group = Group(WORK_DIRECTORY)
    RadiusServer()
    group.add_subscriber("farm")
    group.start_site("farm")
    group.start_connector("radius-1", "10.0.0.21")
    group.start_connector("radius-2", "10.0.0.22")
    group.wait_for_answer("farm")
    time.sleep(2)
    client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    client.bind(("10.0.0.10", 0))
    client.settimeout(5)
    user_name = encode_attribute(1, b"farm")
    failure_count = 0
    for index in range(5):
        client.sendto(encode_coa_request(index, user_name + encode_rate_limit("1M/1M")), ("10.0.0.21", 3799))
        codes = [client.recv(4096)[0]] if IS_CONTROL else []
        client.sendto(encode_coa_request(index, user_name + encode_route("203.0.113.0/29")), ("10.0.0.22", 3799))
        codes += [client.recv(4096)[0] for _ in range(2 - len(codes))]
        if codes != [COA_ACK, COA_ACK]:
            raise SetupError(f"the responses have the codes {codes}")
        group.apply_request("disconnect", "User-Name = farm")
        wait_until("the site has service", lambda: group.has_service("farm"), 30)
        time.sleep(2)
        subscriber = group.get_subscriber("farm")
        log_message(
            f"next session: down_mbps={subscriber['down_mbps']} routed_prefixes={subscriber['routed_prefixes']}"
        )
        failure_count += bool(subscriber["down_mbps"] or subscriber["routed_prefixes"])
        group.run_ctl("subscriber set farm --down-mbps unlimited --up-mbps unlimited --routed-prefixes none")
    return compare_values({"sessions with an earlier CoA": 0}, {"sessions with an earlier CoA": failure_count})


run_test(test_concurrent_coa_requests)
