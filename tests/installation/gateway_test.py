"""Checks the gateways of the deployment guide together with BIRD and two Linux routers."""

import ipaddress
import json
import time
from collections.abc import Callable
from datetime import datetime
from typing import Any

from deployment_fixture import DeploymentTest, read_guide_blocks, run_tests
from numbered_stream import SEND_INTERVAL_S, NumberedStream
from virtual_network import (CORE_NAMES, INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS, ROUTER_ADDRESSES, connect_hosts,
                             wait_until)

# Of each gateway in the guide.
THREAD_COUNT = 2
# The longest time for which two routers may each use the route of the other.
MAX_ROUTING_LOOP_S = 0.3


def measure_outage(outage: Any) -> float:
    """Returns seconds. The outage of a router that stays silent has no end yet."""
    end_time = datetime.fromisoformat(outage["end"]).timestamp() if outage["end"] else time.time()
    return end_time - datetime.fromisoformat(outage["start"]).timestamp()


class GatewayTest(DeploymentTest):
    def read_placement(self) -> dict[str, Any]:
        return {row["name"]: (row["shards"], row["standby_for"]) for row in self.run_ctl("show gateways")["gateways"]}

    def wait_for_placement(self, gateway_count: int) -> None:
        """Waits until the shards are spread over `gateway_count` gateways, and have not moved for 4 s."""
        def is_settled() -> bool:
            placement = self.read_placement()
            if sum(bool(shards) for shards, _ in placement.values()) != gateway_count:
                return False
            time.sleep(4)
            return self.read_placement() == placement

        wait_until(f"{gateway_count} gateways share the shards", is_settled)
        self.wait_for_standbys()

    def connect_site_to_gateway(self, host_name: str) -> None:
        """Connects the subscriber mill at site-2, with an address that the gateway of `host_name` serves."""
        routes = json.loads(self.hosts[host_name].run_script("ip -j route show table 147 root 100.64.0.0/16"))
        self.connect_site("site-2", "mill", f"--address {ipaddress.ip_network(routes[-1]['dst'])[9]}")
        self.assertEqual(self.get_holder_name("mill"), host_name)

    def expect_no_loss(self) -> None:
        self.check_service({})
        self.assertEqual({stream.name: stream.get_missing_count() for stream in self.streams},
                         {stream.name: 0 for stream in self.streams})


class GatewayTrafficTest(GatewayTest):
    def test_subscribers_reach_each_other_and_no_private_port(self) -> None:
        self.deploy_group()
        self.wait_for_placement(3)
        self.connect_site_to_gateway(next(name for name in CORE_NAMES if name != self.get_holder_name("farm")))
        self.check_private_ports()
        self.open_subscriber_streams(self.site, "farm")
        for farm_address, mill_address in zip(self.list_addresses("farm"), self.list_addresses("mill")):
            self.open_stream(self.site, farm_address, self.hosts["site-2"], mill_address)
            self.open_stream(self.hosts["site-2"], mill_address, self.site, farm_address)
        self.check_routed_prefixes()
        self.expect_no_loss()
        self.run_ctl("subscriber set farm --routed-prefixes none")
        for address in "100.64.200.9", "2001:db8:100:ff00::9", "203.0.113.1", "203.0.113.200":
            self.expect_no_loop(address)

    def check_private_ports(self) -> None:
        private_addresses = ["10.0.0.1", "10.0.0.2", "10.0.0.3", *ROUTER_ADDRESSES.values()]
        self.assertLessEqual({"10.0.0.1:179", "10.0.0.1:2379", "10.0.0.1:4701", "10.0.0.1:4703", "10.0.0.254:179"},
                             set(self.list_open_ports(self.hosts["core-2"], private_addresses)))
        addresses = [*private_addresses, "fd00::1", "fd00::254", "192.0.2.1", "2001:db8::1", "172.16.254.2"]
        self.assertEqual(self.list_open_ports(self.internet, addresses), [])
        # Without the routers' filter, only the gateway protects the ports.
        self.network.run_on_hosts(ROUTER_ADDRESSES, "nft flush ruleset")
        self.assertEqual(self.list_open_ports(self.site, addresses), [])
        self.core.run_script("ip address add 10.0.0.99/24 dev eth0")
        for address in "10.0.0.99", "fd00::1":
            self.internet.run_script(f"ping -c 1 -w 30 {address}")
            self.assertNotEqual(self.site.try_script(f"ping -c 1 -W 1 {address}").returncode, 0, address)
        metrics = self.core.run_script(f"""curl --silent --oauth2-bearer "$(cat /etc/stackbond/monitoring.token)" \\
                                           http://10.0.0.{self.get_holder_name("farm")[-1]}:4705/metrics""")
        self.assertRegex(metrics, r"\nstackbond_\w*private_destination\S* [1-9]")

    def check_routed_prefixes(self) -> None:
        result = self.core.try_script("stackbondctl subscriber set farm --routed-prefixes 198.18.0.0/28")
        self.assertIn("198.18.0.0/28 is outside subscriber_prefixes", result.stderr)
        self.run_ctl("subscriber set farm --routed-prefixes 203.0.113.0/28,2001:db8:101::/56")
        for address, peer, peer_address in (("203.0.113.1", self.internet, INTERNET_ADDRESS),
                                            ("203.0.113.2", self.hosts["site-2"], self.list_addresses("mill")[0]),
                                            ("2001:db8:101::1", self.internet, INTERNET_IPV6_ADDRESS)):
            self.site.run_script(f"ip address add {address} dev lo")
            peer.run_script(f"ping -c 1 -i 0.1 -w 30 {address}")
            self.open_stream(peer, peer_address, self.site, address)
            self.open_stream(self.site, address, peer, peer_address)

    def expect_no_loop(self, address: str) -> None:
        def send_ping() -> str:
            return self.internet.try_script(f"ping -c 1 -W 0.5 {address}").stdout

        wait_until(f"{address} does not answer", lambda: " 0 received" in send_ping())
        self.assertNotIn("exceeded", send_ping(), address)


class FrrRouterTest(GatewayTest):
    def test_guide_with_frr(self) -> None:
        self.run_blocks([*read_guide_blocks("deployment.md", "[1-3]"), read_guide_blocks("deployment.md", "4")[0],
                         *read_guide_blocks("routing.md", "FRR"), *read_guide_blocks("deployment.md", "[56]")])
        self.wait_for_placement(3)
        for row in self.run_ctl("show gateways")["gateways"] + self.run_ctl("show servers")["servers"]:
            self.assertEqual(row["routing"]["sessions"], [
                {"router": address, "is_established": True, "bfd_interval_ms": 50}
                for address in ROUTER_ADDRESSES.values()])
        self.open_subscriber_streams(self.site, "farm")
        self.run_ctl(f"drain {self.get_holder_name('farm')}-gateway")
        self.expect_no_loss()


class GatewayFailureTest(GatewayTest):
    """Each host has a link of its own to each router, so that it can lose the core and keep the private network."""

    def setUp(self) -> None:
        super().setUp()
        plan_block, = read_guide_blocks("deployment.md", "2")
        plan_block = plan_block.replace('"10.0.0.0/24"', '"10.0.0.0/8"').replace("fd00::/64", "fd00::/16")
        for name in CORE_NAMES:
            links = []
            for index, router_name in enumerate(ROUTER_ADDRESSES, 1):
                ipv4_network, ipv6_network = f"10.{index}.{name[-1]}.", f"fd00:{index}:{name[-1]}::"
                connect_hosts(self.hosts[router_name], name, self.hosts[name], router_name)
                for host_name, interface, number in (router_name, name, 0), (name, router_name, 1):
                    self.hosts[host_name].run_script(f"""ip address add {ipv4_network}{number}/31 dev {interface}
                                                         ip address add {ipv6_network}1{number}/64 dev {interface}""")
                links.append(f'{{ address = "{ipv4_network}1", router_address = "{ipv4_network}0", '
                             f'ipv6_address = "{ipv6_network}11", router_ipv6_address = "{ipv6_network}10" }}')
            plan_block = plan_block.replace(f'"{name}",', f'"{name}", links = [{", ".join(links)}],')
        self.deploy_group(plan_block)
        self.wait_for_placement(3)
        self.holder_name = self.get_holder_name("farm")
        self.holder = self.hosts[self.holder_name]
        self.core = self.hosts[next(name for name in CORE_NAMES if name != self.holder_name)]

    def silence_interfaces(self, host_name: str, *interfaces: str) -> None:
        """Drops every packet in both directions, from one instant on, and keeps the carrier."""
        chains = "".join(f"chain {hook}-{name} {{ type filter hook {hook} device {name} priority 0; policy drop; }}\n"
                         for name in interfaces for hook in ("ingress", "egress"))
        self.hosts[host_name].run_script(f"nft -f - <<< 'table netdev silence {{\n{chains}}}'")

    def silence_core_links(self) -> None:
        for name in ROUTER_ADDRESSES:
            self.silence_interfaces(name, self.holder_name)

    def run_fault(self, start_fault: Callable[[], object]) -> tuple[int, int]:
        """Expects ordered traffic after the fault, and true upstream counters.

        Returns how many downstream packets are in no counter of a host or a router, and
        how many were sent during the listed outages.
        """
        before = self.run_ctl("show bundle farm")
        upstream, downstream = self.open_subscriber_streams(self.site, "farm")
        self.check_service({})
        start_fault()
        self.check_service({"farm": before})
        time.sleep(2)
        for stream in self.streams:
            stream.finish_stream()
        self.check_service({"farm": before})

        def count_change(bundle: Any, direction: str, *keys: str) -> int:
            return sum(bundle[direction][key] - before[direction][key] for key in keys)

        def count_uncounted(bundle: Any, direction: str, streams: list[NumberedStream]) -> int:
            missing_count = sum(stream.get_missing_count() for stream in streams)
            return missing_count - count_change(bundle, direction, "lost_packets", "queue_dropped_packets")

        wait_until("every lost upstream packet is counted",
                   lambda: count_uncounted(self.run_ctl("show bundle farm"), "up", upstream) <= 0, 10)
        after = self.run_ctl("show bundle farm")
        for direction, streams in ("up", upstream), ("down", downstream):
            self.assertLessEqual(count_change(after, direction, "delivered_packets"),
                                 sum(len(stream.received_numbers) for stream in streams), direction)
        expired_count = self.count_expired_packets()
        print(after["gateway_outages"], expired_count, "packets expired in the routers")
        self.assertLessEqual(expired_count, MAX_ROUTING_LOOP_S / SEND_INTERVAL_S * len(self.streams))
        outage_packet_count = sum(int(measure_outage(outage) / SEND_INTERVAL_S) + 1
                                  for outage in after["gateway_outages"]) * len(downstream)
        return count_uncounted(after, "down", downstream) - expired_count, outage_packet_count

    def count_expired_packets(self) -> int:
        """When both routers lose a route at once, each uses the other's for a moment, and no host gets the packets."""
        return sum(int(line.split()[1]) for name in ROUTER_ADDRESSES for line in self.hosts[name].run_script(
            "nstat --ignore --zeros IpInHdrErrors Ip6InHdrErrors").splitlines()[1:])

    def check_listed_outages(self, start_fault: Callable[[], object]) -> None:
        uncounted_count, outage_packet_count = self.run_fault(start_fault)
        print(f"{uncounted_count} downstream packets in no counter; the outages cover {outage_packet_count}")
        self.assertLessEqual(uncounted_count, outage_packet_count)

    def check_takeover(self, start_fault: Callable[[], object]) -> None:
        self.check_listed_outages(start_fault)
        self.assertNotEqual(self.get_holder_name("farm"), self.holder_name)
        wait_until("status names the gateway",
                   lambda: f"{self.holder_name}-gateway" in self.core.try_script("stackbondctl show status").stderr)
        wait_until("the failed gateway holds no shard",
                   lambda: not self.read_placement()[f"{self.holder_name}-gateway"][0])
        # Each of its threads stays one shard's standby, whose probes show when the path returns.
        wait_until("the other gateways stand by for the shards",
                   lambda: len(self.read_placement()[f"{self.holder_name}-gateway"][1] or []) <= THREAD_COUNT)

    def test_lost_core_links(self) -> None:
        self.check_takeover(self.silence_core_links)

    def test_stopped_bird(self) -> None:
        self.check_takeover(lambda: self.holder.run_script("systemctl stop bird"))

    def test_crashed_host(self) -> None:
        def crash_host() -> None:
            self.silence_interfaces("switch", self.holder_name)
            self.silence_core_links()
            self.holder.run_script("systemctl kill stackbond-gateway stackbond-server stackbond-ledger bird")

        self.check_takeover(crash_host)

    def test_crashed_gateway(self) -> None:
        self.check_takeover(lambda: self.holder.run_script("systemctl kill stackbond-gateway"))

    def test_failed_router(self) -> None:
        def stop_router() -> None:
            self.network.route_through(["router-2"])
            self.silence_interfaces("router-1", "eth0", "eth1", *CORE_NAMES)

        placement = self.read_placement()
        self.check_listed_outages(stop_router)
        self.assertEqual(self.read_placement(), placement)

    def test_lost_link_to_one_router(self) -> None:
        """The Internet keeps using the router that has lost the holder, and then that router loses the Internet."""
        self.network.route_through(["router-1"])
        self.check_listed_outages(lambda: self.silence_interfaces("router-1", self.holder_name))
        self.hosts["router-1"].run_script("nft delete table netdev silence")
        self.wait_for_placement(3)
        self.network.route_through(["router-2"])
        self.hosts["router-1"].run_script("ip link set eth1 down")
        self.streams.clear()
        # The gateway spreads flows over the routers.
        for _ in range(8):
            self.start_stream("site", "farm")
        self.check_service({})


class GatewayMaintenanceTest(GatewayTest):
    def test_hosts_restart_come_and_go_without_loss(self) -> None:
        self.deploy_group()
        self.wait_for_placement(3)
        self.connect_site_to_gateway("core-2")
        self.open_subscriber_streams(self.site, "farm")
        self.open_subscriber_streams(self.hosts["site-2"], "mill")
        bundles = self.read_bundles()
        self.network.add_core_host("core-4")
        for heading, gateway_count in ("Stopping", 3), ("Draining", 3), ("Adding", 4), ("Rebalancing", 4):
            self.run_blocks(read_guide_blocks("operations.md", heading))
            self.wait_for_placement(gateway_count)
            self.expect_no_loss()

        routes = json.loads(self.hosts["core-4"].run_script("ip -j route show table 147 root 100.64.0.0/16"))
        self.connect_site("site-3", "barn", f"--address {ipaddress.ip_network(routes[-1]['dst'])[10]}")
        self.open_subscriber_streams(self.hosts["site-3"], "barn")
        self.run_blocks(read_guide_blocks("operations.md", "Removing"))
        self.wait_for_placement(3)
        self.expect_no_loss()
        self.check_service(bundles)
        self.assertEqual(list(self.read_placement()), [f"{name}-gateway" for name in CORE_NAMES])
        self.assertEqual(self.core.try_script("stackbondctl show status").stderr, "")


if __name__ == "__main__":
    run_tests()
