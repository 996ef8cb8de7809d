"""The base of the tests that run the manual's commands on the Debian packages."""

import json
import os
import re
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from numbered_stream import NumberedStream
from virtual_network import INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS, Host, VirtualNetwork, connect_hosts, wait_until

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
LAN_ADDRESS = "192.168.1.2"
# BGP, the ledger, and the management, trunk and monitoring ports.
PRIVATE_TCP_PORTS = (179, 2379, 2380, 2381, 4701, 4703, 4704, 4705, 4804)


def read_guide_blocks(file_name: str, heading_pattern: str = "") -> list[str]:
    """Returns the shell blocks that name their hosts, from the sections whose heading matches `heading_pattern`."""
    sections = re.split(r"^##+ ", (SOURCE_DIRECTORY / "docs" / file_name).read_text(), flags=re.MULTILINE)
    blocks = [block for section in sections if re.match(heading_pattern, section)
              for block in re.findall(r"```sh\n(# On .*?)```", section, re.DOTALL)]
    assert blocks, f"{file_name} has no block under {heading_pattern}"
    return blocks


def run_tests() -> None:
    unittest.main(buffer="STACKBOND_VERBOSE" not in os.environ)


class DeploymentTest(unittest.TestCase):
    def setUp(self) -> None:
        self.assertEqual(os.geteuid(), 0, "creating namespaces needs root")
        directory = self.enterContext(tempfile.TemporaryDirectory(prefix="stackbond-hosts-"))
        self.network = VirtualNetwork(Path(directory), Path(os.environ["STACKBOND_PACKAGE_DIRECTORY"]))
        self.addCleanup(self.network.stop_hosts)
        self.addCleanup(lambda: print(self.network.format_logs()))
        self.network.create_hosts()
        self.hosts = self.network.hosts
        self.core = self.hosts["core-1"]
        self.internet = self.hosts["internet"]
        self.site = self.network.add_site("site")
        self.streams: list[NumberedStream] = []

    def tearDown(self) -> None:
        print(self.core.try_script("stackbondctl show bundle farm 2>&1; stackbondctl show gateways 2>&1").stdout)
        for stream in self.streams:
            print(f"{stream.name}: {stream.sent_count} sent, {len(stream.received_numbers)} received")

    def run_blocks(self, blocks: list[str]) -> None:
        for block in blocks:
            names = re.findall(r"core-\d|router-\d|site[-\d]*", block.partition("\n")[0])
            self.assertTrue(names, block)
            self.network.run_on_hosts(names, block)

    def deploy_group(self, plan_block: str | None = None) -> None:
        """Follows the deployment guide, with `plan_block` in place of step 2."""
        start_time = time.monotonic()
        self.run_blocks(read_guide_blocks("deployment.md", "1"))
        self.run_blocks([plan_block] if plan_block else read_guide_blocks("deployment.md", "2"))
        self.run_blocks(read_guide_blocks("deployment.md", "[3-6]"))
        print(f"the guide took {time.monotonic() - start_time:.1f} s")

    def follow_guide(self, uses_dns: bool = False) -> None:
        self.deploy_group(read_guide_blocks("deployment.md", "Publishing a DNS name")[0] if uses_dns else None)
        self.start_stream("site", "farm")

    def follow_quick_start(self) -> None:
        host_block, site_block = read_guide_blocks("quick-start.md")
        self.core.run_script("mkdir -p build/packages; mv *.deb build/packages")
        self.core.run_script(host_block.replace("make package", ""))
        self.site.run_script(site_block)
        self.assertEqual(self.read_bundles()["farm"]["state"], "active")

    def connect_site(self, site_name: str, subscriber_name: str, options: str = "") -> Host:
        """Repeats the guide's last step for a new site. `options` are those of `subscriber add`."""
        site = self.network.add_site(site_name)
        blocks = [block.replace("add farm", f"add farm {options}") for block in read_guide_blocks("deployment.md", "6")]
        self.run_blocks([re.sub(r"\bsite(?=:|\n)", site_name, block).replace("farm", subscriber_name)
                         for block in blocks])
        return site

    def connect_lan(self) -> tuple[Host, str]:
        """Follows the router recipe. Returns a host at LAN_ADDRESS, and its IPv6 address."""
        lan_host = self.network.add_host("lan")
        connect_hosts(self.site, "lan0", lan_host, "eth0")
        self.site.run_script("ip address add 192.168.1.1/24 dev lan0")
        lan_host.run_script(f"ip address add {LAN_ADDRESS}/24 dev eth0; ip route add default via 192.168.1.1")
        self.run_blocks(read_guide_blocks("site-router.md", "Connecting the LAN"))
        wait_until("a router advertisement", lambda: lan_host.run_script("ip -6 address show scope global"))
        return lan_host, lan_host.run_script("ip -6 -brief address show scope global").split()[2].partition("/")[0]

    def block_udp(self, *matches: str) -> None:
        """Makes the Internet drop the UDP packets that have one of the nftables `matches`, and no others."""
        rules = "".join(f"{match} meta l4proto udp drop; " for match in matches)
        self.internet.run_script(f"""nft 'flush ruleset
            table inet carrier {{ chain block_udp {{ type filter hook forward priority 0; {rules} }}; }}'""")

    def start_stream(self, site_name: str, subscriber_name: str) -> None:
        address = self.read_bundles()[subscriber_name]["address"]
        self.open_stream(self.hosts[site_name], address, self.internet, INTERNET_ADDRESS)

    def open_stream(self, sender: Host, source: str, receiver: Host, destination: str) -> NumberedStream:
        self.streams.append(NumberedStream(sender, source, receiver, destination))
        self.addCleanup(self.streams[-1].stop_stream)
        return self.streams[-1]

    def list_addresses(self, subscriber_name: str) -> tuple[str, str]:
        """Returns the IPv4 and the IPv6 address of the site's agent."""
        bundle = self.read_bundles()[subscriber_name]
        return bundle["address"], bundle["ipv6_prefix"].replace("/64", "1")

    def open_subscriber_streams(self, site: Host, subscriber_name: str) -> tuple[list[NumberedStream], ...]:
        """Returns the upstream and the downstream streams, in both address families."""
        pairs = list(zip(self.list_addresses(subscriber_name), (INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS)))
        return ([self.open_stream(site, near, self.internet, far) for near, far in pairs],
                [self.open_stream(self.internet, far, site, near) for near, far in pairs])

    def get_holder_name(self, subscriber_name: str) -> str:
        """Returns the host of the gateway that serves the subscriber."""
        return str(self.run_ctl(f"show bundle {subscriber_name}")["gateway"]).removesuffix("-gateway")

    def run_ctl(self, arguments: str) -> Any:
        return json.loads(self.core.run_script(f"stackbondctl --json {arguments}"))

    def read_bundles(self) -> dict[str, Any]:
        return {bundle["name"]: bundle for bundle in self.run_ctl("show bundles")["bundles"]}

    def add_subscriber(self, name: str) -> None:
        self.run_ctl(f'subscriber add {name} --public-key "$(stackbondctl key generate {name}.key)"')

    def read_agent_status(self) -> Any:
        return json.loads(self.site.run_script("stackbond-agent status --json"))

    def list_open_ports(self, host: Host, addresses: list[str]) -> list[str]:
        """Returns each of PRIVATE_TCP_PORTS at `addresses` that accepts a connection from `host`."""
        return host.run_script(f"""
            for address in {" ".join(addresses)}; do for port in {" ".join(map(str, PRIVATE_TCP_PORTS))}; do
              {{ timeout 1 bash -c ": <>/dev/tcp/$address/$port" 2>/dev/null && echo "$address:$port"; }} &
            done; done
            wait""").split()

    def list_ledger_states(self) -> list[str]:
        return [member["state"] for member in self.run_ctl("ledger status")["members"]]

    def wait_for_voters(self) -> None:
        wait_until("every ledger member votes", lambda: self.list_ledger_states() == ["voter"] * 3)

    def wait_for_standbys(self) -> None:
        def has_standbys() -> bool:
            gateways = [row for row in self.run_ctl("show gateways")["gateways"] if row["state"] == "ready"]
            held, protected = ({shard for row in gateways for shard in row[key]} for key in ("shards", "standby_for"))
            return bool(held) and held == protected

        wait_until("every shard has a standby", has_standbys)

    def check_service(self, earlier_bundles: dict[str, Any]) -> None:
        """Expects ordered traffic, and each subscriber's address with an equal or higher epoch."""
        for stream in self.streams:
            stream.wait_for_delivery()
            numbers = list(stream.received_numbers)
            self.assertEqual(numbers, sorted(set(numbers)), stream.name)
            print(f"{stream.name}: longest stall {stream.longest_stall_s:.2f} s, {stream.get_missing_count()} missing")
            stream.longest_stall_s = 0
        bundles = self.read_bundles()
        for name, earlier in earlier_bundles.items():
            self.assertEqual((bundles[name]["id"], bundles[name]["address"]), (earlier["id"], earlier["address"]))
            self.assertGreaterEqual(bundles[name]["epoch"], earlier["epoch"])
