#!/usr/bin/python3 -B
"""SUB-3, LEDGER-2: a second restore of one backup must not give a subscriber's id, and with it its epochs, to another.

No server or gateway runs during either restore. With --control, the second restore uses a backup from after the first.
"""


from fixture.restore import ALL_ROLES, connect_site, create_group
from fixture.runner import IS_CONTROL, run_test


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]})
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
        connect_site(group, name)
        bundle = group.run_ctl(f"show bundle {name}")
        terms[name] = {"id": bundle["id"], "epoch": bundle["epoch"]}
    return terms["mill"]["id"] != terms["school"]["id"], f"expected two different ids, got {terms}"


run_test(check_promise)
