#!/usr/bin/python3 -B
"""AGENT-8: connections to an uplink's own address work, also if the uplinks have another address in common.

Each uplink has its own leased /32, and 192.168.100.2 for its modem's management page. The ISP drops packets whose
source is not that of their line. 32 Internet addresses connect to wan1. With --control, the second addresses differ.
"""

import socket

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture, set_isp_filter
from fixture.system import open_socket, run_command

CLIENT_ADDRESSES = [f"198.51.100.{10 + index}" for index in range(32)]
SERVICE_ADDRESS = ("10.1.1.2", 22)


def can_connect(client_address):
    with open_socket("internet", socket.SOCK_STREAM) as client:
        client.bind((client_address, 0))
        client.settimeout(0.5)
        return client.connect_ex(SERVICE_ADDRESS) == 0


def check_connections():
    fixture = Fixture()
    fixture.start_group()
    fixture.create_site()
    fixture.add_subscriber()
    for index in range(2):
        run_command(
            f"""ip -4 address flush dev wan{index}
            ip address add 192.168.100.{2 + index * IS_CONTROL}/24 dev wan{index}
            ip address add 10.1.{index}.2/32 dev wan{index}
            ip route add 10.1.{index}.1 dev wan{index} src 10.1.{index}.2
            ip route add default via 10.1.{index}.1 src 10.1.{index}.2 metric {100 + index}""",
            "site",
        )
    set_isp_filter("\n".join(f"iifname modem{index} ip saddr != 10.1.{index}.2 drop" for index in range(2)))
    run_command("\n".join(f"ip address add {address}/24 dev eth0" for address in CLIENT_ADDRESSES), "internet")
    listener = open_socket("site", socket.SOCK_STREAM)
    listener.bind(SERVICE_ADDRESS)
    listener.listen(256)
    fixture.start_agent()
    fixture.wait_for_service()
    print(run_command("ip rule; ip route show table 4701", "site"))
    return compare_values(len(CLIENT_ADDRESSES), sum(map(can_connect, CLIENT_ADDRESSES)))


run_test(check_connections)
