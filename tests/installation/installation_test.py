"""Installs the Debian packages by the commands of the two guides, and then damages the ledger."""

from deployment_fixture import LAN_ADDRESS, DeploymentTest, run_tests
from numbered_stream import PAYLOAD_SIZE
from virtual_network import CORE_NAMES, INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS, wait_until

LEDGER_DIRECTORY = "/var/lib/stackbond-ledger"


class QuickStartTest(DeploymentTest):
    def test_site_reaches_the_host(self) -> None:
        self.follow_quick_start()
        self.assertNotIn("ip_forward", self.core.read_log("stackbond-gateway"))
        self.assertEqual(self.list_open_ports(self.site, ["10.0.0.1"]), [])
        self.check_mistakes()

    def check_mistakes(self) -> None:
        self.core.run_script("sysctl net.ipv4.ip_forward=0; systemctl restart stackbond-gateway")
        self.assertIn("until net.ipv4.ip_forward is 1", self.core.read_log("stackbond-gateway"))

        result = self.core.try_script("""sed -i '1a server_settings = "worker = 8"' group.toml
                                         stackbondctl init group.toml --output-directory other
                                         stackbondctl --config other/hosts/core-1/ctl.toml ledger status""")
        self.assertRegex(result.stderr, r"^warning: .*server.toml:\d+: worker: unknown key\n"
                                        r"warning: etcd at 127.0.0.2:2379 does not answer .*handshake failed.*\n$")

        self.site.run_script("sed -i s/:4700/:4799/ /etc/stackbond/agent.toml; systemctl restart stackbond-agent")
        self.assertIn("no server answers", self.site.run_script("stackbond-agent status"))
        wait_until("a warning", lambda: "no answer from 10.0.0.1:4799" in self.site.read_log("stackbond-agent"))


class AnycastGuideTest(DeploymentTest):
    def test_site_survives_an_uplink_and_a_host(self) -> None:
        routing_script = "ip rule; ip -4 route show table all"
        original_routing = self.site.run_script(routing_script)
        self.follow_guide()
        wait_until("both channels are up", lambda: self.read_agent_status()["state"] == "connected")
        ipv4_address, ipv6_address = self.list_addresses("farm")
        self.assertEqual(self.read_agent_status()["addresses"], [f"{ipv4_address}/32", f"{ipv6_address}/128"])
        self.assertNotIn(" error: ", self.site.read_log("stackbond-agent"))
        self.check_installed_files()

        self.wait_for_standbys()
        bundles = self.read_bundles()
        self.site.run_script("ip link set wan0 down")
        self.core.run_script("systemctl kill stackbond-server stackbond-gateway stackbond-ledger")
        self.core = self.hosts["core-3"]
        self.check_service(bundles)
        self.site.run_script(f"ping -c 1 -w 30 {INTERNET_ADDRESS}")
        self.assertIn("interface wan0 is down", self.site.run_script("stackbond-agent status"))

        self.site.run_script("ip link set wan0 up; ip route add default via 172.16.2.1 metric 100")
        self.site.run_script("systemctl stop stackbond-agent")
        self.assertEqual(self.site.run_script(routing_script), original_routing)

    def check_installed_files(self) -> None:
        for host, name in (self.core, "server"), (self.core, "gateway"), (self.core, "ledger"), (self.site, "agent"):
            unit = f"/usr/lib/systemd/system/stackbond-{name}.service"
            self.assertEqual(host.run_script(f"systemd-analyze verify --recursive-errors=no {unit} 2>&1"), "")
            host.run_script(f"systemd-analyze security --offline=true --threshold=25 {unit}")
            self.assertRegex(host.run_script(f"stackbond-{name} --version"), rf"^stackbond-{name} \d+\.\d+\.\d+")
            host.run_script(f"""cp /usr/share/stackbond/examples/{name}.toml /etc/stackbond/example.toml
                                stackbond-{name} --check --config /etc/stackbond/example.toml""")
            wait_until(f"a keepalive of the {name}", lambda: "WATCHDOG=1" in host.read_log(f"stackbond-{name}"))
        self.core.run_script("""systemctl start stackbond-web
                                curl --fail --retry 30 --retry-delay 1 --retry-connrefused http://127.0.0.1:4706/""")
        self.assertNotIn("CAP_", self.core.read_log("stackbond-server") + self.core.read_log("stackbond-gateway"))
        self.core.run_script("stackbondctl init /usr/share/stackbond/examples/group.toml --output-directory example")
        self.core.run_script("systemctl start stackbond-backup; test -s /var/lib/stackbond-backup/day-*")
        manual = self.core.run_script("dpkg-deb --extract stackbond-cli_*.deb cli; zcat cli/usr/share/man/man1/*")
        self.assertIn(".SS stackbondctl ledger restore", manual)
        self.assertEqual(self.core.run_script("""
            set +o pipefail
            . /usr/share/bash-completion/completions/stackbondctl
            COMP_WORDS=(stackbondctl ledger b) COMP_CWORD=2
            _stackbond_complete stackbondctl b
            echo "${COMPREPLY[@]}" """), "backup bootstrap\n")


class SiteRouterTest(DeploymentTest):
    def test_lan_reaches_the_internet_and_is_not_reachable(self) -> None:
        self.deploy_group()
        bundle = self.read_bundles()["farm"]
        lan_host, lan_address = self.connect_lan()

        for source, destination, expected_source in ((LAN_ADDRESS, INTERNET_ADDRESS, bundle["address"]),
                                                     (lan_address, INTERNET_IPV6_ADDRESS, lan_address)):
            lan_host.run_script(f"ping -c 1 -w 30 -M do -s {PAYLOAD_SIZE} {destination}")
            with lan_host.open_udp_socket(source) as client, self.internet.open_udp_socket(destination) as server:
                server.settimeout(30)
                client.sendto(b"request", server.getsockname())
                self.assertEqual(server.recvfrom(100)[1][0], expected_source)
        self.internet.run_script(f"ping -c 1 -w 30 {bundle['address']}")
        self.assertNotEqual(self.internet.try_script(f"ping -c 1 -W 1 {lan_address}").returncode, 0)

        self.run_ctl("subscriber set farm --address 100.64.0.50")
        wait_until("the LAN has the new prefix",
                   lambda: "2001:db8:100:32:" in lan_host.run_script(f"ip route get {INTERNET_IPV6_ADDRESS}"))
        wait_until("IPv6 works", lambda: lan_host.try_script(f"ping -c 1 -W 1 {INTERNET_IPV6_ADDRESS}").returncode == 0)
        self.site.run_script("ip link set lan0 down; ip link set lan0 up")
        wait_until("only the new prefix returns to lan0", lambda: self.site.run_script(
            "ip -6 -brief address show dev lan0 scope global").split()[2:] == ["2001:db8:100:32::2/64"])


class DnsGuideTest(DeploymentTest):
    def test_site_survives_a_power_failure_of_everything(self) -> None:
        self.site.run_script("""rm /etc/hosts; printf '192.0.2.%s bond.example.net\\n' 11 12 13 > /etc/hosts
                                echo multi on > /etc/host.conf""")
        # Each host's own connections come from an address that is in no certificate.
        for number, name in enumerate(CORE_NAMES, 101):
            self.hosts[name].run_script(f"""ip address add 10.0.0.{number}/32 dev eth0
                                            ip route replace 10.0.0.0/24 dev eth0 src 10.0.0.{number}""")
        self.follow_guide(uses_dns=True)
        self.add_subscriber("offline")
        self.streams[0].wait_for_delivery()
        bundles = self.read_bundles()
        for command in "kill", "start":
            self.network.run_on_hosts([*CORE_NAMES, "site"], f"""
                for name in ledger gateway server agent; do
                  if [ -e /etc/stackbond/$name.toml ]; then systemctl {command} stackbond-$name & fi
                done
                wait""")
        self.check_service(bundles)
        self.assertGreater(self.read_bundles()["farm"]["epoch"], bundles["farm"]["epoch"])


class LedgerMemberTest(DeploymentTest):
    def test_members_with_empty_and_old_disks_catch_up_before_they_vote(self) -> None:
        self.follow_guide()
        first, second, third = (self.hosts[name] for name in CORE_NAMES)
        bundles = self.read_bundles()
        second.run_script(f"""systemctl kill stackbond-ledger; rm -r {LEDGER_DIRECTORY}
                              systemctl start stackbond-ledger""")
        self.wait_for_voters()
        self.assertIn("state=learner", second.read_log("stackbond-ledger"))
        self.check_service(bundles)

        third.run_script(f"""systemctl kill stackbond-ledger; cp -a --sparse=always {LEDGER_DIRECTORY} /var/old-disk
                             systemctl start stackbond-ledger""")
        self.wait_for_voters()
        self.assertNotIn("state=learner", third.read_log("stackbond-ledger"))
        # The second member restarts with the third one's answer, so it has seen a later version of that disk.
        second.run_script("systemctl restart stackbond-ledger")
        self.wait_for_voters()

        # Only the first and the third member store this subscriber, and the third one then forgets it.
        second.run_script("systemctl kill stackbond-ledger")
        self.add_subscriber("late")
        bundles = self.read_bundles()
        self.network.run_on_hosts(["core-1", "core-3"], "systemctl kill stackbond-ledger")
        third.run_script(f"rm -r {LEDGER_DIRECTORY}; mv /var/old-disk {LEDGER_DIRECTORY}")
        self.network.run_on_hosts(["core-2", "core-3"], "systemctl start stackbond-ledger")
        wait_until("the old disk does not vote", lambda: self.list_ledger_states()[2] == "waiting_for_quorum")
        self.streams[0].wait_for_delivery()
        first.run_script("systemctl start stackbond-ledger")
        self.wait_for_voters()
        self.assertIn("state=learner", third.read_log("stackbond-ledger"))
        self.check_service(bundles)

        # etcd fails on the disk of a removed member, as it does on a damaged one.
        third.run_script("systemctl kill stackbond-ledger")
        first.run_script("""sed 's/, "10.0.0.3:2379"//' /etc/stackbond/ctl.toml > /etc/stackbond/two.toml
                            stackbondctl --config /etc/stackbond/two.toml ledger remove-member 10.0.0.3:2379""")
        # The command also accepts a host that has already left etcd, as a failed learner may have.
        first.run_script("stackbondctl --config /etc/stackbond/two.toml ledger remove-member 10.0.0.3:2379")
        third.run_script("systemctl start stackbond-ledger")
        wait_until("the member stays out", lambda: self.list_ledger_states()[2] == "removed")
        first.run_script("stackbondctl ledger add-member 10.0.0.3:2379")
        wait_until("the member returns", lambda: third.read_log("stackbond-ledger").count("state=learner") == 2)
        self.wait_for_voters()
        self.check_service(bundles)


class LedgerRestoreTest(DeploymentTest):
    def test_old_backup_reuses_no_epoch_and_no_address(self) -> None:
        self.follow_guide()
        self.wait_for_standbys()
        self.run_ctl("ledger backup old.backup")
        self.assertIn("has a quorum", self.core.try_script("stackbondctl ledger restore old.backup").stderr)

        self.connect_site("site-2", "mill")
        self.start_stream("site-2", "mill")
        self.add_subscriber("offline")
        # The backup names this gateway as the holder of some shards.
        self.core.run_script("systemctl stop stackbond-gateway")
        self.site.run_script("systemctl restart stackbond-agent")
        self.streams[0].wait_for_delivery()
        bundles = self.read_bundles()
        for name in "site", "site-2":
            self.hosts[name].run_script(f"ping -c 200 -i 0.005 -s 1000 -w 60 {INTERNET_ADDRESS}")
        usage = self.run_ctl("subscriber usage")["usage"]
        self.assertGreater(min(row["down_bytes"] for row in usage[:2]), 100_000)

        self.network.run_on_hosts(CORE_NAMES, f"systemctl kill stackbond-ledger; rm -r {LEDGER_DIRECTORY}")
        self.network.run_on_hosts(CORE_NAMES, "systemctl start stackbond-ledger")
        self.hosts["core-3"].run_script("systemctl kill stackbond-server")
        self.assertIn("10.0.0.3:4701", self.core.try_script("stackbondctl ledger restore old.backup").stderr)
        self.assertEqual(self.list_ledger_states(), ["empty"] * 3)

        result = self.run_ctl("ledger restore old.backup --stopped 10.0.0.1,10.0.0.3")
        self.assertEqual(result["recovered_count"], 2)
        for name in "farm", "mill":
            wait_until(f"{name} has an owner", lambda: self.read_bundles()[name]["state"] == "active")
            self.assertGreater(self.read_bundles()[name]["epoch"], bundles[name]["epoch"])
        self.check_service(bundles)
        for earlier, row in zip(usage, self.run_ctl("subscriber usage")["usage"], strict=True):
            for key in "down_bytes", "up_bytes", "down_packets", "up_packets":
                self.assertGreaterEqual(row[key], earlier[key], f"{key} of {row['name']}")
        self.add_subscriber("new")
        new_bundle = self.read_bundles()["new"]
        for key in "id", "address":
            self.assertNotIn(new_bundle[key], [bundle[key] for bundle in bundles.values()])


if __name__ == "__main__":
    run_tests()
