#!/usr/bin/python3 -B
"""BRIEF-5, TIME-2 and ORDER-6: an orphan must resume within 3 s, and its owner's failure must lose nothing upstream.

Five hosts have separate links to the router. Two of them lose the private network for 6 s, but still reach each other.
One is the bundle's owner and holder, and its channels enter at the two. The standby of its shard and the ledger's
quorum are among the other three. --control also cuts the two hosts off from each other.
"""

import time

from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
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


def check_promise():
    settings = 'server_settings = "workers = 1"\ngateway_settings = "threads = 1"'
    group = SeparateLinkDeployment(1, host_count=5, router_count=1, settings=settings)
    run_command("ip link add rack up type bridge mcast_snooping 0", "switch")
    time.sleep(5)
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
    pair = {host, select_peer(group, host)}

    def enters_at_pair():
        group.stop_agent(0)
        group.start_agent(0)
        time.sleep(1.1)
        bundle = group.read_bundle(0)
        return bundle["owner"] == host and [channel["server"] in pair for channel in bundle["channels"]] == [True] * 2

    def isolate_pair():
        setting = "nomaster" if IS_CONTROL else "master rack"
        run_command("ip -batch -", "switch", input="".join(f"link set {name} {setting}\n" for name in pair))
        for _ in range(12):
            time.sleep(0.5)
            print(run_command("ip route show 192.0.2.1 | grep -o 'core-.' | xargs", "router-1").strip(), end="; ")
        for name in pair:
            group.set_host_link(name, True)

    wait_until(f"both channels enter at {pair}", enters_at_pair, 150)
    (stream,), _, (counters,) = record_trigger(group, [group.create_flow(0, "up", 100, (200,))], isolate_pair, 1, 2)
    stall_s, missing_count = stream.find_longest_gap()[0], len(stream.list_missing_numbers())
    return stall_s <= 3 and missing_count <= 50, format_result(
        "a stall of at most 3 s, and at most 50 missing packets",
        f"{stall_s:.2f} s and {missing_count} of {len(stream.send_times)}, {counters}",
    )


run_test(check_promise)
