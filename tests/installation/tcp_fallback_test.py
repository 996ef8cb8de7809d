"""Blocks UDP on a site's uplinks, in the groups of the deployment guide."""

import time

from deployment_fixture import DeploymentTest, read_guide_blocks, run_tests
from virtual_network import INTERNET_ADDRESS, wait_until


class TcpFallbackTest(DeploymentTest):
    subscriber_name = "farm"

    def list_channels(self, key: str) -> list[str]:
        return [channel[key] for channel in self.run_ctl(f"show bundle {self.subscriber_name}")["channels"]]

    def wait_for_transports(self, *expected_transports: str) -> None:
        def has_transports() -> bool:
            views = self.read_agent_status(), self.run_ctl(f"show bundle {self.subscriber_name}")
            return all([(channel["state"], channel["transport"]) for channel in view["channels"]] ==
                       [("up", transport) for transport in expected_transports] for view in views)

        start_time = time.monotonic()
        wait_until(f"the channels are up with {expected_transports}", has_transports)
        print(f"{expected_transports} after {time.monotonic() - start_time:.1f} s")

    def check_server_failures(self) -> None:
        """Stops, kills and freezes the server at which the site's only channel enters."""
        self.site.run_script("ip link set wan1 down")
        bundles = self.read_bundles()
        for failure, repair in (("systemctl stop stackbond-server", "systemctl start stackbond-server"),
                                ("systemctl kill stackbond-server", "systemctl start stackbond-server"),
                                ("kill -STOP $(pidof stackbond-server)", "kill -CONT $(pidof stackbond-server)")):
            ingress = self.hosts[self.list_channels("server")[0]]
            print(failure)
            ingress.run_script(failure)
            self.check_service(bundles)
            wait_until("the channel enters elsewhere",
                       lambda: self.list_channels("server")[:1] not in ([], [ingress.name]))
            self.assertEqual(self.list_channels("transport")[0], "tcp")
            ingress.run_script(repair)
            wait_until("all servers are ready",
                       lambda: [row["state"] for row in self.run_ctl("show servers")["servers"]] == ["ready"] * 3)


class TcpOverAnycastTest(TcpFallbackTest):
    def test_channels_fall_back_and_return(self) -> None:
        self.deploy_group()
        self.open_subscriber_streams(self.site, "farm")
        bundles = self.read_bundles()
        self.wait_for_transports("udp", "udp")
        self.wait_for_standbys()
        self.block_udp("iifname site-wan0", "iifname site-wan1")
        self.wait_for_transports("tcp", "tcp")
        self.check_service(bundles)
        missing_counts = [stream.get_missing_count() for stream in self.streams]

        self.block_udp("oifname site-wan0")
        self.wait_for_transports("tcp", "udp")
        self.check_service(bundles)
        self.assertEqual([stream.get_missing_count() for stream in self.streams], missing_counts)
        block, = read_guide_blocks("site-router.md", "When an uplink blocks UDP")
        for text in self.core.run_script(block), self.site.run_script("stackbond-agent status"):
            self.assertRegex(text, r"TRANSPORT.*\n.* wan0 +up +tcp .*\n.* wan1 +up +udp ")
        self.check_server_failures()


class TcpOverDnsTest(TcpFallbackTest):
    def test_site_joins_without_udp_and_survives_servers(self) -> None:
        self.site.run_script("""rm /etc/hosts; printf '192.0.2.%s bond.example.net\\n' 11 12 13 > /etc/hosts
                                echo multi on > /etc/host.conf""")
        self.block_udp("")
        self.deploy_group(read_guide_blocks("deployment.md", "Publishing a DNS name")[0])
        self.open_subscriber_streams(self.site, "farm")
        self.wait_for_transports("tcp", "tcp")
        self.check_server_failures()


class SharedAddressTest(TcpFallbackTest):
    subscriber_name = "dairy"

    def test_router_enrols_without_udp_and_its_modems_lease_one_address(self) -> None:
        self.block_udp("")
        self.run_blocks(read_guide_blocks("deployment.md", "[1-5]") + read_guide_blocks("enrolment.md"))
        self.wait_for_transports("tcp", "tcp")
        self.site.run_script("systemctl stop stackbond-agent; sed -i s/wan/modem/ /etc/stackbond/agent.toml")
        for index in range(2):
            self.network.add_modem(self.site, index)
        self.site.run_script("ip link delete wan0; ip link delete wan1; systemctl start stackbond-agent")
        self.wait_for_transports("tcp", "tcp")
        self.site.run_script(f"ping -c 1 -w 30 -I stackbond0 {INTERNET_ADDRESS}")
        self.block_udp()
        self.wait_for_transports("udp", "udp")


if __name__ == "__main__":
    run_tests()
