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
ROUTER_ADDRESS = virtual_network.ROUTER_ADDRESSES["router-2"]
# By the key of the rows in the command's JSON.
REPORT_COMMANDS = {"subscribers": "subscriber list --all", "pools": "pool list", "usage": "subscriber usage"}
wait_until = virtual_network.wait_until


class StoredGroup:
    """Hosts with the packages installed and no service started."""

    def __init__(self, directory: Path, package_directory: Path) -> None:
        self.network = virtual_network.VirtualNetwork(directory, package_directory)
        self.hosts = self.network.hosts

    def create_hosts(self, router_config: str) -> None:
        self.network.create_hosts(["router-2"])
        (self.hosts["router-2"].home / "bird.conf").write_text(router_config)
        self.hosts["router-2"].run_script("install -g bird -m 640 bird.conf /etc/bird/; systemctl start bird")
        self.core = self.hosts[CORE_NAMES[0]]
        for name in SITE_NAMES:
            self.network.add_site(name)
        self.network.run_on_hosts(CORE_NAMES, "apt-get install --yes ./stackbond-{cli,ledger,server,gateway}_*.deb")
        self.network.run_on_hosts(SITE_NAMES, "apt-get install --yes ./stackbond-agent_*.deb")

    def run_ctl(self, arguments: str) -> Any:
        return json.loads(self.core.run_script(f"stackbondctl --json {arguments}"))

    def start_gateways_and_servers(self) -> None:
        self.network.run_on_hosts(GATEWAY_NAMES, """sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
                                                    systemctl start stackbond-gateway""")
        self.network.run_on_hosts(CORE_NAMES, "systemctl start stackbond-server bird")

    def connect_sites(self) -> None:
        self.network.run_on_hosts(SITE_NAMES, f"""
            systemctl start stackbond-agent
            timeout 60 sh -c 'until ping -c 1 -W 1 -I stackbond0 {ROUTER_ADDRESS}; do sleep 0.2; done'""")

    def read_reports(self) -> dict[str, list[dict[str, Any]]]:
        wait_until("every shard is served", lambda: self.core.try_script("stackbondctl subscriber usage").stdout)
        return {key: self.run_ctl(command)[key] for key, command in REPORT_COMMANDS.items()}

    def read_epochs(self) -> dict[str, int]:
        return {bundle["name"]: bundle["epoch"] for bundle in self.run_ctl("show bundles")["bundles"]}
