#!/usr/bin/python3 -B
"""A command changes only what it names.

Each option of each command that changes a setting runs alone, on records whose settings all differ from their defaults.
The commands and options come from --help, so a new one fails this test until it has a case.
"""

import re

from fixture.radius_group import Group
from fixture.runner import PROGRAM_DIRECTORY, WORK_DIRECTORY, compare_values, run_test
from fixture.system import run_command

COMMAND_GROUPS = ["api-token", "history", "outage-policy", "pool", "profile", "subscriber"]
QUERIES = {"api-token list", "history list", "outage-policy show", "pool list", "profile list", "profile show",
           "profile status", "subscriber config", "subscriber export", "subscriber list", "subscriber usage"}
FILES = {
    "a.toml": "batch_delay_ms = 1\n",
    "b.toml": "batch_delay_ms = 2\n",
    "keys.txt": "farm {key_0}\n",
    "names.txt": "farm\n",
    "rate.csv": "name,up_mbps\nfarm,7\n",
    "other.csv": "name|note|down_mbps\nfarm|text|8\n",
}
SET_UP = [
    "pool add 203.0.113.0/25 --name public --manual --shards 2",
    "pool add 203.0.113.128/25 --name spare --manual --shards 2",
    "profile set rural a.toml",
    "profile set urban a.toml",
    "api-token add billing --role provision",
    "outage-policy set --fallback-after 600",
    "history prune --retention-days 500",
    "subscriber add farm --public-key {key_0} --pool public --routed-prefixes 100.65.0.0/28 --down-mbps 50"
    " --up-mbps 5 --profile rural --label account=1 --label region=north",
    "subscriber rotate-key farm --public-key {key_1}",
    "subscriber suspend farm",
    "subscriber restrict farm",
]
POOL = "pool 203.0.113.0/25"
# The command, and the settings or whole records that it changes.
STEPS = [
    ("pool set public --name business", [f"{POOL} name"]),
    ("pool disable business", [f"{POOL} state"]),
    ("pool set business --name public", [f"{POOL} name"]),
    ("pool enable public", [f"{POOL} state"]),
    ("pool set public --manual", []),
    ("pool set public --automatic", [f"{POOL} state"]),
    ("pool set public --name business", [f"{POOL} name"]),
    ("pool set business --manual", [f"{POOL} state"]),
    ("pool set business --name public", [f"{POOL} name"]),
    ("pool set public", []),
    ("pool add 100.65.1.0/24 --gateway 1 --all-addresses --name extra --manual", ["pool 100.65.1.0/24"]),
    ("pool add 100.65.2.0/24 --shards 2 --ipv6 2001:db8:100::/48 --ipv6-length 56", ["pool 100.65.2.0/24"]),
    ("pool remove extra", ["pool 100.65.1.0/24"]),
    ("profile set urban b.toml", ["profile urban"]),
    ("profile set urban b.toml --retry", ["profile urban"]),
    ("api-token add support --role support", ["token support"]),
    ("api-token remove support", ["token support"]),
    ("outage-policy set --fallback-after never", ["outage policy"]),
    ("history prune --retention-days 450", ["retention"]),
    ("history snapshot-usage", []),
    ("subscriber token farm --valid-days 3 --server example.net:4700 --group-public-key {key_0}", []),
    ("subscriber token --file names.txt --add", []),
    ("subscriber add --file keys.txt", []),
    ("subscriber import rate.csv", ["farm up_mbps"]),
    ("subscriber import other.csv --separator | --ignore-column note", ["farm down_mbps"]),
    *[step for index, command in enumerate(["set farm", "add farm --public-key {key_0}", "token farm"]) for step in [
        (f"subscriber {command}", []),
        (f"subscriber {command} --label account={index + 2}", ["farm label account"]),
        (f"subscriber {command} --profile {['urban', 'rural'][index % 2]}", ["farm profile"]),
        (f"subscriber {command} --pool {['spare', 'public'][index % 2]}", ["farm address"]),
    ]],
    *[step for index, command in enumerate(["set farm", "add farm --public-key {key_0}"]) for step in [
        (f"subscriber {command} --down-mbps {60 + index}", ["farm down_mbps"]),
        (f"subscriber {command} --up-mbps {10 + index}", ["farm up_mbps"]),
        (f"subscriber {command} --address 203.0.113.{20 + index}", ["farm address"]),
        (f"subscriber {command} --routed-prefixes 100.65.0.{16 + 16 * index}/28", ["farm routed_prefixes"]),
    ]],
    ("subscriber resume farm", ["farm suspended"]),
    ("subscriber suspend farm", ["farm suspended"]),
    ("subscriber unrestrict farm", ["farm restricted"]),
    ("subscriber restrict farm", ["farm restricted"]),
    ("subscriber rotate-key farm --public-key {key_2}", ["farm next_public_key"]),
    ("subscriber rotate-key farm --public-key {key_1} --revoke", ["farm next_public_key", "farm public_key"]),
    ("subscriber remove farm", ["farm"]),
    ("profile remove urban", ["profile urban"]),
]


class DualStackGroup(Group):
    PLAN = Group.PLAN.replace('"203.0.113.0/24"', '"203.0.113.0/24", "2001:db8:100::/40"')


def read_settings(group: Group) -> dict[str, object]:
    """Returns the records by name. One that has several settings is a dictionary."""
    def omit_keys(row: dict[str, object], *keys: str) -> dict[str, object]:
        return {key: value for key, value in row.items() if key not in keys}

    settings = {
        "outage policy": group.run_ctl("outage-policy show")["fallback_after_s"],
        "retention": group.run_ctl("history prune")["retention_days"],
    }
    for row in group.run_ctl("subscriber list")["subscribers"]:
        labels = {f"label {key}": value for key, value in row["labels"].items()}
        settings[row["name"]] = omit_keys(row, "labels", "quarantined") | labels
    settings |= {f"pool {row['ipv4_prefix']}": omit_keys(row, "bound") for row in group.run_ctl("pool list")["pools"]}
    settings |= {f"profile {row['name']}": row["version"] for row in group.run_ctl("profile list")["profiles"]}
    return settings | {f"token {row['name']}": row for row in group.run_ctl("api-token list")["tokens"]}


def list_changes(previous: dict[str, object], current: dict[str, object]) -> list[str]:
    changes = []
    for name in sorted(previous.keys() | current.keys()):
        if isinstance(previous.get(name), dict) and isinstance(current.get(name), dict):
            changes += [f"{name} {key}" for key in list_changes(previous[name], current[name])]
        elif previous.get(name, "absent") != current.get(name, "absent"):
            changes.append(name)
    return changes


def list_untested_options() -> list[str]:
    def read_help(command: str) -> str:
        return run_command([PROGRAM_DIRECTORY / "stackbondctl", *command.split(), "--help"])

    commands = {f"{name} {command}" for name in COMMAND_GROUPS
                for command in re.findall(r"^  ([a-z-]+) ", read_help(name).partition("Subcommands:")[2], re.M)}
    untested = []
    for command in sorted(commands - QUERIES):
        words = {word for step, _ in STEPS if step.startswith(command) for word in step.split()}
        option_columns = " ".join(re.findall(r"^  (-\S+)", read_help(command), re.M))
        options = {command.split()[1], *re.findall(r"--[a-z0-9-]+", option_columns)} - {"--help"}
        untested += [f"{command} {option}" for option in sorted(options - words)]
    return untested


def check_commands() -> tuple[bool, str]:
    group = DualStackGroup(WORK_DIRECTORY)
    keys = {f"key_{index}": group.run_ctl(f"key generate {index}.key")["public_key"] for index in range(3)}
    for name, text in FILES.items():
        (WORK_DIRECTORY / name).write_text(text.format(**keys))
    for command in SET_UP:
        group.run_ctl(command.format(**keys))
    wrong_changes = {}
    settings = read_settings(group)
    for command, expected_changes in STEPS:
        group.run_ctl(command.format(**keys))
        previous, settings = settings, read_settings(group)
        if (changes := list_changes(previous, settings)) != expected_changes:
            wrong_changes[command] = changes
    actual = {"untested options": list_untested_options(), "wrong changes": wrong_changes}
    return compare_values({"untested options": [], "wrong changes": {}}, actual)


run_test(check_commands)
