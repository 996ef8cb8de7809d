#!/usr/bin/python3 -B
"""A pool delegates a /56, and wide-dhcpv6-client behind the site's router gets a /60 of it without a login there.

The /60 works through an owner's crash and a reboot of the router, and ends with the subscriber's address.
"""

import ipaddress
import json
import subprocess

from fixture.dual_stack import CORE_IPV6_ADDRESS, connect_dual_stack_site
from fixture.managed_sites import list_differences, set_profile
from fixture.runner import WORK_DIRECTORY, run_test
from fixture.server_group import Group
from fixture.system import poll_until, run_command, try_command

CLIENT_CONFIG = """interface up0 { send ia-pd 7; };
id-assoc pd 7 { prefix-interface office0 { sla-id 5; sla-len 4; ifid 1; }; };
"""


def connect_office_router(site_namespace: str) -> None:
    run_command("ip netns add office; mount -t tmpfs state /var/lib/dhcpv6")
    for namespace in (site_namespace, "office"):
        run_command("sysctl -qw net.ipv6.conf.default.disable_ipv6=0 net.ipv6.conf.default.accept_dad=0", namespace)
    run_command(
        "sysctl -qw net.ipv6.conf.all.forwarding=1; ip link add lan0 type veth peer name up0 netns office;"
        "ip link set lan0 up; ip address add fe80::1/64 dev lan0",
        site_namespace,
    )
    run_command(
        "ip link add office0 type veth peer name desk0;"
        "for name in lo up0 office0 desk0; do ip link set $name up; done;"
        "ip route add default via fe80::1 dev up0",
        "office",
    )
    (WORK_DIRECTORY / "dhcp6c.conf").write_text(CLIENT_CONFIG)
    with open(WORK_DIRECTORY / "dhcp6c.log", "w") as log:
        arguments = ["dhcp6c", "-f", "-D", "-c", WORK_DIRECTORY / "dhcp6c.conf", "-p", WORK_DIRECTORY / "pid", "up0"]
        subprocess.Popen(["ip", "netns", "exec", "office", *arguments], stdout=log, stderr=log)


def find_office_address() -> str | None:
    links = json.loads(run_command("ip -json -6 address show dev office0 scope global", "office"))
    return next((entry["local"] for link in links for entry in link["addr_info"] if "local" in entry), None)


def check_delegation() -> tuple[bool, str]:
    group = Group()
    group.add_servers(3)
    set_profile(group, "lan", 'lan_interface = "lan0"')
    site = connect_dual_stack_site(group, "--profile lan")
    prefix = ipaddress.ip_network(site.subscriber["ipv6_prefix"])
    connect_office_router(site.namespace)
    address = poll_until(find_office_address, 15)
    if address is None:
        return False, "expected: an address on office0; got: none"

    def has_service() -> bool:
        return try_command(f"ping -c 1 -W 0.3 -I {address} {CORE_IPV6_ADDRESS}", "office").returncode == 0

    def list_routes() -> list[tuple[str, str]]:
        routes = json.loads(run_command("ip -json -6 route show metric 4700", site.namespace))
        return sorted((route.get("type", "unicast"), route["dst"]) for route in routes)

    part = ipaddress.ip_network((address, 60), strict=False)
    actual = {"a /60 of the /56": prefix.prefixlen == 56 and part.subnet_of(prefix) and part[0] != prefix[0]}
    actual["routes"] = list_routes() == [("unicast", str(part)), ("unreachable", str(prefix))]
    actual["service"] = poll_until(has_service, 5)
    actual["an unused subnet"] = "unreachable" in try_command(f"ping -c 1 -W 1 {prefix[1 << 64]}").stdout
    actual["history"] = group.run_ctl(f"address history {address}")["bindings"][0]["ipv6_prefix"] == str(prefix)
    group.find_owner(site).stop_process()
    actual["at the next owner"] = poll_until(has_service, 5)
    site.stop_process()
    run_command("ip -6 route flush metric 4700", site.namespace)
    site.start_process()
    actual["after a reboot"] = poll_until(has_service, 5)
    group.run_ctl(f"subscriber set {site.name} --address 100.64.9.9")
    actual["ended with the address"] = poll_until(lambda: list_routes() == [], 10)
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_delegation)
