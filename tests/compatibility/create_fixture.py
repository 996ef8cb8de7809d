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
from typing import Any

from stored_group import (BILLING_NAME, CORE_NAMES, GATEWAY_NAMES, INTERNET_ADDRESS, RADIUS_NAME, SITE_NAMES,
                          SUSPENDED_SITE_NAME, StoredGroup, wait_until)

# A gateway writes the counters of a small shard to the ledger twice per second.
CHECKPOINT_DELAY_S = 5

FREERADIUS_SCRIPT = """
head -c 24 /dev/urandom | base64 > radius.secret
scp radius.secret core-1:radius.secret
cat > /etc/freeradius/3.0/clients.conf <<END
client stackbond {
  ipaddr = 10.0.0.0/24
  secret = "$(cat radius.secret)"
}
END
cat > /etc/freeradius/3.0/users <<'END'
DEFAULT
  Message-Authenticator = 0x00,
  Fall-Through = yes
farm Auth-Type := Accept
  Class = 0x676f6c64,
  Framed-IP-Address = 100.64.0.2,
  Framed-Route = "203.0.113.0/28",
  Framed-IPv6-Route = "2001:db8:100::/56",
  Mikrotik-Rate-Limit = "20M/100M"
rejected Auth-Type := Reject
DEFAULT Auth-Type := Accept
END
"""

# The certificates are backdated, so that a test machine whose clock is behind accepts them.
INIT_SCRIPT = """
cat > group.toml <<'END'
version = 1
published_address = "192.0.2.1:4700"
subscriber_prefixes = ["100.64.0.0/16", "203.0.113.0/24", "2001:db8::/32"]
private_prefixes = ["10.0.0.0/24", "fd00::/64"]
gateway_settings = "threads = 2"
bgp = { router_address = "10.0.0.254", router_ipv6_address = "fd00::254", router_as = 64601, host_as = 64600 }
hosts = [
  { id = 1, name = "core-1", address = "10.0.0.1", ipv6_address = "fd00::1", roles = ["ledger", "server", "gateway"] },
  { id = 2, name = "core-2", address = "10.0.0.2", ipv6_address = "fd00::2", roles = ["ledger", "server", "gateway"] },
  { id = 3, name = "core-3", address = "10.0.0.3", ipv6_address = "fd00::3", roles = ["ledger", "server"] },
]
[radius]
hosts = ["core-3"]
authorization_servers = ["10.0.0.4:1812"]
accounting_servers = ["10.0.0.4:1813"]
secret_file = "radius.secret"
nas_address = "10.0.0.3"
interim_interval_s = 1
END
faketime '2 years ago' stackbondctl init group.toml --output-directory group
for host in core-1 core-2 core-3; do scp -r group/hosts/$host $host:files; done
scp group/routers/10.0.0.254/bird.conf router-2:bird.conf
"""

PROVISIONING_SCRIPT = """
stackbondctl ledger bootstrap
stackbondctl pool add 100.64.0.0/20 --ipv6 2001:db8:1::/48 --gateway 1
stackbondctl pool add 100.64.16.0/20 --ipv6 2001:db8:2::/48
stackbondctl pool add 100.64.32.0/29 --gateway 1
add_subscriber() {
  mkdir "$1"
  stackbondctl subscriber add "$@" --public-key "$(stackbondctl key generate "$1/site.key")"
}
add_subscriber farm --address 100.64.0.2
add_subscriber mill --address 100.64.30.200 --routed-prefixes 203.0.113.16/28 --down-mbps 7.5
add_subscriber removed --address 100.64.0.3 --routed-prefixes 203.0.113.32/28
add_subscriber renumbered --address 100.64.16.2 --routed-prefixes 203.0.113.48/28
stackbondctl subscriber token --add --valid-days 3650 suspended | tail -1 | cut -d, -f2 > used.token
scp used.token suspended:used.token
add_subscriber rotating --address 100.64.32.2
add_subscriber rejected --address 100.64.9.9
stackbondctl subscriber token --add --valid-days 3650 orchard | tail -1 | cut -d, -f2 > unused.token
stackbondctl outage-policy set --fallback-after 600
stackbondctl history prune --retention-days 36500
stackbondctl subscriber rotate-key rotating --public-key "$(stackbondctl key generate next.key)"
for site in farm mill; do
  stackbondctl subscriber config $site --interface wan0 --interface wan1 > $site/agent.toml
  scp -r $site $site:files
done
"""

MANAGEMENT_SCRIPT = """
cat > capped.toml <<'END'
[[channels]]
interface = "wan0"
kind = "cellular"
carrier = "Northcell"
quota_gb = 50
quota_reset_day = 17
END
stackbondctl profile set capped capped.toml
stackbondctl subscriber set mill --profile capped --label region=south
stackbondctl subscriber restrict rotating
stackbondctl subscriber add reused --public-key "$(stackbondctl key generate reused.key)"
stackbondctl api-token add monitoring --role read
"""

QUARANTINE_SCRIPT = """
stackbondctl subscriber remove removed
stackbondctl subscriber set renumbered --address 100.64.16.3 --routed-prefixes none
"""

COA_SCRIPT = """
echo 'User-Name = farm, Mikrotik-Rate-Limit = "2M/5M", Message-Authenticator = 0x00' |
  radclient -S radius.secret 10.0.0.3 coa
"""


def start_group(group: StoredGroup) -> None:
    run_on_hosts = group.network.run_on_hosts
    group.hosts[BILLING_NAME].run_script(FREERADIUS_SCRIPT)
    group.core.run_script(INIT_SCRIPT)
    group.start_router()
    run_on_hosts(CORE_NAMES, """install -o stackbond -m 600 files/* /etc/stackbond/
                                install -g bird -m 640 files/bird.conf /etc/bird/
                                systemctl start stackbond-ledger""")
    group.core.run_script(PROVISIONING_SCRIPT)
    run_on_hosts(SITE_NAMES, """sed -i '/^version/a lan_interface = "lan0"' files/agent.toml
                                install -o stackbond -m 600 files/* /etc/stackbond/""")
    group.start_gateways_and_servers()
    group.start_radius()
    for row in group.run_ctl("subscriber list")["subscribers"]:
        wait_until(f"{row['name']} has an answer", lambda: group.run_ctl(f"radius show {row['name']}")["answer"])
    group.hosts[SUSPENDED_SITE_NAME].run_script('stackbond-agent enrol "$(cat used.token)" --interface wan0')
    group.connect_sites(SITE_NAMES + (SUSPENDED_SITE_NAME,))


def send_traffic(group: StoredGroup) -> None:
    for count, name in zip((300, 120), SITE_NAMES):
        group.hosts[name].run_script(f"ping -c {count} -i 0.01 -s 1000 {INTERNET_ADDRESS}")
    time.sleep(CHECKPOINT_DELAY_S)


def restore_outdated_backup(group: StoredGroup) -> None:
    """Leaves the records by which a later restore orders the settings from before and after this one."""
    group.run_ctl("ledger backup outdated.backup")
    group.run_ctl("subscriber set renumbered --up-mbps 3")
    group.network.run_on_hosts(CORE_NAMES, "systemctl stop stackbond-ledger")
    group.network.run_on_hosts(CORE_NAMES, "rm -r /var/lib/stackbond-ledger; systemctl start stackbond-ledger")
    group.run_ctl("ledger restore outdated.backup")
    group.network.run_on_hosts(SITE_NAMES + (SUSPENDED_SITE_NAME,), f"ping -c 3 -i 0.2 -w 60 {INTERNET_ADDRESS}")
    group.run_ctl("subscriber set renumbered --down-mbps 30")


def manage_sites(group: StoredGroup) -> None:
    """Leaves a profile with a data cap, API tokens, idempotency keys and a channel's outage."""
    group.core.run_script(MANAGEMENT_SCRIPT)
    (group.core.home / "api.token").write_text(group.run_ctl("api-token add billing --role provision")["token"])
    group.send_api_requests()
    group.core.run_script("""stackbondctl subscriber resume orchard
                             stackbondctl subscriber add reused --public-key "$(stackbondctl key generate new.key)"
                             systemctl stop stackbond-web""")
    wait_until("mill has its profile", lambda: group.run_ctl("profile status capped")["profiles"][0]["applied"])
    group.hosts["internet"].run_script("ip link set mill-wan1 down")
    group.hosts["mill"].run_script(f"ping -c 1000 -i 0.01 -s 1400 {INTERNET_ADDRESS}")
    group.hosts["internet"].run_script("ip link set mill-wan1 up")


def run_group(group: StoredGroup) -> None:
    send_traffic(group)
    restore_outdated_backup(group)
    manage_sites(group)
    send_traffic(group)
    group.run_ctl("history snapshot-usage")
    group.run_ctl("history prune --retention-days 36500")
    group.network.run_on_hosts(
        CORE_NAMES, "timeout 60 sh -c 'until ls /var/lib/stackbond-ledger/usage/*; do sleep 1; done'")
    group.hosts[BILLING_NAME].run_script(COA_SCRIPT)
    group.run_ctl(f"subscriber suspend {SUSPENDED_SITE_NAME}")
    group.hosts[SUSPENDED_SITE_NAME].run_script(
        "timeout 60 sh -c 'until grep \"is_refused = true\" /var/lib/stackbond-agent/*; do sleep 0.2; done'")
    send_traffic(group)
    # The sites lose power, so their bundles keep an owner and a session.
    group.network.run_on_hosts(SITE_NAMES + (SUSPENDED_SITE_NAME,), "systemctl kill stackbond-agent")
    group.core.run_script(QUARANTINE_SCRIPT)
    wait_until("mill's outages are stored", lambda: len(group.run_ctl("show events mill")["events"]) > 1, 180)
    time.sleep(CHECKPOINT_DELAY_S)
    group.hosts[RADIUS_NAME].run_script("systemctl kill stackbond-radius")


def list_stored_commands(group: StoredGroup) -> list[str]:
    """Returns the commands that print the history, the usage snapshot, the settings and the RADIUS records."""
    subscribers = group.run_ctl("subscriber list")["subscribers"]
    return ["history list", "history prune", "outage-policy show", "profile list", "profile show capped",
            "api-token list", "subscriber usage --channels", "show events mill",
            *(f"address history {prefix}" for prefix in ("100.64.0.0/16", "203.0.113.0/24", "2001:db8::/32")),
            f"subscriber usage --to {group.core.run_script('date +%F').strip()}",
            *(f"radius show {row['name']}" for row in subscribers)]


def store_group(group: StoredGroup, output_directory: Path) -> None:
    expected: dict[str, Any] = {
        "unix_time_s": int(time.time()), "reports": group.read_reports(), "epochs": group.read_epochs(),
        "outputs": {command: group.run_ctl(command) for command in list_stored_commands(group)}}
    # Neither the row of an open outage nor the state of a data cap is stored.
    del expected["outputs"]["subscriber usage --channels"]["channels"][0]["state"]
    events = expected["outputs"]["show events mill"]["events"]
    events[:] = [row for row in events if row["end"]]
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
    (output_directory / "router.conf").write_text((group.router.home / "bird.conf").read_text())
    group.run_ctl("ledger backup ledger.backup")
    # The ledger ends first, so that it records no failure.
    group.network.run_on_hosts(CORE_NAMES, "systemctl kill stackbond-ledger")
    group.network.run_on_hosts(CORE_NAMES, "systemctl kill stackbond-server")
    group.network.run_on_hosts(GATEWAY_NAMES, "systemctl kill stackbond-gateway")
    paths = {name: "etc/stackbond etc/bird/bird.conf var/lib/stackbond-ledger" for name in CORE_NAMES}
    paths[group.core.name] += " root/{group.toml,group/secrets,*.backup,radius.secret,*.token}"
    paths |= {name: "etc/stackbond var/lib/stackbond-agent" for name in SITE_NAMES + (SUSPENDED_SITE_NAME,)}
    paths[BILLING_NAME] = "etc/freeradius/3.0/{clients.conf,mods-config/files/authorize} root/radius.secret"
    for name, host_paths in paths.items():
        group.hosts[name].run_script(f"cd /; tar --create --sparse --xz --file root/files.tar.xz {host_paths}")
        (output_directory / f"{name}.tar.xz").write_bytes((group.hosts[name].home / "files.tar.xz").read_bytes())


def main() -> None:
    package_directory, output_directory = map(Path, sys.argv[1:])
    output_directory.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="stackbond-hosts-") as directory:
        group = StoredGroup(Path(directory), package_directory)
        try:
            group.create_hosts()
            group.add_radius_hosts()
            group.add_site(SUSPENDED_SITE_NAME)
            start_group(group)
            run_group(group)
            store_group(group, output_directory)
        finally:
            print(group.network.format_logs())
            group.network.stop_hosts()


if __name__ == "__main__":
    main()
