#!/usr/bin/python3 -B
"""RADIUS-4: FreeRADIUS's sqlippool, with its default pool_key, gives each subscriber an address of its own.

Three subscribers are added, and one connects. With --control there is only that one.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius, restart_server
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, run_command, wait_until

NAMES = ["farm"] if IS_CONTROL else ["farm", "dairy", "orchard"]


def enable_pool(server: SqlFreeRadius) -> None:
    directory = server.directory / "mods-config/sql/ippool/sqlite"
    # SQLite's packaged allocate_find lacks an AND.
    run_command(["sed", "-i", r"s/^\texpiry_time < datetime/\tAND&/", directory / "queries.conf"])
    text = (server.directory / "mods-available/sqlippool").read_text()
    (server.directory / "mods-enabled/sqlippool").write_text(text.replace('dialect = "mysql"', 'dialect = "sqlite"'))
    run_command(["sed", "-i", r"s/^#\tsqlippool$/\tsqlippool/", server.directory / "sites-available/default"])
    for statement in (directory / "schema.sql").read_text().split(";"):
        server.run_query(statement)
    for index, name in enumerate(NAMES):
        server.run_query(
            "INSERT INTO radippool (id, pool_name, framedipaddress, expiry_time) "
            f"VALUES ({index}, 'sites', '100.64.1.{index + 10}', '2020-01-01 00:00:00')"
        )
        server.run_query(f"INSERT INTO radcheck VALUES (NULL, '{name}', 'Pool-Name', ':=', 'sites')")
        server.add_rate_limit(name, "5M/20M")
    restart_server(server)


def check_addresses() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES)
    enable_pool(server)
    group.start_connector()
    wait_until("accounting has begun", lambda: server.list_records(None, "Accounting-On"))
    for name in NAMES:
        group.add_subscriber(name)
        poll_until(lambda: group.run_ctl(f"radius show {name}")["answer"], 5)
    group.start_site("farm")
    wait_until("the session has started", lambda: server.list_records("farm", "Start"))
    leases = dict(server.run_query("SELECT username, framedipaddress FROM radippool"))
    return compare_values(
        {name: (leases.get(name), 20) for name in NAMES},
        {row["name"]: (row["address"], row["down_mbps"]) for row in group.run_ctl("subscriber list")["subscribers"]},
    )


run_test(check_addresses)
