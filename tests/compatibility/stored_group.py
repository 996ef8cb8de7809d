"""The hosts of a group whose files a release has written, and the commands whose output must survive an upgrade."""

import json
import sys
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "installation"))
import virtual_network  # noqa: E402

CORE_NAMES = ("core-1", "core-2", "core-3")
GATEWAY_NAMES = CORE_NAMES[:2]
# Each site's host has the name of its subscriber.
SITE_NAMES = ("farm", "mill")
# It has enrolled with a token, and has heard of its suspension.
SUSPENDED_SITE_NAME = "suspended"
# The hosts of stackbond-radius and of FreeRADIUS.
RADIUS_NAME = "core-3"
BILLING_NAME = "core-4"
INTERNET_ADDRESS = virtual_network.INTERNET_ADDRESS
# By the key of the rows in the command's JSON.
REPORT_COMMANDS = {"subscribers": "subscriber list --all", "pools": "pool list", "usage": "subscriber usage"}
# Each has an Idempotency-Key, and a later command has undone it.
API_REQUESTS = {"invoice-17": """--request PATCH --json '{"suspended": true}' $subscribers/orchard""",
                "cancellation-4": "--request DELETE $subscribers/reused"}
wait_until = virtual_network.wait_until


class StoredGroup:
    """Hosts with the packages installed and no service started."""

    def __init__(self, directory: Path, package_directory: Path) -> None:
        self.network = virtual_network.VirtualNetwork(directory, package_directory)
        self.hosts = self.network.hosts

    def create_hosts(self) -> None:
        self.network.create_hosts(["router-2"])
        self.router = self.hosts["router-2"]
        self.core = self.hosts[CORE_NAMES[0]]
        for name in SITE_NAMES:
            self.add_site(name)
        self.network.run_on_hosts(CORE_NAMES, "apt-get install --yes ./stackbond-{cli,ledger,server,gateway}_*.deb")

    def add_site(self, name: str) -> None:
        self.network.add_site(name).run_script("""ip link add lan0 up type veth peer name lan1
                                                  apt-get install --yes ./stackbond-agent_*.deb""")

    def add_radius_hosts(self) -> None:
        self.hosts[RADIUS_NAME].run_script("apt-get install --yes ./stackbond-radius_*.deb")
        # The stand-in for systemctl has no optional files, and only stackbond's notifications.
        self.network.add_core_host(BILLING_NAME).run_script(
            "sed -Ei '/^(EnvironmentFile|User|Type)=/d' /lib/systemd/system/freeradius.service")

    def start_router(self) -> None:
        self.router.run_script("install -g bird -m 640 bird.conf /etc/bird/; systemctl start bird")

    def start_radius(self) -> None:
        self.hosts[BILLING_NAME].run_script("systemctl start freeradius")
        self.hosts[RADIUS_NAME].run_script("systemctl start stackbond-radius")

    def run_ctl(self, arguments: str, unix_time_s: int | None = None) -> Any:
        """`unix_time_s` sets the wall clock at the start of this command."""
        clock = f"faketime --exclude-monotonic @{unix_time_s}" if unix_time_s else ""
        return json.loads(self.core.run_script(f"{clock} stackbondctl --json {arguments}"))

    def send_api_requests(self) -> None:
        self.core.run_script("""systemctl start stackbond-web
                                timeout 60 sh -c 'until curl --silent 127.0.0.1:4706; do sleep 0.2; done'""")
        for key, arguments in API_REQUESTS.items():
            self.core.run_script(f"""
                subscribers=127.0.0.1:4706/v1/subscribers
                curl --fail-with-body --oauth2-bearer "$(cat api.token)" -H 'Idempotency-Key: {key}' {arguments}""")

    def read_agent_status(self, name: str) -> Any:
        return json.loads(self.hosts[name].run_script("stackbond-agent status --json"))

    def start_gateways_and_servers(self) -> None:
        self.network.run_on_hosts(GATEWAY_NAMES, """
            grep 'kind = "ip"' /etc/stackbond/gateway.toml ||
              sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
            systemctl start stackbond-gateway""")
        self.network.run_on_hosts(CORE_NAMES, "systemctl start stackbond-server bird")

    def connect_sites(self, names: tuple[str, ...] = SITE_NAMES) -> None:
        self.network.run_on_hosts(names, f"""
            systemctl start stackbond-agent
            timeout 60 sh -c 'until ping -c 1 -W 1 -I stackbond0 {INTERNET_ADDRESS}; do sleep 0.2; done'""")

    def read_reports(self) -> dict[str, list[dict[str, Any]]]:
        reports = {}

        def read_usage() -> bool:
            result = self.core.try_script(f"stackbondctl --json {REPORT_COMMANDS['usage']}")
            if result.returncode == 0:
                reports["usage"] = json.loads(result.stdout)["usage"]
            return "usage" in reports

        # `subscriber usage` fails while a shard has no holder.
        wait_until("every shard is served", read_usage)
        return {key: self.run_ctl(command)[key] for key, command in REPORT_COMMANDS.items() if key != "usage"} | reports

    def read_epochs(self) -> dict[str, int]:
        return {bundle["name"]: bundle["epoch"] for bundle in self.run_ctl("show bundles")["bundles"]}
