"""Follows docs/enrolment.md on a running group."""

from deployment_fixture import DeploymentTest, read_guide_blocks, run_tests
from virtual_network import wait_until

PAST_CTL_COMMAND = "faketime --exclude-monotonic -f -31d stackbondctl"


class EnrolmentTest(DeploymentTest):
    def check_refusal(self, token: str, expected_message: str, options: str = "--interface wan0") -> None:
        subscribers = self.run_ctl("subscriber list")
        result = self.hosts["site-2"].try_script(f"stackbond-agent enrol {token} {options}")
        self.assertNotEqual(result.returncode, 0)
        self.assertIn(expected_message, result.stderr)
        self.assertEqual(self.run_ctl("subscriber list"), subscribers)
        self.hosts["site-2"].run_script("test ! -e /etc/stackbond/agent.toml -a ! -e /etc/stackbond/site.key")

    def issue_token(self, ctl_command: str = "stackbondctl") -> str:
        return self.core.run_script(f"{ctl_command} subscriber token dairy").splitlines()[1].split(",")[1]

    def test_router_enrols_and_is_replaced(self) -> None:
        # The certificates must be valid at the time at which the expired token is issued.
        self.run_blocks([block.replace("stackbondctl init", f"{PAST_CTL_COMMAND} init")
                         for block in read_guide_blocks("deployment.md", "[1-5]")])
        self.run_blocks(read_guide_blocks("enrolment.md"))
        wait_until("the site joins", lambda: self.read_agent_status()["addresses"])
        self.start_stream("site", "dairy")
        bundles = self.read_bundles()
        self.check_service(bundles)
        used_token = self.site.run_script("cat stackbond-files/token").strip()
        self.assertIn("delete it", self.site.try_script(f"stackbond-agent enrol {used_token} --interface wan0").stderr)
        self.assertIn("--add", self.core.try_script("stackbondctl subscriber token diary").stderr)

        replacement = self.network.add_site("site-2")
        replacement.run_script("apt-get install --yes ./stackbond-agent_*.deb")
        self.check_refusal(used_token, "used_token")
        self.check_refusal(used_token[:-2], "mistyped")
        self.check_refusal(self.issue_token(PAST_CTL_COMMAND), "expired_token")
        token = self.issue_token()
        self.check_refusal(used_token, "wrong_token")
        self.check_refusal(token, "channels", "--interface wan0" + ",wan1" * 8)
        self.check_refusal(token, "none of the interfaces", "--interface eth9 --timeout 1")
        self.check_service(bundles)

        replacement.run_script("ip link set wan0 down")
        self.check_refusal(token, "did not answer", "--interface wan0 --timeout 1")
        replacement.run_script(f"""stackbond-agent enrol {token} --interface wan0,wan1
                                   systemctl start stackbond-agent""")
        self.assertEqual(replacement.run_script("ls /etc/stackbond").split(), ["agent.toml", "site.key"])
        self.site = replacement
        wait_until("the new router joins", lambda: self.read_agent_status()["addresses"])
        old_stream = self.streams.pop()
        received_count = len(old_stream.received_numbers)
        self.start_stream("site-2", "dairy")
        self.check_service(bundles)
        self.assertEqual(len(old_stream.received_numbers), received_count)


if __name__ == "__main__":
    run_tests()
