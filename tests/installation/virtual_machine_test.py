"""The tests that need Debian's kernel or another architecture. `make test-virtual-machines` runs them."""

import hashlib
import os
import random
import re
import shutil
import sys
from pathlib import Path

from deployment_fixture import DeploymentTest, read_guide_blocks, run_tests
from virtual_machine import VirtualMachine
from virtual_network import CORE_NAMES, INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS, Host, connect_hosts, wait_until

DOWNLOAD_SIZE = 8 << 20
UPLOAD_SIZE = 2 << 20

# Debian has no procd. These functions start the command of the init script once.
PROCD_FUNCTIONS = """
procd_open_instance() { :; }
procd_set_param() { if [ "$1" = command ]; then shift; command=$*; fi; }
procd_close_instance() { $command >stackbond-agent.log 2>&1 & }
"""


class VirtualMachineTest(DeploymentTest):
    def boot_machine(self, name: str, architecture: str, system: str, memory_mib: int, cpu_count: int = 2) -> Host:
        machine = self.hosts[name] = VirtualMachine(self.hosts[name], architecture, system, memory_mib, cpu_count)
        if system == "debian":
            self.addCleanup(machine.try_script, "journalctl --unit 'stackbond-*' --unit bird > journal.log")
        print(self.hosts[name].run_script("uname -a"), end="")
        return self.hosts[name]

    def start_web_server(self) -> None:
        self.content = random.Random(1).randbytes(DOWNLOAD_SIZE)
        (self.internet.home / "content").write_bytes(self.content)
        self.internet.run_script("busybox httpd -p 80 -h /root")

    def check_transfers(self, site: Host) -> None:
        """Expects exact TCP transfers in both directions and address families."""
        for address, url_host in (INTERNET_ADDRESS,) * 2, (INTERNET_IPV6_ADDRESS, f"[{INTERNET_IPV6_ADDRESS}]"):
            digest = site.run_script(f"busybox wget -q -O - http://{url_host}/content | sha256sum")
            self.assertEqual(digest.split()[0], hashlib.sha256(self.content).hexdigest())
            self.internet.run_script("rm -f upload; sleep 100 2>&- | busybox nc -l -p 81 >upload 2>&1 &")
            (site.home / "upload").write_bytes(self.content[:UPLOAD_SIZE])
            site.run_script(f"busybox nc {address} 81 <upload")
            self.assertEqual((self.internet.home / "upload").read_bytes(), self.content[:UPLOAD_SIZE])


class StaticAgentTest(VirtualMachineTest):
    def check_agent(self, architecture: str) -> None:
        self.run_blocks(read_guide_blocks("deployment.md", "[1-5]") + read_guide_blocks("deployment.md", "6")[:1])
        self.internet.run_script("dnsmasq --no-resolv --host-record=bond.example.net,192.0.2.1,2001:db8::1")
        self.start_web_server()
        shutil.copy(self.network.package_directory / f"stackbond-agent-{architecture}.tar.gz", self.site.home)
        connect_hosts(self.site, "lan0", self.network.add_host("lan"), "eth0")
        self.site = self.boot_machine("site", architecture, "busybox", memory_mib=128)
        self.site.run_script("""echo nameserver 172.16.2.1 > /etc/resolv.conf
                                sed -i s/192.0.2.1/bond.example.net/ stackbond-files/agent.toml""")
        block, = read_guide_blocks("site-router.md", "Small routers")
        self.site.run_script(re.sub(r"^(opkg|/etc/init.d/).*\n", "", block, flags=re.MULTILINE))
        token = self.core.run_script("stackbondctl subscriber token --add barn").splitlines()[-1].split(",")[1]
        self.site.run_script(f"""stackbond-agent enrol {token} --interface wan0 --directory /root
                                 stackbond-agent --check --config agent.toml""")
        self.site.run_script(f"{PROCD_FUNCTIONS}\n. /etc/init.d/stackbond-agent\nstart_service")
        wait_until("both channels are up", lambda: "connected" in self.site.try_script("stackbond-agent status").stdout)
        memory_script = "grep -E 'VmRSS|VmHWM' /proc/$(pidof stackbond-agent)/status | xargs"
        print(f"{architecture}, idle:", self.site.run_script(memory_script), end="")
        self.check_transfers(self.site)
        print(f"{architecture}, after the transfers:", self.site.run_script(memory_script), end="")

        owner = self.read_bundles()["farm"]["owner"]
        self.hosts[owner].run_script("systemctl kill stackbond-server")
        self.site.run_script("ip link set wan1 down")
        self.check_transfers(self.site)
        self.check_outage_policy()

    def wait_for_status(self, pattern: str) -> None:
        wait_until(pattern, lambda: re.search(pattern, self.site.try_script("stackbond-agent status").stdout))

    def check_outage_policy(self) -> None:
        """BusyBox has no NAT, so the Internet routes the LAN to the uplink. The site returns to the bundle over TCP."""
        lan_host = self.hosts["lan"]
        self.site.run_script("""ip address add 192.168.1.1/24 dev lan0; ip address add fd01::1/64 dev lan0
                                sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1""")
        lan_host.run_script("""ip address add 192.168.1.2/24 dev eth0; ip route add default via 192.168.1.1
                               ip address add fd01::2/64 dev eth0; ip route add default via fd01::1""")
        self.internet.run_script("""ip route add 192.168.1.0/24 via 172.16.2.2
                                    ip route add fd01::/64 via 2001:db8:8000:2::2""")
        self.run_ctl("outage-policy set --fallback-after 5")
        self.wait_for_status("after 5 s")
        self.internet.run_script("ip route add blackhole 192.0.2.1; ip route add blackhole 2001:db8::1")
        lan_host.run_script(f"ping -c 1 -w 30 {INTERNET_ADDRESS}; ping -c 1 -w 30 {INTERNET_IPV6_ADDRESS}")

        self.run_ctl("subscriber suspend farm")
        self.block_udp("")
        self.internet.run_script("ip route delete 192.0.2.1; ip route delete 2001:db8::1")
        self.wait_for_status("LAN traffic: blocked")
        self.assertIn("is_refused = true", self.site.run_script("cat /etc/stackbond/stackbond0.state"))
        for address in INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS:
            self.assertIn("unreachable", lan_host.try_script(f"ping -c 1 -w 30 {address}").stdout.lower())
        self.run_ctl("subscriber resume farm")
        self.wait_for_status("wan0 +up +tcp")
        self.check_transfers(self.site)

    def test_amd64(self) -> None:
        self.check_agent("amd64")

    def test_arm64(self) -> None:
        self.check_agent("arm64")

    def test_armhf(self) -> None:
        self.check_agent("armhf")


class DebianKernelTest(VirtualMachineTest):
    def check_traffic_and_takeover(self) -> None:
        self.start_web_server()
        self.wait_for_standbys()
        self.check_transfers(self.site)
        self.open_subscriber_streams(self.site, "farm")
        bundles = self.read_bundles()
        self.check_service(bundles)
        self.run_ctl(f"drain {self.get_holder_name('farm')}-gateway")
        self.wait_for_standbys()
        self.check_service(bundles)
        self.assertEqual([stream.get_missing_count() for stream in self.streams], [0] * len(self.streams))
        self.hosts[self.get_holder_name("farm")].run_script("systemctl kill stackbond-gateway")
        self.check_service(bundles)
        self.check_transfers(self.site)

    def test_bpf_programs(self) -> None:
        names = "geneve_device_tests", "net_bpf_tests"
        for name in names:
            shutil.copy(Path(os.environ["STACKBOND_TEST_DIRECTORY"], name), self.core.home)
        machine = self.boot_machine("core-1", "amd64", "debian", memory_mib=2048)
        for name in names:
            # Each test has its own timeout, because the emulated verifier needs a minute for a gateway's programs.
            test_count = machine.run_script(f"./{name} --gtest_list_tests").count("\n  ")
            self.assertGreater(test_count, 0)
            for index in range(test_count):
                print(machine.run_script(f"GTEST_TOTAL_SHARDS={test_count} GTEST_SHARD_INDEX={index} ./{name}"))

    def test_quick_start_under_systemd(self) -> None:
        self.core = self.boot_machine("core-1", "amd64", "debian", memory_mib=2048)
        self.follow_quick_start()
        self.core.run_script("""systemctl start stackbond-backup stackbond-web
                                curl --fail --retry 30 --retry-delay 1 --retry-connrefused http://127.0.0.1:4706/""")
        restart_counts = self.core.run_script("systemctl show --value --property NRestarts 'stackbond-*.service'")
        self.assertEqual(set(restart_counts.split()), {"0"})

    def test_agent_under_systemd(self) -> None:
        self.site = self.boot_machine("site", "amd64", "debian", memory_mib=1024)
        self.block_udp("")
        self.deploy_group()
        socket_script = "ss --tcp --info dport 4700"
        self.assertNotIn(" bbr ", self.site.run_script(socket_script))
        self.internet.run_script("""nft add rule inet carrier block_udp tcp dport 4700 numgen inc mod 100 0 drop
                                    iperf3 --server --daemon""")
        upload_script = f"TMPDIR=/run iperf3 -c {INTERNET_ADDRESS} -n 4M; {socket_script}"
        wait_until("a lossy channel uses BBR", lambda: " bbr " in self.site.run_script(upload_script))
        self.run_ctl("outage-policy set --fallback-after 30")
        script = "grep 'fallback_delay_s = 30' /var/lib/stackbond-agent/stackbond0.state"
        wait_until("the agent has stored the policy", lambda: self.site.try_script(script).returncode == 0)

    def add_emulated_host(self, cpu_count: int) -> None:
        self.deploy_group()
        self.network.add_core_host("core-4")
        self.boot_machine("core-4", "amd64", "debian", memory_mib=2048, cpu_count=cpu_count)
        self.run_blocks(read_guide_blocks("operations.md", "Adding a host"))
        wait_until("the new gateway is ready",
                   lambda: [row["state"] for row in self.run_ctl("show gateways")["gateways"]] == ["ready"] * 4)

    def check_emulated_gateway(self) -> None:
        for name in CORE_NAMES:
            self.run_ctl(f"drain {name}-gateway")
        self.assertEqual(self.get_holder_name("farm"), "core-4")
        self.start_web_server()
        self.check_transfers(self.site)

    def test_plain_ip_port_under_systemd(self) -> None:
        """A drain is expected to fail in most runs (journal/emulated_host_starvation.md). Other errors are raised."""
        self.add_emulated_host(cpu_count=2)
        try:
            self.check_emulated_gateway()
        except AssertionError as error:
            drain_error = re.search(r"still serves \d+ shards after 20 s|no other gateway is ready", str(error))
            if not drain_error:
                raise
            print(f"expected failure: {drain_error[0]}", file=sys.__stderr__)

    def test_plain_ip_port_with_four_cpus(self) -> None:
        self.add_emulated_host(cpu_count=4)
        self.check_emulated_gateway()

    def test_geneve_router(self) -> None:
        self.network.route_through(["router-2"])
        for name in *CORE_NAMES, "router-2":
            self.hosts[name].run_script("ip link set eth0 mtu 1556")
            self.hosts["switch"].run_script(f"ip link set {name} mtu 1556")
        self.boot_machine("router-2", "amd64", "debian", memory_mib=512)
        plan_block, tunnel_block = read_guide_blocks("routing.md", "Geneve")
        copy_block, router_block = (re.sub(".*router-1:.*\n|router-1, ", "", block)
                                    for block in read_guide_blocks("deployment.md", "4"))
        self.run_blocks([*read_guide_blocks("deployment.md", "1"), plan_block, *read_guide_blocks("deployment.md", "3"),
                         copy_block, tunnel_block, router_block, *read_guide_blocks("deployment.md", "[56]")])
        self.check_traffic_and_takeover()
        self.assertRegex(self.hosts["router-2"].run_script("nstat --ignore --zeros IpReasmReqds"), r"Reqds +0 ")


if __name__ == "__main__":
    run_tests()
