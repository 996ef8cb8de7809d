"""Reads the accounting records in FreeRADIUS's detail files."""

from collections import Counter

Record = dict[str, str]
# The columns of `subscriber usage`, by RADIUS's name of the direction.
USAGE_COLUMNS = {"Input": "up_bytes", "Output": "down_bytes"}


def parse_records(text: str) -> list[Record]:
    """Returns the subscribers' records in the order of their arrival."""
    records = [{name.strip(): value.strip('"') for name, _, value in (line.partition(" = ") for line in lines)}
               for lines in map(str.splitlines, text.split("\n\n")[:-1])]
    return sorted((record for record in records if "User-Name" in record), key=lambda record: int(record["Timestamp"]))


def sum_accounted_bytes(records: list[Record]) -> Counter[tuple[str, str]]:
    """Returns the bytes by subscriber and column. Asserts that each session has a Start and figures that never fall."""
    totals: Counter[tuple[str, str]] = Counter()
    sessions: dict[str, Counter[str]] = {}
    for record in records:
        if record["Acct-Status-Type"] == "Start":
            sessions.setdefault(record["Acct-Unique-Session-Id"], Counter())
            continue
        assert record["Acct-Unique-Session-Id"] in sessions, f"no Start precedes {record}"
        session = sessions[record["Acct-Unique-Session-Id"]]
        for direction, column in USAGE_COLUMNS.items():
            byte_count = (int(record[f"Acct-{direction}-Gigawords"]) << 32) + int(record[f"Acct-{direction}-Octets"])
            assert byte_count >= session[column], f"{column} has fallen from {session[column]} in {record}"
            totals[record["User-Name"], column] += byte_count - session[column]
            session[column] = byte_count
    return totals


def index_usage(rows: list[Record]) -> Counter[tuple[str, str]]:
    """Returns the rows of `subscriber usage` in the form of sum_accounted_bytes()."""
    return Counter({(row["name"], column): int(row[column]) for row in rows for column in USAGE_COLUMNS.values()})
