#!/usr/bin/python3 -B
"""A restricted site exchanges packets only with the restricted_prefixes, in both families and after its owner's crash.

The change itself costs no packet to the portal. With --control the subscriber is not restricted.
"""

import ipaddress
import select
import time

from fixture.dual_stack import CORE_IPV6_ADDRESS, connect_dual_stack_site
from fixture.managed_sites import list_differences
from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import CORE_ADDRESS, Group, Site, Stream, finish_streams
from fixture.system import open_udp_socket, poll_until, run_command, wait_until

PORTAL_ADDRESSES = [CORE_ADDRESS, CORE_IPV6_ADDRESS]
# Each differs from a portal's prefix in the last bit of that.
OTHER_ADDRESSES = ["198.18.0.2", "2001:db8:ffff::2"]


def list_open_paths(site: Site) -> set[tuple[str, str]]:
    """Returns each direction and core address on which a datagram arrives."""
    site_ipv6_address = str(ipaddress.ip_network(site.subscriber["ipv6_prefix"])[1])
    paths = {}
    for address in PORTAL_ADDRESSES + OTHER_ADDRESSES:
        core_socket = open_udp_socket(None, address)
        site_socket = open_udp_socket(site.namespace, site_ipv6_address if ":" in address else site.address)
        core_socket.sendto(b"down", site_socket.getsockname())
        site_socket.sendto(b"up", core_socket.getsockname())
        paths |= {core_socket: ("up", address), site_socket: ("down", address)}
    time.sleep(0.3)
    return {paths[receiver] for receiver in select.select(list(paths), [], [], 0)[0]}


def check_restriction() -> tuple[bool, str]:
    group = Group()
    group.add_servers(3, restricted_prefixes=["198.18.0.0/31", "2001:db8:ffff::/127"])
    site = connect_dual_stack_site(group)
    run_command("; ".join(f"ip address add {address} dev lo" for address in OTHER_ADDRESSES))
    portal_paths = {(direction, address) for direction in ("up", "down") for address in PORTAL_ADDRESSES}
    all_paths = portal_paths | {(direction, address) for direction in ("up", "down") for address in OTHER_ADDRESSES}
    wait_until("all paths are open", lambda: list_open_paths(site) == all_paths, 10)
    expected_paths = all_paths if IS_CONTROL else portal_paths

    streams = [Stream(site, direction, 200) for direction in ("up", "down")]
    group.run_ctl(f"subscriber {'unrestrict' if IS_CONTROL else 'restrict'} {site.name}")
    actual = {"restricted": poll_until(lambda: list_open_paths(site) == expected_paths, 3)}
    actual["no loss"] = [result["missing"] for result in finish_streams(streams, settle_s=0.5)] == [0, 0]
    actual["diagnosis"] = (site.get_bundle()["diagnosis"][0]["code"] == "restricted") != IS_CONTROL
    time.sleep(1)
    start_count = site.get_bundle()["up"]["source_rejected_packets"]
    list_open_paths(site)
    expected_count = start_count + (0 if IS_CONTROL else len(OTHER_ADDRESSES))
    actual["counted"] = poll_until(lambda: site.get_bundle()["up"]["source_rejected_packets"] == expected_count, 3)
    group.find_owner(site).stop_process()
    seen_paths: set[tuple[str, str]] = set()
    poll_until(lambda: seen_paths.update(list_open_paths(site)) or seen_paths >= expected_paths, 6, 0)
    actual["at the next owner"] = seen_paths == expected_paths
    group.run_ctl(f"subscriber unrestrict {site.name}")
    actual["unrestricted"] = poll_until(lambda: list_open_paths(site) == all_paths, 3)
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_restriction)
