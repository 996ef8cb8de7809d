"""Follows the outage policy of docs/site-router.md with the router recipe's LAN."""

import time

from deployment_fixture import LAN_ADDRESS, DeploymentTest, read_guide_blocks, run_tests
from virtual_network import INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS, wait_until

FALLBACK_DELAY_S = 5
FIRST_UPLINK_SOURCES = ["172.16.2.2", "2001:db8:8000:2::2"]
SECOND_UPLINK_SOURCES = ["172.16.3.2", "2001:db8:8000:3::2"]


class OutagePolicyTest(DeploymentTest):
    def list_lan_sources(self) -> list[str]:
        """Returns the LAN's source as the Internet sees it, for each address family in which a reply returns."""
        sources = []
        for source, destination in (LAN_ADDRESS, INTERNET_ADDRESS), (self.lan_ipv6_address, INTERNET_IPV6_ADDRESS):
            with self.lan_host.open_udp_socket(source) as client, self.internet.open_udp_socket(destination) as server:
                for endpoint in client, server:
                    endpoint.settimeout(0.5)
                try:
                    client.sendto(b"request", server.getsockname())
                    peer = server.recvfrom(100)[1]
                    server.sendto(b"reply", peer)
                    client.recv(100)
                    sources.append(peer[0])
                except TimeoutError:
                    continue
        return sources

    def wait_for_sources(self, expected_sources: list[str]) -> None:
        wait_until(f"the LAN has the sources {expected_sources}", lambda: self.list_lan_sources() == expected_sources)

    def check_no_fallback(self) -> None:
        end_time = time.monotonic() + FALLBACK_DELAY_S + 2
        while time.monotonic() < end_time:
            self.assertEqual(self.list_lan_sources(), [])

    def set_group_reachable(self, is_reachable: bool) -> None:
        self.internet.run_script(f"ip route {'delete' if is_reachable else 'add'} blackhole 192.0.2.1")

    def wait_for_policy(self, expected_delay_s: int | None) -> None:
        self.assertEqual(self.run_ctl("outage-policy show")["fallback_after_s"], expected_delay_s)
        wait_until("the site has the policy", lambda: self.read_agent_status()["fallback_after_s"] == expected_delay_s)

    def reboot_agent(self) -> None:
        """Leaves the next agent nothing but the disk."""
        self.site.run_script("""systemctl kill stackbond-agent
                                for family in -4 -6; do while ip $family rule delete priority 4708; do :; done; done
                                ip -6 address flush dev lan0 scope global
                                systemctl start stackbond-agent""")

    def test_site_falls_back_only_as_the_operator_allows(self) -> None:
        self.deploy_group()
        self.lan_host, self.lan_ipv6_address = self.connect_lan()
        self.bundle_sources = [self.read_bundles()["farm"]["address"], self.lan_ipv6_address]
        self.wait_for_sources(self.bundle_sources)
        for value in "0", "4", "86401", "30s", "-5", "":
            result = self.core.try_script(f"stackbondctl outage-policy set --fallback-after '{value}'")
            self.assertEqual(result.returncode, 2)
            self.assertIn("expected never, or 5 to 86400 seconds", result.stderr)
        self.wait_for_policy(None)
        self.run_blocks(read_guide_blocks("site-router.md", "When the group is unreachable"))
        self.wait_for_policy(30)
        self.assertIn("fallback_after=30", self.core.run_script("stackbondctl history list"))
        self.run_ctl(f"outage-policy set --fallback-after {FALLBACK_DELAY_S}")
        self.wait_for_policy(FALLBACK_DELAY_S)
        self.check_fallback()
        self.check_suspension()

        self.run_ctl("outage-policy set --fallback-after never")
        self.wait_for_policy(None)
        self.set_group_reachable(False)
        self.reboot_agent()
        self.check_no_fallback()
        self.assertNotIn(" error: ", self.site.read_log("stackbond-agent"))

    def check_fallback(self) -> None:
        start_time = time.monotonic()
        self.wait_for_sources(self.bundle_sources)
        self.set_group_reachable(False)
        self.wait_for_sources(FIRST_UPLINK_SOURCES)
        self.assertGreater(time.monotonic() - start_time, FALLBACK_DELAY_S)
        self.assertIn("LAN traffic: uplink", self.site.run_script("stackbond-agent status"))
        self.internet.run_script("ip link set site-wan0 down")
        self.reboot_agent()
        self.wait_for_sources(SECOND_UPLINK_SOURCES)
        self.set_group_reachable(True)
        self.wait_for_sources(self.bundle_sources)

    def check_suspension(self) -> None:
        self.set_group_reachable(False)
        self.run_ctl("subscriber suspend farm")
        self.wait_for_sources(SECOND_UPLINK_SOURCES)
        self.set_group_reachable(True)
        wait_until("the site hears of its suspension", lambda: self.read_agent_status()["lan_route"] == "blocked")
        self.set_group_reachable(False)
        self.site.run_script("systemctl stop stackbond-agent")
        self.assertEqual(self.list_lan_sources(), [])
        self.reboot_agent()
        self.check_no_fallback()
        self.site.run_script(f"ping -c 1 -w 30 {INTERNET_ADDRESS}; ping -c 1 -w 30 {INTERNET_IPV6_ADDRESS}")
        self.lan_host.run_script("ping -c 1 -w 30 172.16.3.1")
        self.run_ctl("subscriber resume farm")
        self.set_group_reachable(True)
        self.wait_for_sources(self.bundle_sources)
        self.wait_for_policy(FALLBACK_DELAY_S)


if __name__ == "__main__":
    run_tests()
