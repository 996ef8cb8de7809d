#!/usr/bin/python3 -B
"""A new subscriber gets the address that FreeRADIUS's sqlippool leases to it, and its rate.

The pool has two addresses, for farm and dairy. farm's account is closed, so it is suspended, and its Stop ends its
lease. The new subscriber orchard, imported as suspended, is then given that address. With --control the pool has a
third address, which has never been used.
"""

import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius, restart_server
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, Expected, compare_values, run_test
from fixture.system import log_message, poll_until, run_command, wait_until

NAMES = ["farm", "dairy", "orchard"]
# The quarantine of 150 s, and a margin.
TIMEOUT_S = 170


def enable_pool(server):
    directory = server.directory / "mods-config/sql/ippool/sqlite"
    # SQLite's packaged allocate_find lacks an AND.
    run_command(["sed", "-i", r"s/^\texpiry_time < datetime/\tAND&/", directory / "queries.conf"])
    text = (server.directory / "mods-available/sqlippool").read_text()
    (server.directory / "mods-enabled/sqlippool").write_text(text.replace('dialect = "mysql"', 'dialect = "sqlite"'))
    run_command(["sed", "-i", r"s/^#\tsqlippool$/\tsqlippool/", server.directory / "sites-available/default"])
    for statement in (directory / "schema.sql").read_text().split(";"):
        server.run_query(statement)
    for index in range(3 if IS_CONTROL else 2):
        server.run_query(
            "INSERT INTO radippool (id, pool_name, framedipaddress, expiry_time) "
            f"VALUES ({index}, 'sites', '100.64.1.{index + 10}', '2020-01-01 00:00:00')"
        )
    for name in NAMES:
        server.run_query(f"INSERT INTO radcheck VALUES (NULL, '{name}', 'Pool-Name', ':=', 'sites')")
        server.add_rate_limit(name, "5M/20M")
    restart_server(server)


def check_new_subscriber():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES)
    enable_pool(server)
    group.start_connector(settings="authorization_interval_s = 5")
    wait_until("accounting has begun", lambda: server.list_records(None, "Accounting-On"))
    for name in NAMES[:2]:
        group.add_subscriber(name)
        group.wait_for_answer(name)
    group.start_site("farm")
    wait_until("farm's session has started", lambda: server.list_records("farm", "Start"))
    server.run_query("DELETE FROM radcheck WHERE username = 'farm'")
    wait_until("farm is suspended", lambda: group.get_subscriber("farm")["suspended"], 60, 1)
    wait_until("farm's session has stopped", lambda: server.list_records("farm", "Stop"))
    time.sleep(2)
    public_key = group.run_ctl("key generate orchard.key")["public_key"]
    (WORK_DIRECTORY / "new.csv").write_text(f"name,public_key,suspended,down_mbps\norchard,{public_key},yes,1\n")
    group.run_ctl("subscriber import new.csv")
    query = "SELECT framedipaddress FROM radippool WHERE username = 'orchard'"
    ((address,),) = wait_until("orchard has a lease", lambda: server.run_query(query))
    expected = {"address": address, "down_mbps": 20.0, "suspended": False}

    def get_settings():
        subscriber = group.get_subscriber("orchard")
        return {key: subscriber[key] for key in expected}

    poll_until(lambda: get_settings() == expected, TIMEOUT_S, 1)
    log_message(f"radius errors: {group.run_ctl('radius errors')['errors']}")
    return compare_values(expected, get_settings())


run_test(check_new_subscriber, Expected.FAILURE)
