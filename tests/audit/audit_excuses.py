"""The closed list of excuses in docs/checker.md, for the five servers of audit.toml.

A fault is a table of a scenario file whose `at_s` is a Unix time. Every server hosts a member of the ledger.
"""

from itertools import pairwise

from audit_lab import Json

Interval = tuple[float, float]
MIN_FAILED_MEMBER_COUNT = 3
# Packets arrive for at most this long after a fault that stops them.
MAX_FLIGHT_TIME_S = 1


def get_interval(fault: Json) -> Interval:
    return fault["at_s"], fault["at_s"] + fault.get("duration_s", 0)


def list_hosts(fault: Json) -> set[str]:
    """Returns the names of the hosts that `fault` names. A selector, such as "most_bundles", stands for itself."""
    servers = fault.get("servers", [])
    if isinstance(servers, str):
        return {servers}
    return {f"server-{index}" for index in servers} | ({f"gateway-{fault['gateway']}"} if "gateway" in fault else set())


def find_outages(record: Json, hosts: set[str], min_start_time: float = 0) -> list[Interval]:
    """Returns the intervals without a quorum or a working gateway that follow a fault of one of `hosts`.

    A fault that started before `min_start_time` does not count as such.
    """
    faults = record["faults"]
    need_time = min((fault["at_s"] for fault in faults
                     if list_hosts(fault) & hosts and fault["at_s"] >= min_start_time), default=float("inf"))
    outages = []
    for start, end in pairwise(sorted({time for fault in faults for time in get_interval(fault)})):
        active = [fault for fault in faults if get_interval(fault)[0] <= start < get_interval(fault)[1]]
        failed = {host for fault in active if fault.get("peers") not in ("sites", "core") for host in list_hosts(fault)}
        gateway_count = sum(host.startswith("gateway-") for host in failed)
        has_quorum = (len(failed) - gateway_count < MIN_FAILED_MEMBER_COUNT
                      and all(fault["kind"] != "ledger_stop" for fault in active))
        if start >= need_time and (not has_quorum or gateway_count == record["gateway_count"]):
            outages.append((start, end))
    return outages


def list_observed_hosts(site: Json, key: str) -> list[str]:
    """Returns the site's owners or gateways in the order in which they were observed."""
    return list(dict.fromkeys(sample[key] for sample in (site["before"], *site["samples"], site["after"])
                              if sample.get(key)))


def find_stall_excuses(record: Json, site: Json, stall: Interval) -> list[Interval]:
    """Returns the outages that excuse `stall`, and an interval without a length at each fault of a next owner."""
    owners = list_observed_hosts(site, "owner")
    # The server that a selector chose is unknown, but it was a next owner only if the bundle moved twice.
    has_moved_twice = site["after"]["epoch"] - site["before"]["epoch"] > 1
    restart_times = [fault["at_s"] for fault in record["faults"] if list_hosts(fault) & set(owners[1:])
                     or (has_moved_twice and isinstance(fault.get("servers"), str))]
    return (find_outages(record, {*owners, *list_observed_hosts(site, "gateway")}, stall[0] - MAX_FLIGHT_TIME_S)
            + [(time, time) for time in restart_times])


def measure_longest_part(interval: Interval, excuses: list[Interval]) -> float:
    """Returns the length of the longest part of `interval` between `excuses`."""
    start, end = interval
    longest = 0.0
    for excuse_start, excuse_end in sorted(excuses):
        if excuse_start < end and excuse_end > start:
            longest = max(longest, excuse_start - start)
            start = excuse_end
    return max(longest, end - start)
