"""Follows docs/radius.md on a running group, with Debian's FreeRADIUS."""

from typing import Any

from deployment_fixture import DeploymentTest, read_guide_blocks, run_tests
from radius_detail import Record, index_usage, parse_records, sum_accounted_bytes
from virtual_network import wait_until

USERS_PATH = "/etc/freeradius/3.0/mods-config/files/authorize"
AUTHENTICATOR = "Message-Authenticator = 0x00"


class RadiusTest(DeploymentTest):
    def follow_radius_guide(self) -> None:
        self.deploy_group()
        self.billing = self.network.add_core_host("core-4")
        # The stand-in for systemctl has no optional files, no supplementary groups, and only stackbond's notifications.
        self.billing.run_script("sed -Ei '/^(EnvironmentFile|User|Type)=/d' /lib/systemd/system/freeradius.service")
        # The site is silent while accounting begins, so that the usage before that time is known exactly.
        self.site.run_script("systemctl stop stackbond-agent")
        self.run_ctl("subscriber suspend farm")
        self.run_ctl("subscriber resume farm")
        blocks = [block.replace("interval_s = 600", "interval_s = 1\nauthorization_interval_s = 1")
                  for block in read_guide_blocks("radius.md", "Setting it up")]
        self.run_blocks(blocks[:2])
        self.core.run_script("systemctl start stackbond-usage")
        self.start_date = self.core.run_script("date +%F").strip()
        self.run_blocks(blocks[2:])
        wait_until("the site has the address from RADIUS", lambda: self.read_farm()["address"] == "100.64.0.50")
        wait_until("accounting has begun", lambda: "Accounting-On" in self.read_detail_files())
        self.site.run_script("systemctl start stackbond-agent")
        self.wait_for_records("Start", 1)

    def read_farm(self) -> Any:
        return self.run_ctl("subscriber list")["subscribers"][0] | self.read_bundles()["farm"]

    def read_detail_files(self) -> str:
        return self.billing.try_script("cat /var/log/freeradius/radacct/*/detail-*").stdout

    def list_records(self, status_type: str) -> list[Record]:
        return [record for record in parse_records(self.read_detail_files())
                if record["Acct-Status-Type"] == status_type]

    def wait_for_records(self, status_type: str, min_count: int) -> None:
        wait_until(f"{min_count} {status_type} records", lambda: len(self.list_records(status_type)) >= min_count)

    def wait_for_problem(self, text: str) -> None:
        wait_until(f"status reports: {text}", lambda: any(
            row["code"] == "radius" and text in row["message"] for row in self.run_ctl("status")["problems"]))

    def check_accounted_bytes(self) -> None:
        for stream in self.streams:
            stream.wait_for_delivery()
            stream.is_sending = False

        def read_usage() -> Any:
            return index_usage(self.run_ctl(f"subscriber usage --from {self.start_date}")["usage"])

        wait_until("the accounted bytes equal the usage",
                   lambda: sum_accounted_bytes(parse_records(self.read_detail_files())) == read_usage())
        self.assertGreater(min(read_usage().values()), 100_000)


class RadiusAuthorizationTest(RadiusTest):
    def edit_users(self, sed_script: str) -> None:
        self.billing.run_script(f"sed -i '{sed_script}' {USERS_PATH}; systemctl restart freeradius")

    def send_coa(self, attributes: str, secret: str = "$(cat radius.secret)") -> str:
        script = f"echo '{attributes}' | radclient -x -r 1 -t 2 10.0.0.3 coa {secret} 2>&1"
        return self.billing.try_script(script).stdout

    def check_refusals(self) -> None:
        changes = self.run_ctl("history list")
        request = 'User-Name = farm, Mikrotik-Rate-Limit = "2M"'
        self.assertIn("No reply", self.send_coa(request, "wrong"))
        self.assertIn("No reply", self.send_coa(f"{request}, {AUTHENTICATOR}", "wrong"))
        self.billing.run_script("echo 'not a RADIUS packet at all' > /dev/udp/10.0.0.3/3799")
        for attributes, cause in ((request.replace("farm", "barn"), "Session-Context-Not-Found"),
                                  (request.replace("2M", "fast"), "Invalid-Attribute-Value"),
                                  (f'{request}, Framed-Route = "100.64.7.0/24"', "Invalid-Attribute-Value"),
                                  (f"{request}, Filter-Id = a", "Unsupported-Attribute")):
            self.assertIn(f"Error-Cause = {cause}", self.send_coa(f"{attributes}, {AUTHENTICATOR}"))
        for cause in ("does not match the shared secret", "malformed"):
            self.assertIn(cause, self.hosts["core-3"].read_log("stackbond-radius"))
        self.assertEqual(self.run_ctl("history list"), changes)

    def test_answers_and_requests_change_the_subscriber(self) -> None:
        self.follow_radius_guide()
        self.assertEqual([self.read_farm()[key] for key in ("routed_prefixes", "down_mbps", "up_mbps")],
                         [["203.0.113.0/29"], 100, 20])
        self.assertRegex(self.run_ctl("history list farm")["changes"][-1]["actor"], "RADIUS via core-[23]")
        self.open_subscriber_streams(self.site, "farm")
        coa_block, disconnect_block = read_guide_blocks("radius.md", "Changing or ending")
        self.run_blocks([coa_block])
        self.check_refusals()
        self.assertEqual(self.read_farm()["down_mbps"], 5)

        self.run_blocks([disconnect_block])
        self.wait_for_records("Start", 2)
        wait_until("the answer's rate returns", lambda: self.read_farm()["down_mbps"] == 100)

        self.edit_users("s/100.64.0.50/192.0.2.50/; s/100M/50M/")
        self.wait_for_problem("cannot be applied")
        self.assertIn("192.0.2.50", self.run_ctl("radius errors")["errors"][0]["error"])
        self.assertEqual((self.read_farm()["address"], self.read_farm()["down_mbps"]), ("100.64.0.50", 50))
        self.edit_users(f"s/192.0.2.50/100.64.0.50, {AUTHENTICATOR}/")
        wait_until("the answer is applied in full", lambda: not self.run_ctl("radius errors")["errors"])
        self.edit_users("s/Message-Authenticator/Class/; s/50M/70M/")
        self.wait_for_problem("no Message-Authenticator")
        self.assertEqual((self.read_farm()["state"], self.read_farm()["down_mbps"]), ("active", 50))

        self.edit_users("s/Class/Message-Authenticator/; s/70M/50M/; s/^farm/closed/")
        wait_until("farm is suspended", lambda: self.read_farm()["state"] == "suspended")
        wait_until("no session is open", lambda: not self.run_ctl("radius show farm")["sessions"])
        self.assertEqual(self.list_records("Stop")[-1]["Acct-Terminate-Cause"], "Admin-Reset")
        start_count = len(self.list_records("Start"))
        self.edit_users("s/^closed/farm/")
        self.wait_for_records("Start", start_count + 1)
        self.assertEqual((self.read_farm()["down_mbps"], self.run_ctl("radius errors")["errors"]), (50, []))
        self.check_accounted_bytes()


class RadiusAccountingTest(RadiusTest):
    def crash_and_restart(self, host_name: str, service: str) -> None:
        self.hosts[host_name].run_script(f"systemctl kill {service}")
        self.wait_for_records("Interim-Update", len(self.list_records("Interim-Update")) + 3)
        if service == "stackbond-radius":
            self.wait_for_problem(f"on {host_name} is down")
        self.hosts[host_name].run_script(f"systemctl start {service}")

    def test_accounted_bytes_equal_the_usage_after_failures(self) -> None:
        self.follow_radius_guide()
        self.open_subscriber_streams(self.site, "farm")
        self.crash_and_restart(self.read_farm()["owner"], "stackbond-server")
        self.wait_for_standbys()
        self.crash_and_restart(self.get_holder_name("farm"), "stackbond-gateway")
        leader_name, = (row["name"] for row in self.run_ctl("radius status")["instances"] if row["state"] == "leader")
        self.crash_and_restart(leader_name, "stackbond-radius")
        self.assertEqual((len(self.list_records("Start")), self.list_records("Stop")), (1, []))

        self.billing.run_script("systemctl stop freeradius")
        self.site.run_script("systemctl restart stackbond-agent")
        wait_until("two sessions wait", lambda: len(self.run_ctl("radius show farm")["sessions"]) >= 2)
        self.check_service({})
        self.wait_for_problem("10.0.0.4:1813 gives no valid answer")
        self.billing.run_script("systemctl start freeradius")
        self.wait_for_records("Start", 2)
        self.check_accounted_bytes()


if __name__ == "__main__":
    run_tests()
