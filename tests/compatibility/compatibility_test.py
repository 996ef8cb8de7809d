"""Starts this build's packages on the files that create_fixture.py has stored from a release."""

import json
import os
import shutil
import tempfile
import tomllib
import unittest
from pathlib import Path
from typing import Any

from stored_group import (BILLING_NAME, CORE_NAMES, INTERNET_ADDRESS, SITE_NAMES, SUSPENDED_SITE_NAME, StoredGroup,
                          wait_until)

# stored_group extends the module path.
from radius_detail import parse_records


def contains_values(actual: Any, expected: Any) -> bool:
    """Whether `actual` has every key, row and value of `expected`. A later version may add keys and rows."""
    if isinstance(expected, dict):
        return all(key in actual and contains_values(actual[key], value) for key, value in expected.items())
    if isinstance(expected, list):
        rows = iter(actual)
        return all(any(contains_values(row, expected_row) for row in rows) for expected_row in expected)
    return bool(actual == expected)


class ReleaseTest(unittest.TestCase):
    def setUp(self) -> None:
        fixture = Path(os.environ["STACKBOND_FIXTURE_DIRECTORY"])
        self.expected = json.loads((fixture / "expected.json").read_text())
        directory = self.enterContext(tempfile.TemporaryDirectory(prefix="stackbond-hosts-"))
        self.group = StoredGroup(Path(directory), Path(os.environ["STACKBOND_PACKAGE_DIRECTORY"]))
        self.network = self.group.network
        self.addCleanup(self.network.stop_hosts)
        self.addCleanup(lambda: print(self.network.format_logs()))
        self.group.create_hosts()
        shutil.copy(fixture / "router.conf", self.group.router.home / "bird.conf")
        self.group.start_router()
        # Release 0.2.0 had no history, usage snapshots, tokens, RADIUS or state file of the agent.
        self.has_history = "outputs" in self.expected
        # Release 0.3.0 had no profiles, data caps, site logs or API.
        self.has_profiles = "profile list" in self.expected.get("outputs", {})
        if self.has_history:
            self.group.add_radius_hosts()
            self.group.add_site(SUSPENDED_SITE_NAME)
        archives = {path.name.removesuffix(".tar.xz"): path for path in fixture.glob("*.tar.xz")}
        for name, path in archives.items():
            shutil.copy(path, self.group.hosts[name].home / "files.tar.xz")
        self.network.run_on_hosts(archives, "tar --extract --file files.tar.xz --directory /")

    def wait_for_voters(self) -> None:
        wait_until("every ledger member votes",
                   lambda: {row["state"] for row in self.group.run_ctl("ledger status")["members"]} == {"voter"})

    def add_plan_keys(self) -> None:
        """No plan before 0.4.0 has an IPv6 prefix in private_prefixes, so `init` must name the keys that it needs."""
        error = self.group.core.try_script("stackbondctl init group.toml --output-directory group").stderr
        self.assertRegex(error, "private_prefixes is missing|bgp.router_ipv6_address, ipv6_address of core-1")
        self.group.core.run_script(r"""
            sed -Ei -e '/^private_prefixes/d; 1a private_prefixes = ["10.0.0.0/24", "fd00::/64"]' \
              -e 's/router_as/router_ipv6_address = "fd00::254", &/' \
              -e 's/"10.0.0.([0-9])", roles/"10.0.0.\1", ipv6_address = "fd00::\1", roles/' group.toml""")

    def test_ledger_disks(self) -> None:
        if self.has_history:
            self.check_agent_state_files()
        if self.has_profiles:
            self.check_agent_profile_files()
        self.network.run_on_hosts(CORE_NAMES, "systemctl start stackbond-ledger")
        self.wait_for_voters()
        self.check_group()
        if self.has_history:
            self.check_accounting_stops()
        self.check_management(profile_state="applied")
        self.network.run_on_hosts(CORE_NAMES, "test ! -e /var/lib/stackbond-ledger/replaced-*")
        if "ipv6_address" not in (self.group.core.home / "group.toml").read_text():
            self.add_plan_keys()
        self.group.core.run_script("""
            stackbondctl init group.toml --output-directory group
            for key in group identity; do cmp {group/hosts/core-1,/etc/stackbond}/$key.key; done""")

    def test_backup(self) -> None:
        self.network.run_on_hosts(CORE_NAMES, "rm -r /var/lib/stackbond-ledger; systemctl start stackbond-ledger")
        self.group.run_ctl("ledger restore ledger.backup --stopped 10.0.0.1,10.0.0.2,10.0.0.3")
        # A restore starts new accounting sessions.
        for output in self.expected.get("outputs", {}).values():
            output.pop("sessions", None)
        self.check_group()

    def check_group(self) -> None:
        self.group.start_gateways_and_servers()
        self.check_reports()
        self.check_bindings()
        if self.has_profiles:
            self.check_api_retries()
        self.check_traffic()
        if self.has_history:
            self.check_radius()
            self.check_tokens()

    def check_management(self, profile_state: str) -> None:
        """Expects that a stored pool and a stored subscriber take the settings that their release lacked."""
        farm = self.group.hosts[SITE_NAMES[0]]
        stored_row = self.group.run_ctl("subscriber list")["subscribers"][0]
        self.group.core.run_script(f"""
            printf '[[channels]]\\ninterface = "wan0"\\nkind = "dsl"\\n' > dsl.toml
            stackbondctl profile set dsl dsl.toml
            stackbondctl pool set {self.expected["reports"]["pools"][0]["ipv4_prefix"]} --name homes
            stackbondctl subscriber set farm --profile dsl --label region=north --pool homes
            stackbondctl subscriber restrict farm""")
        ping = f"ping -c 1 -W 0.5 -I stackbond0 {INTERNET_ADDRESS}"
        wait_until("farm is restricted", lambda: farm.try_script(ping).returncode != 0)
        self.group.run_ctl("subscriber unrestrict farm")
        wait_until("farm has service", lambda: farm.try_script(ping).returncode == 0)
        wait_until(f"the profile is {profile_state}",
                   lambda: self.group.run_ctl("profile status dsl")["profiles"][0][profile_state] == 1)
        sites = self.group.run_ctl("show sites --state online --label region=north")["sites"]
        self.assertEqual([site["name"] for site in sites], ["farm"])
        self.assertEqual(self.group.run_ctl("subscriber list")["subscribers"][0],
                         stored_row | {"profile": "dsl", "labels": {"region": "north"}})

    def check_agent_state_files(self) -> None:
        """Expects the policy, the LAN's prefix and the suspension at sites that cannot reach the group."""
        farm, suspended = (self.group.hosts[name] for name in (SITE_NAMES[0], SUSPENDED_SITE_NAME))
        for site, expected_delay_s in (farm, 600), (suspended, None):
            status = json.loads(site.run_script("systemctl start stackbond-agent; stackbond-agent status --json"))
            self.assertEqual(status["fallback_after_s"], expected_delay_s)
        self.assertIn("2001:db8:1:2::", farm.run_script("ip address show dev lan0"))
        farm.run_script("systemctl stop stackbond-agent")
        route_query = f"ip route get {INTERNET_ADDRESS} from 192.168.1.2 iif lan0"
        suspended.run_script("sysctl net.ipv4.ip_forward=1; ip address add 192.168.1.1/24 dev lan0")
        suspended.run_script("systemctl stop stackbond-agent")
        self.assertNotEqual(suspended.try_script(route_query).returncode, 0)

    def check_agent_profile_files(self) -> None:
        """Expects the profile and the data cap's count at a site that cannot reach the group."""
        mill, path = self.group.hosts["mill"], "/var/lib/stackbond-agent/stackbond0.state.quota"
        stored_bytes = tomllib.loads(mill.run_script(f"cat {path}"))["wan0"]["used_bytes"]
        self.assertGreater(stored_bytes, 1e6)
        # The count would end with the month in which it was stored.
        mill.run_script(f'sed -i "/^unix_time_s/s/=.*/= $(date +%s)/" {path}; systemctl start stackbond-agent')
        status = self.group.read_agent_status("mill")
        mill.run_script("systemctl stop stackbond-agent")
        channel = status["channels"][0]
        self.assertEqual((status["profile"]["name"], channel["carrier"]), ("capped", "Northcell"))
        self.assertEqual(channel["quota"]["quota_bytes"], 50e9)
        self.assertGreaterEqual(channel["quota"]["used_bytes"], stored_bytes)

    def check_api_retries(self) -> None:
        """Expects that the stored token is valid, and that a request with a stored Idempotency-Key changes nothing."""
        subscribers = self.group.run_ctl("subscriber list --all")
        self.group.send_api_requests()
        self.assertEqual(self.group.run_ctl("subscriber list --all"), subscribers)

    def check_reports(self) -> None:
        """Expects every row and value of the release. A later version may add keys."""
        for name, rows in self.group.read_reports().items():
            expected_rows = self.expected["reports"][name]
            self.assertEqual([{key: row[key] for key in expected_rows[0]} for row in rows], expected_rows, name)
        for command, expected_output in self.expected.get("outputs", {}).items():
            # Outages and data caps expire.
            output = self.group.run_ctl(command, self.expected.get("unix_time_s"))
            self.assertTrue(contains_values(output, expected_output), f"{command}: {output} lacks {expected_output}")

    def check_bindings(self) -> None:
        """Expects that no bound or quarantined address or prefix, and no identifier, goes to a new subscriber."""
        subscribers = self.expected["reports"]["subscribers"]
        command = f"subscriber add new --public-key {self.group.core.run_script('stackbondctl key generate key')}"
        for row in subscribers:
            for binding in ([row["address"]] if row["address"] else []) + row["routed_prefixes"] + row["quarantined"]:
                option = "--routed-prefixes" if "/" in binding else "--address"
                result = self.group.core.try_script(f"stackbondctl {command.strip()} {option} {binding}")
                self.assertIn(f"the subscriber with id {row['id']}", result.stderr)
                if self.has_history:
                    continue
                interval, = self.group.run_ctl(f"address history {binding}")["bindings"]
                self.assertEqual((interval["name"], interval["start"], interval["end"]),
                                 (row["name"], "unknown", "unknown" if binding in row["quarantined"] else None))
        new_subscriber, = self.group.run_ctl(command)["subscribers"]
        self.assertGreater(new_subscriber["id"], max(row["id"] for row in subscribers))

    def check_traffic(self) -> None:
        self.group.connect_sites()
        self.network.run_on_hosts(SITE_NAMES, f"ping -c 5 -i 0.05 -w 30 {INTERNET_ADDRESS}")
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

    def check_radius(self) -> None:
        """Expects that the CoA ends with the stored session, and that the unchanged answers change nothing else."""
        self.start_radius()
        wait_until("the subscriber new has an answer", lambda: self.group.run_ctl("radius show new")["answer"])
        stored_farm, *stored_rows = (row for row in self.expected["reports"]["subscribers"] if not row["removed"])
        rows = self.group.run_ctl("subscriber list")["subscribers"]
        self.assertTrue(contains_values(rows, [stored_farm | {"down_mbps": 100, "up_mbps": 20}, *stored_rows]), rows)

    def start_radius(self) -> None:
        self.group.start_radius()
        wait_until("the CoA has ended", lambda: self.group.run_ctl("subscriber list")["subscribers"][0]["up_mbps"] > 2)

    def check_accounting_stops(self) -> None:
        for name in SITE_NAMES:
            session, = self.expected["outputs"][f"radius show {name}"]["sessions"]

            def list_stop_bytes() -> list[int]:
                text = self.group.hosts[BILLING_NAME].try_script("cat /var/log/freeradius/radacct/*/detail-*").stdout
                return [int(record["Acct-Input-Octets"]) for record in parse_records(text)
                        if (record["Acct-Status-Type"], record["Acct-Session-Id"]) == ("Stop", session["session_id"])]

            wait_until(f"the stored session of {name} has a Stop", list_stop_bytes)
            self.assertGreaterEqual(list_stop_bytes()[0], session["up_bytes"])

    def check_tokens(self) -> None:
        self.group.add_site("orchard")
        used_token, unused_token = self.group.core.run_script("cat used.token unused.token").split()
        site = self.group.hosts["orchard"]
        self.assertIn("used_token", site.try_script(f"stackbond-agent enrol {used_token} --interface wan0").stderr)
        site.run_script(f"rm -f /etc/stackbond/*; stackbond-agent enrol {unused_token} --interface wan0")
        self.group.run_ctl(f"subscriber resume {SUSPENDED_SITE_NAME}")
        self.group.connect_sites(("orchard", SUSPENDED_SITE_NAME))


if __name__ == "__main__":
    unittest.main(buffer="STACKBOND_VERBOSE" not in os.environ)
