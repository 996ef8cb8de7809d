#!/usr/bin/python3 -B
"""BRIEF-5, TIME-2 and ORDER-6: an orphan must resume within 3 s, and its owner's failure must lose nothing upstream.

The hosts have separate links to the router. Those at which a bundle's channels enter lose the private network for 6 s.
One of them is the bundle's owner and holder.
"""

import time
from functools import partial

from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_cases
from fixture.separate_links import SeparateLinkDeployment
from fixture.system import run_command, wait_until

# The shard of the pool's first address.
SHARD_ID = 1


def select_peer(group, host):
    """Returns a host that shares another shard than SHARD_ID with `host`. At most one of both is a ledger member."""
    rows = {row["name"].removesuffix("-gateway"): row for row in group.run_ctl("show", "gateways")["gateways"]}

    def is_standby(standby, holder):
        return set(rows[standby]["standby_for"] or []) & set(rows[holder]["shards"] or [])

    return next(
        peer
        for peer in (group.hosts[3:] if host in group.hosts[:3] else group.hosts)
        if SHARD_ID not in is_standby(peer, host) and (is_standby(peer, host) or is_standby(host, peer))
    )


def move_bundle_to_holder(group):
    """Returns the host."""
    host = group.get_holder_host(0)
    # The highest seed bid makes that host the owner.
    path = group.get_file(host, "server.toml")
    path.write_text("seed_bid = 100\n" + path.read_text())
    group.restart_service(host, "server")
    time.sleep(4)
    if (owner := group.get_owner_host(0)) != host:
        group.run_ctl("drain", owner)
        group.run_ctl("undrain", owner)
    time.sleep(2)
    return host


def check_isolation(group, owner, hosts, isolate_hosts, setup_timeout_s):
    def enters_at_hosts():
        group.stop_agent(0)
        group.start_agent(0)
        time.sleep(1.1)
        bundle = group.read_bundle(0)
        return bundle["owner"] == owner and [channel["server"] in hosts for channel in bundle["channels"]] == [True] * 2

    def apply_fault():
        isolate_hosts()
        for _ in range(12):
            time.sleep(0.5)
            print(run_command("ip route show 192.0.2.1 | grep -o 'core-.' | xargs", "router-1").strip(), end="; ")
        for host in hosts:
            group.set_host_link(host, True)

    wait_until(f"both channels enter at {hosts}", enters_at_hosts, setup_timeout_s)
    (stream,), _, (counters,) = record_trigger(group, [group.create_flow(0, "up", 100, (200,))], apply_fault, 1, 2)
    stall_s, missing_count = stream.find_longest_gap()[0], len(stream.list_missing_numbers())
    return stall_s <= 3 and missing_count <= 50, format_result(
        "a stall of at most 3 s, and at most 50 missing packets",
        f"{stall_s:.2f} s and {missing_count} of {len(stream.send_times)}, {counters}",
    )


def check_one_host():
    """--control cuts the host's link to the router too."""
    group = SeparateLinkDeployment(1, router_count=1, settings='server_settings = "workers = 1"')
    host = move_bundle_to_holder(group)

    def isolate_host():
        group.set_host_link(host, False)
        if IS_CONTROL:
            run_command(f"ip link set {host} down", "router-1")

    return check_isolation(group, host, {host}, isolate_host, 120)


def check_two_hosts():
    """Two of five hosts still reach each other, except with --control. The standby and the quorum are elsewhere."""
    settings = 'server_settings = "workers = 1"\ngateway_settings = "threads = 1"'
    group = SeparateLinkDeployment(1, host_count=5, router_count=1, settings=settings)
    run_command("ip link add rack up type bridge mcast_snooping 0", "switch")
    time.sleep(5)
    host = move_bundle_to_holder(group)
    pair = {host, select_peer(group, host)}

    def isolate_pair():
        setting = "nomaster" if IS_CONTROL else "master rack"
        run_command("ip -batch -", "switch", input="".join(f"link set {name} {setting}\n" for name in pair))

    return check_isolation(group, host, pair, isolate_pair, 150)


CASES = {
    "isolated_host_loses_upstream": partial(check_one_host),
    "isolated_host_pair_loses_upstream": partial(check_two_hosts),
}
run_cases(CASES)
