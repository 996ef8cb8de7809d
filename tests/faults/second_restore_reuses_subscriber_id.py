#!/usr/bin/python3 -B
"""SUB-3, LEDGER-2: a second restore of one backup must not give a subscriber's id, and with it its epochs, to another.

No server or gateway runs during either restore. With --control, the second restore uses a backup from after the first.
"""


from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    group.add_subscriber("farm")
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    terms = {}
    for name in ("mill", "school"):
        group.stop_services("server-1", "gateway-1")
        group.erase_ledger()
        group.run_ctl("ledger restore backup --stopped 10.0.0.1")
        if IS_CONTROL:
            group.run_ctl("ledger backup backup")
        group.start_data_plane()
        group.add_subscriber(name)
        group.start_site(name)
        group.wait_for_traffic(name)
        bundle = group.run_ctl(f"show bundle {name}")
        terms[name] = {"id": bundle["id"], "epoch": bundle["epoch"]}
    return terms["mill"]["id"] != terms["school"]["id"], f"expected two different ids, got {terms}"


run_test(check_promise)
