#!/usr/bin/python3 -B
"""SUB-12, SUB-13, INSTALL-4: `import` and `add` must store a public key, or fail.

The subscribers come from `token --add` and have not enrolled. With --control, they do not exist before the commands.
"""

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"]})
    group.run_ctl("pool add 100.64.0.0/16")
    if not IS_CONTROL:
        group.run_ctl("subscriber token --add dairy orchard")
    key = group.run_ctl("key generate site.key")["public_key"]
    (WORK_DIRECTORY / "import.csv").write_text(f"name,public_key,down_mbps\ndairy,{key},50\n")
    commands = {"dairy": "subscriber import import.csv", "orchard": f"subscriber add orchard --public-key {key}"}
    ignored_names = []
    for name, command in commands.items():
        result = group.try_ctl(command)
        stored_key = group.read_subscribers()[name]["public_key"]
        print(f"{command}: exit status {result.returncode}, warnings {result.stderr!r}, public_key {stored_key!r}")
        if result.returncode == 0 and stored_key != key:
            ignored_names.append(name)
    return compare_values([], ignored_names)


run_test(check_promise)
