#!/usr/bin/python3 -B
"""RADIUS-4 and RADIUS-5: the usual blocks of billing systems suspend, and no unknown answer raises the service.

Debian's FreeRADIUS gives each subscriber 20 Mbit/s, then the reply of its case, and then 20 Mbit/s again. With
--control the replies stay the same.
"""

from fixture.radius_group import FreeRadius, Group
from fixture.radius_sql import restart_server
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until

PAID_REPLY = 'Mikrotik-Rate-Limit = "5M/20M"'
# Whether the subscriber is suspended, its down_mbps, and whether `radius errors` lists it.
PAID = (False, 20, False)
BLOCKED = (True, 20, False)
CASES = {
    "address-list": ("Mikrotik-Address-List = Reject_1", BLOCKED),
    "filter": ("Filter-Id = blocked, Framed-Pool = nonpayers", BLOCKED),
    "blocking-pool": ('Framed-IP-Address = 10.250.25.7, Mikrotik-Rate-Limit = "128k/128k"', BLOCKED),
    "unknown-list": ("Mikrotik-Address-List = debtors", (False, 20, True)),
    "unknown-vendor": ('Cisco-AVPair = "ip:inacl=portal", Mikrotik-Rate-Limit = "50M"', (False, 20, True)),
    "unknown-pool": ('Framed-IP-Address = 172.31.0.7, Mikrotik-Rate-Limit = "1M/1M"', (False, 1, True)),
    "informational": ('Framed-Protocol = PPP, Session-Timeout = 600, Mikrotik-Rate-Limit = "50M"', (False, 50, False)),
}


def format_users(replies: dict[str, str]) -> str:
    return "".join(f'{name} Cleartext-Password := "{name}"\n  {reply}\n' for name, reply in replies.items())


def check_services() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = FreeRadius(group, "")
    for name in CASES:
        group.add_subscriber(name)
    group.start_site("address-list")

    def read_services() -> dict[str, object]:
        error_names = {row["name"] for row in group.run_ctl("radius errors")["errors"]}
        rows = group.run_ctl("subscriber list")["subscribers"]
        services = {row["name"]: (row["suspended"], row["down_mbps"], row["name"] in error_names) for row in rows}
        return services | {"has service": group.has_service("address-list")}

    paid_cases = dict.fromkeys(CASES, (PAID_REPLY, PAID))
    for cases in (paid_cases, paid_cases if IS_CONTROL else CASES, paid_cases):
        replies = {name: reply for name, (reply, _) in cases.items()}
        (server.directory / "mods-config/files/authorize").write_text(format_users(replies))
        restart_server(server)
        if "radius-1" not in group.processes:
            group.start_connector(settings="authorization_interval_s = 2")
        expected = {name: service for name, (_, service) in cases.items()} | {"has service": cases is paid_cases}
        if not poll_until(lambda: read_services() == expected, 15, 0.5):
            return compare_values(expected, read_services())
    return compare_values(expected, read_services())


run_test(check_services)
