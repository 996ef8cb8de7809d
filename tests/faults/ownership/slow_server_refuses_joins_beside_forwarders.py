#!/usr/bin/python3 -B
"""A site joins within 1 s while the group's only owning server works and has free slots.

core-1 has `seed_bid = "offload"`, and the other two servers are forward-only. core-1's server is paused for 150 ms of
each 800 ms, for 7 s. A new site dials 2 s after the last pause. --control leaves out the pauses.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import log_message, measure_time_until, run_command, wait_until
from fixture.gateway_checks import has_drained_itself, log_status, pause_repeatedly

# The agent's start and its address's configuration add to the 1 s.
MAX_JOIN_DURATION_S = 3
OBSERVATION_S = 60


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()

    def set_seed_bids():
        for host in group.core_names:
            path = group.get_directory(host) / "server.toml"
            path.write_text(f'seed_bid = "{"offload" if host == "core-1" else "forward-only"}"\n{path.read_text()}')

    group.start_small_group(set_seed_bids)
    group.wait_for_placement(stable_s=2)
    group.add_site("farm")
    group.add_site("shop")
    # The second router dials again as a subscriber that has never had a session.
    group.stop_service("shop", "agent")
    public_key = group.run_ctl(f"key generate {group.get_directory('shop')}/new.key").strip()
    group.run_ctl(f"subscriber add new-shop --public-key {public_key}")
    configuration = group.run_ctl("subscriber config new-shop --interface wan0 --interface wan1")
    directory = group.get_directory("shop")
    (directory / "agent.toml").write_text(configuration.replace("/etc/stackbond/site.key", f"{directory}/new.key"))
    run_command(f"rm -r {directory}.agent.state")
    address = group.get_addresses("new-shop")[0]
    if not IS_CONTROL:
        pause_repeatedly(group, "core-1", "server")
    time.sleep(2)
    log_message(f"core-1's server has drained itself: {has_drained_itself(group, 'core-1', 'server')}")
    log_status(group)
    wait_until("the first site has service", lambda: group.can_ping("farm"), 5)
    group.start_service("shop", "agent")
    duration_s = measure_time_until(lambda: f" {address}/" in run_command("ip -brief address", "shop"), OBSERVATION_S)
    refusals = [line for line in group.get_log_path("shop", "agent").read_text().splitlines() if "refus" in line]
    log_message(f"the agent's first refusals: {refusals[:2]}")
    return duration_s is not None and duration_s <= MAX_JOIN_DURATION_S, format_result(
        f"an address within {MAX_JOIN_DURATION_S} s",
        f"none in {OBSERVATION_S} s" if duration_s is None else f"one after {duration_s:.1f} s",
    )


run_test(check_promise)
