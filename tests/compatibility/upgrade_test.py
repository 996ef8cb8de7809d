"""Follows the upgrade steps of CHANGELOG.md on the stored group of a release, while a site sends and receives.

The sites run the release's agent throughout. The hosts start with the programs of 0.3.0, or with this build's if the
release is an earlier one. `make earlier-releases` builds those programs.
"""

import os
import re
import shutil
import textwrap
import unittest
from pathlib import Path

from compatibility_test import ReleaseTest, contains_values
from stored_group import CORE_NAMES, SITE_NAMES, wait_until

# stored_group extends the module path.
from numbered_stream import NumberedStream
from virtual_network import INTERNET_ADDRESS

# Outside 2001:db8::/32, which is a subscriber prefix of the stored group.
INTERNET_IPV6_ADDRESS = "3fff::1"
SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
# By the fixture's name: the release's commit, and the version whose upgrade steps apply.
RELEASES = {"0.2.0": ("91e54e1", "0.2.0"), "15c68c6": ("15c68c6", "0.3.0"), "eae0d1e": ("eae0d1e", "0.3.0")}
MAX_STALL_S = 10


def read_upgrade_blocks(version: str) -> list[str]:
    changelog = (SOURCE_DIRECTORY / "CHANGELOG.md").read_text()
    section = changelog.partition(f"### Upgrading from {version}\n")[2].partition("\n##")[0]
    assert section, f"CHANGELOG.md has no steps for {version}"
    return [textwrap.dedent(block) for block in re.findall(r"```sh\n(.*?)```", section, re.DOTALL)]


class UpgradeTest(ReleaseTest):
    def count_upstream_loss(self) -> int:
        counters = self.group.run_ctl("show bundle farm")["up"]
        return int(counters["lost_packets"] + counters["queue_dropped_packets"])

    def install_programs(self, commit: str) -> None:
        directory = SOURCE_DIRECTORY / "build/releases" / commit
        names = SITE_NAMES + (CORE_NAMES if (directory / "stackbond-server").exists() else ())
        for name in names:
            shutil.copytree(directory, self.group.hosts[name].home / "programs")
        self.network.run_on_hosts(names, "install programs/* /usr/bin/")

    def start_release(self) -> None:
        self.network.run_on_hosts(CORE_NAMES, "systemctl start stackbond-ledger")
        self.wait_for_voters()
        self.group.start_gateways_and_servers()
        self.group.connect_sites()
        if self.has_history:
            self.start_radius()

    def is_healthy(self) -> bool:
        warnings = self.group.core.try_script("stackbondctl status").stderr
        print(warnings, end="")
        return not warnings

    def add_ipv6_addresses(self) -> None:
        for name, number in zip((*CORE_NAMES, self.group.router.name), (1, 2, 3, 254), strict=True):
            self.group.hosts[name].run_script(f"ip address replace fd00::{number}/64 dev eth0 nodad")

    def test_upgrade_steps(self) -> None:
        commit, version = RELEASES[Path(os.environ["STACKBOND_FIXTURE_DIRECTORY"]).name]
        self.install_programs(commit)
        self.start_release()
        farm, mill = (self.group.hosts[name] for name in SITE_NAMES)
        subscribers = self.group.run_ctl("subscriber list")["subscribers"]
        usage = self.group.run_ctl("subscriber usage")["usage"]
        stream = NumberedStream(farm, subscribers[0]["address"], self.group.hosts["internet"], INTERNET_ADDRESS)
        self.addCleanup(stream.stop_stream)
        downstream = NumberedStream(self.group.hosts["internet"], INTERNET_ADDRESS, farm, subscribers[0]["address"])
        self.addCleanup(downstream.stop_stream)
        for flow in stream, downstream:
            flow.wait_for_delivery()

        for block in read_upgrade_blocks(version):
            if "stackbondctl init" in block:
                self.add_ipv6_addresses()
                self.add_plan_keys()
            names = re.findall(r"core-\d|router-\d", block.partition("\n")[0])
            if "restart stackbond-ledger" in block:
                for name in names:
                    self.group.hosts[name].run_script(block)
                    self.wait_for_voters()
            else:
                # The packages of this build are installed already, below the release's programs.
                self.network.run_on_hosts(names, block.replace("apt-get install", "apt-get install --reinstall"))

        for flow in stream, downstream:
            flow.wait_for_delivery()
            print(f"{flow.name}: longest stall {flow.longest_stall_s:.2f} s, {flow.get_missing_count()} missing")
            numbers = list(flow.received_numbers)
            self.assertEqual(numbers, sorted(set(numbers)))
            if version == "0.3.0":
                self.assertLess(flow.longest_stall_s, MAX_STALL_S)
        wait_until("status has no warning", self.is_healthy)
        wait_until("every missing packet is counted", lambda: self.count_upstream_loss() >= stream.get_missing_count())
        self.assertTrue(contains_values(self.group.run_ctl("subscriber list")["subscribers"], subscribers))
        for earlier, row in zip(usage, self.group.run_ctl("subscriber usage")["usage"], strict=True):
            self.assertGreaterEqual(row["up_bytes"], earlier["up_bytes"])
        # The two sites have different gateways, and the second address is in a routed prefix.
        mill.run_script("ip address add 203.0.113.17 dev lo")
        for address in subscribers[1]["address"], "203.0.113.17":
            farm.run_script(f"ping -c 1 -i 0.2 -w 30 {address}")
        self.assertNotEqual(farm.try_script("ping -c 1 -W 1 10.0.0.3").returncode, 0)
        self.check_management(profile_state="unsupported")

    def test_upgrade_without_ipv6_prefix(self) -> None:
        # The release's BGP sessions then start without an IPv6 next hop at both ends.
        self.network.run_on_hosts([*CORE_NAMES, self.group.router.name], "ip -6 address flush dev eth0 scope global")
        self.group.hosts["internet"].run_script(f"ip address add {INTERNET_IPV6_ADDRESS} dev lo")
        self.test_upgrade_steps()
        for name in SITE_NAMES:
            wait_until(f"{name} gets an IPv6 reply", lambda: self.group.hosts[name].try_script(
                f"ping -c 1 -W 1 -I stackbond0 {INTERNET_IPV6_ADDRESS}").returncode == 0)


if __name__ == "__main__":
    unittest.main(buffer="STACKBOND_VERBOSE" not in os.environ)
