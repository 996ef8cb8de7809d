#!/usr/bin/python3 -B
"""AGENT-5 and AGENT-8: in a fallback, the router's own connections use the default route with the lowest metric.

Both modems lease the same address. wan0 is metered, and has the higher metric. The only server crashes under an outage
policy of 5 s, and the router opens 64 TCP connections. With --control the uplinks have different addresses.
"""

import json
import signal
import socket

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import Fixture
from fixture.system import open_socket, run_command, wait_until

PACKET_COUNT = 64
COUNTER_RULESET = """table inet test {
  counter wan0 {}
  counter wan1 {}
  chain count_packets {
    type filter hook postrouting priority 0
    tcp dport 9 oifname "wan0" counter name wan0
    tcp dport 9 oifname "wan1" counter name wan1
  }
}
"""


def create_nat_modem(fixture, index):
    modem = f"modem{index}"
    fixture.create_namespace(modem)
    run_command(
        f"""sysctl -qw net.ipv4.ip_forward=1
        ip link add inside up type veth peer name wan{index} netns site; ip address add 192.168.8.1/24 dev inside
        ip link add outside up type veth peer name {modem} netns isp; ip address add 10.1.{index}.2/24 dev outside
        ip -n isp address add 10.1.{index}.1/24 dev {modem}; ip -n isp link set {modem} up
        ip -n site address add 192.168.8.{100 + index * IS_CONTROL}/24 dev wan{index}; ip -n site link set wan{index} up
        ip -n site route add default via 192.168.8.1 dev wan{index} metric {200 - 100 * index}
        ip route add default via 10.1.{index}.1
        nft 'table ip nat {{ chain out {{ type nat hook postrouting priority 100; oifname outside masquerade; }}; }}'
        """,
        modem,
    )


def read_packet_counts():
    rows = json.loads(run_command("nft --json list counters", "site"))["nftables"]
    return {row["counter"]["name"]: row["counter"]["packets"] for row in rows if "counter" in row}


def check_fallback():
    fixture = Fixture()
    fixture.create_site(uplink_count=0)
    fixture.start_group()
    fixture.add_subscriber()
    for index, policy in enumerate(("metered", "normal")):
        create_nat_modem(fixture, index)
        line = f'interface = "wan{index}"'
        fixture.replace_text(fixture.site_directory / "agent.toml", line, f'{line}\npolicy = "{policy}"')
    run_command("nft -f -", "site", input=COUNTER_RULESET)
    fixture.run_ctl("outage-policy set --fallback-after 5")
    fixture.start_agent()
    fixture.wait_for_service()
    wait_until("the site has the outage policy", lambda: fixture.get_status().get("fallback_after_s") == 5)
    fixture.stop_process("server1", signal.SIGKILL)
    wait_until("the site falls back", lambda: fixture.get_status().get("lan_route") == "uplink")
    for index in range(PACKET_COUNT):
        with open_socket("site", socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as client:
            client.connect_ex((f"198.51.100.{10 + index}", 9))
    wait_until("the uplinks have sent every packet", lambda: sum(read_packet_counts().values()) == PACKET_COUNT, 3)
    return compare_values({"wan0": 0, "wan1": PACKET_COUNT}, read_packet_counts())


run_test(check_fallback)
