#!/usr/bin/python3 -B
"""Two sites reach each other, although one uplink has an address in 100.64.0.0/10.

wan0 gets 100.100.7.9/10 by DHCP, as behind a carrier's NAT. The pool is the manual's 100.64.0.0/16. The router and its
LAN host ping a second site, and that site pings the router. --control leases the same address with the length 24.
"""

from fixture.dhcp_modem import start_dhcp_server, start_networkd
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, run_command, try_command, wait_until


def start_second_site(fixture):
    fixture.create_namespace("dairy")
    run_command(
        """ip link add line type veth peer name wan0 netns dairy; ip address add 10.2.0.1/24 dev line
        ip link set line up; ip -n dairy address add 10.2.0.2/24 dev wan0; ip -n dairy link set wan0 up
        ip -n dairy route add default via 10.2.0.1""",
        "isp",
    )
    key_path, config_path = fixture.directory / "dairy.key", fixture.directory / "dairy.toml"
    public_key = fixture.run_ctl(f"key generate {key_path}")
    fixture.run_ctl(f"subscriber add dairy --public-key {public_key}")
    config_path.write_text(fixture.run_ctl(f"subscriber config dairy --interface wan0 --private-key-file {key_path}"))
    fixture.start_process("dairy", "dairy", [PROGRAM_DIRECTORY / "stackbond-agent", "--config", config_path])


def wait_for_address(namespace):
    command = "ip -4 -brief address show stackbond0"
    fields = wait_until(f"{namespace} has its address", lambda: try_command(command, namespace).stdout.split()[2:])
    return fields[0].split("/")[0]


def is_reachable(namespace, address):
    return try_command(f"ping -c 3 -i 0.3 -W 1 {address}", namespace).returncode == 0


def check_site_to_site_traffic():
    fixture = Fixture()
    fixture.create_site(has_static_addresses=False)
    fixture.start_group()
    fixture.add_subscriber()
    # The carrier's network has nothing to do with the group's pool.
    run_command("ip address add 100.100.7.1/24 dev modem0; sysctl -qw net.ipv4.conf.modem0.arp_ignore=1", "isp")
    start_dhcp_server(0, "100.100.7.9", "255.255.255.0" if IS_CONTROL else "255.192.0.0", "100.100.7.1", "100.100.7.1")
    start_dhcp_server(1, "10.1.1.2", "255.255.255.0", "10.1.1.1", "10.1.1.1")
    fixture.start_agent()
    start_networkd(fixture)
    start_second_site(fixture)
    wait_until("wan0 is up", lambda: fixture.get_status().get("channels", [{}])[0].get("state") == "up")
    fixture.wait_for_service()
    farm_address, dairy_address = wait_for_address("site"), wait_for_address("dairy")
    log_message(fixture.summarize_status())
    log_message(run_command(f"ip route get {dairy_address}", "site"))
    actual = {
        "router_to_dairy": is_reachable("site", dairy_address),
        "lan_to_dairy": is_reachable("lan", dairy_address),
        "dairy_to_router": is_reachable("dairy", farm_address),
    }
    return compare_values(dict.fromkeys(actual, True), actual)


run_test(check_site_to_site_traffic)
