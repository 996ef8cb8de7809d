"""Starts this build's packages on the files that create_fixture.py has stored from a release."""

import json
import os
import shutil
import tempfile
import unittest
from pathlib import Path

from stored_group import CORE_NAMES, ROUTER_ADDRESS, SITE_NAMES, StoredGroup, wait_until


class ReleaseTest(unittest.TestCase):
    def setUp(self) -> None:
        fixture = Path(os.environ["STACKBOND_FIXTURE_DIRECTORY"])
        self.expected = json.loads((fixture / "expected.json").read_text())
        directory = self.enterContext(tempfile.TemporaryDirectory(prefix="stackbond-hosts-"))
        self.group = StoredGroup(Path(directory), Path(os.environ["STACKBOND_PACKAGE_DIRECTORY"]))
        self.network = self.group.network
        self.addCleanup(self.network.stop_hosts)
        self.addCleanup(lambda: print(self.network.format_logs()))
        self.group.create_hosts((fixture / "router.conf").read_text())
        for name in CORE_NAMES + SITE_NAMES:
            shutil.copy(fixture / f"{name}.tar.xz", self.group.hosts[name].home / "files.tar.xz")
        self.network.run_on_hosts(CORE_NAMES + SITE_NAMES, "tar --extract --file files.tar.xz --directory /")

    def test_ledger_disks(self) -> None:
        self.network.run_on_hosts(CORE_NAMES, "systemctl start stackbond-ledger")
        wait_until("every ledger member votes",
                   lambda: {row["state"] for row in self.group.run_ctl("ledger status")["members"]} == {"voter"})
        self.check_group()
        self.network.run_on_hosts(CORE_NAMES, "test ! -e /var/lib/stackbond-ledger/replaced-*")
        self.group.core.run_script("""
            stackbondctl init group.toml --output-directory group
            for key in group identity; do cmp {group/hosts/core-1,/etc/stackbond}/$key.key; done""")

    def test_backup(self) -> None:
        self.network.run_on_hosts(CORE_NAMES, "rm -r /var/lib/stackbond-ledger; systemctl start stackbond-ledger")
        self.group.run_ctl("ledger restore ledger.backup --stopped 10.0.0.1,10.0.0.2,10.0.0.3")
        self.check_group()

    def check_group(self) -> None:
        self.group.start_gateways_and_servers()
        self.check_reports()
        self.check_bindings()
        self.check_traffic()

    def check_reports(self) -> None:
        """Expects every row and value of the release. A later version may add keys."""
        for name, rows in self.group.read_reports().items():
            expected_rows = self.expected["reports"][name]
            self.assertEqual([{key: row[key] for key in expected_rows[0]} for row in rows], expected_rows, name)

    def check_bindings(self) -> None:
        """Expects that no bound or quarantined address or prefix, and no identifier, goes to a new subscriber."""
        subscribers = self.expected["reports"]["subscribers"]
        command = f"subscriber add new --public-key {self.group.core.run_script('stackbondctl key generate key')}"
        for row in subscribers:
            for binding in ([row["address"]] if row["address"] else []) + row["routed_prefixes"] + row["quarantined"]:
                option = "--routed-prefixes" if "/" in binding else "--address"
                result = self.group.core.try_script(f"stackbondctl {command.strip()} {option} {binding}")
                self.assertIn(f"the subscriber with id {row['id']}", result.stderr)
                interval, = self.group.run_ctl(f"address history {binding}")["bindings"]
                self.assertEqual((interval["name"], interval["start"], interval["end"]),
                                 (row["name"], "unknown", "unknown" if binding in row["quarantined"] else None))
        new_subscriber, = self.group.run_ctl(command)["subscribers"]
        self.assertGreater(new_subscriber["id"], max(row["id"] for row in subscribers))

    def check_traffic(self) -> None:
        self.group.connect_sites()
        self.network.run_on_hosts(SITE_NAMES, f"ping -c 5 -i 0.05 -w 30 {ROUTER_ADDRESS}")
        epochs = self.group.read_epochs()
        for index, name in enumerate(SITE_NAMES):
            self.assertGreater(epochs[name], self.expected["epochs"][name])
            subscriber, usage = (self.expected["reports"][key][index] for key in ("subscribers", "usage"))
            addresses = self.group.hosts[name].run_script("ip address show dev stackbond0")
            self.assertIn(f"inet {subscriber['address']}/", addresses)
            self.assertIn(f"inet6 {subscriber['ipv6_prefix'].partition('/')[0]}", addresses)
            for key in "up_bytes", "down_bytes":
                self.assertGreater(usage[key], 0)
                wait_until(f"{key} of {name} rises",
                           lambda: self.group.run_ctl("subscriber usage")["usage"][index][key] > usage[key])


if __name__ == "__main__":
    unittest.main(buffer="STACKBOND_VERBOSE" not in os.environ)
