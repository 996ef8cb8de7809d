#!/usr/bin/python3
"""Usage: create_fixture.py PACKAGE_DIRECTORY OUTPUT_DIRECTORY

Run it as root with the packages of each release. It sets up a group, sends traffic, and stores every host's files and
what stackbondctl reported. The keys in the output protect nothing.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

from stored_group import CORE_NAMES, GATEWAY_NAMES, ROUTER_ADDRESS, SITE_NAMES, StoredGroup

# A gateway writes the counters of a small shard to the ledger twice per second.
CHECKPOINT_DELAY_S = 5

# The certificates are backdated, so that a test machine whose clock is behind accepts them.
INIT_SCRIPT = """
cat > group.toml <<'END'
version = 1
published_address = "192.0.2.1:4700"
subscriber_prefixes = ["100.64.0.0/16", "203.0.113.0/24", "2001:db8::/32"]
bgp = { router_address = "10.0.0.254", router_as = 64601, host_as = 64600 }
hosts = [
  { id = 1, name = "core-1", address = "10.0.0.1", roles = ["ledger", "server", "gateway"] },
  { id = 2, name = "core-2", address = "10.0.0.2", roles = ["ledger", "server", "gateway"] },
  { id = 3, name = "core-3", address = "10.0.0.3", roles = ["ledger", "server"] },
]
END
faketime '2 years ago' stackbondctl init group.toml --output-directory group
for host in core-1 core-2 core-3; do scp -r group/hosts/$host $host:files; done
"""

PROVISIONING_SCRIPT = """
stackbondctl ledger bootstrap
stackbondctl pool add 100.64.0.0/20 --ipv6 2001:db8:1::/48 --gateway 1
stackbondctl pool add 100.64.16.0/20 --ipv6 2001:db8:2::/48 --gateway 2
stackbondctl pool add 100.64.32.0/29 --gateway 1
add_subscriber() {
  mkdir "$1"
  stackbondctl subscriber add "$@" --public-key "$(stackbondctl key generate "$1/site.key")"
}
add_subscriber farm --address 100.64.0.2 --routed-prefixes 203.0.113.0/28,2001:db8:100::/56 --down-mbps 100 --up-mbps 20
add_subscriber mill --address 100.64.30.200 --routed-prefixes 203.0.113.16/28 --down-mbps 7.5
add_subscriber removed --address 100.64.0.3 --routed-prefixes 203.0.113.32/28
add_subscriber renumbered --address 100.64.16.2 --routed-prefixes 203.0.113.48/28
add_subscriber suspended --address 100.64.9.9
add_subscriber rotating --address 100.64.32.2
stackbondctl subscriber suspend suspended
stackbondctl subscriber rotate-key rotating --public-key "$(stackbondctl key generate next.key)"
for site in farm mill; do
  stackbondctl subscriber config $site --interface wan0 --interface wan1 > $site/agent.toml
  scp -r $site $site:files
done
"""

QUARANTINE_SCRIPT = """
stackbondctl subscriber remove removed
stackbondctl subscriber set renumbered --address 100.64.16.3 --routed-prefixes none
"""


def run_group(group: StoredGroup) -> None:
    run_on_hosts = group.network.run_on_hosts
    group.core.run_script(INIT_SCRIPT)
    run_on_hosts(CORE_NAMES, """install -o stackbond -m 600 files/* /etc/stackbond/
                                install -g bird -m 640 files/bird.conf /etc/bird/
                                systemctl start stackbond-ledger""")
    group.core.run_script(PROVISIONING_SCRIPT)
    run_on_hosts(SITE_NAMES, "install -o stackbond -m 600 files/* /etc/stackbond/")
    group.start_gateways_and_servers()
    group.connect_sites()
    for count, name in zip((300, 120), SITE_NAMES):
        group.hosts[name].run_script(f"ping -c {count} -i 0.01 -s 1000 {ROUTER_ADDRESS}")
    # The sites lose power, so their bundles keep an owner and a session.
    time.sleep(CHECKPOINT_DELAY_S)
    run_on_hosts(SITE_NAMES, "systemctl kill stackbond-agent")
    group.core.run_script(QUARANTINE_SCRIPT)
    time.sleep(CHECKPOINT_DELAY_S)


def store_group(group: StoredGroup, output_directory: Path) -> None:
    expected = {"reports": group.read_reports(), "epochs": group.read_epochs()}
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
    group.run_ctl("ledger backup ledger.backup")
    # The ledger ends first, so that it records no failure.
    group.network.run_on_hosts(CORE_NAMES, "systemctl kill stackbond-ledger")
    group.network.run_on_hosts(CORE_NAMES, "systemctl kill stackbond-server")
    group.network.run_on_hosts(GATEWAY_NAMES, "systemctl kill stackbond-gateway")
    for name in CORE_NAMES + SITE_NAMES:
        paths = ["etc/stackbond"]
        if name in CORE_NAMES:
            paths += ["etc/bird/bird.conf", "var/lib/stackbond-ledger"]
        if name == group.core.name:
            paths += ["root/group.toml", "root/group/secrets", "root/ledger.backup"]
        group.hosts[name].run_script(f"tar --create --sparse --xz --file files.tar.xz --directory / {' '.join(paths)}")
        (output_directory / f"{name}.tar.xz").write_bytes((group.hosts[name].home / "files.tar.xz").read_bytes())


def main() -> None:
    package_directory, output_directory = map(Path, sys.argv[1:])
    output_directory.mkdir(exist_ok=True)
    router_config = (Path(__file__).parent / "0.2.0/router.conf").read_text()
    (output_directory / "router.conf").write_text(router_config)
    with tempfile.TemporaryDirectory(prefix="stackbond-hosts-") as directory:
        group = StoredGroup(Path(directory), package_directory)
        try:
            group.create_hosts(router_config)
            run_group(group)
            store_group(group, output_directory)
        finally:
            group.network.stop_hosts()


if __name__ == "__main__":
    main()
