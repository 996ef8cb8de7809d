#!/usr/bin/python3 -B
"""With restrict_on and restrict_addresses, each usual block of a billing system restricts a site within 5 s.

FreeRADIUS and radclient send the blocks. The plan stays, and the next ordinary answer ends the restriction.
"""

from fixture.managed_sites import list_differences
from fixture.radius_group import SECRET, FreeRadius, Group
from fixture.radius_sql import restart_server
from fixture.runner import WORK_DIRECTORY, run_test
from fixture.system import poll_until, run_command, try_command, wait_until

PORTAL_ADDRESS = "198.18.0.80"
PAID_REPLY = 'Mikrotik-Rate-Limit = "5M/20M"'
BLOCKS = {
    "farm": "Mikrotik-Address-List = Reject_1",
    "filter": "Filter-Id = delinquent, Framed-Pool = nonpayers",
    "blocking-pool": "Framed-IP-Address = 10.250.16.24",
}
SETTINGS = """restrict_on = ["Mikrotik-Address-List=Reject_*", "Filter-Id=delinquent"]
restrict_addresses = ["10.250.0.0/16"]
coa_requires_message_authenticator = false
"""


def set_replies(server: FreeRadius, replies: dict[str, str]) -> None:
    text = "".join(f'{name} Cleartext-Password := "{name}"\n  {reply}\n' for name, reply in replies.items())
    (server.directory / "mods-config/files/authorize").write_text(text)
    restart_server(server)


def send_unsigned_request(kind: str, attributes: str) -> bool:
    request = f"User-Name = farm, {attributes}, Packet-Src-IP-Address = 10.0.0.10"
    return "-ACK" in try_command(["radclient", "-x", "10.0.0.21", kind, SECRET.decode()], input=request).stdout


def check_blocks() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY, f'restricted_prefixes = ["{PORTAL_ADDRESS}/32"]')
    run_command(f"ip address add {PORTAL_ADDRESS} dev lo")
    group.run_ctl("pool add 203.0.113.0/28 --name public --manual")
    server = FreeRadius(group, "")
    for name in [*BLOCKS, "shop"]:
        group.add_subscriber(name)
    group.start_site("farm")
    paid_replies = dict.fromkeys(BLOCKS, PAID_REPLY) | {"shop": f"{PAID_REPLY}, Framed-Pool = public"}
    set_replies(server, paid_replies)
    group.start_connector(settings=SETTINGS + "authorization_interval_s = 2")

    def has_state(restricted_names: set[str]) -> bool:
        rows = group.run_ctl("subscriber list")["subscribers"]
        for row in rows:
            if row["restricted"] != (row["name"] in restricted_names) or row["suspended"] or row["down_mbps"] != 20:
                return False
        results = [try_command(f"ping -c 1 -W 0.3 {address}", "farm") for address in (PORTAL_ADDRESS, "198.18.0.1")]
        return [result.returncode == 0 for result in results] == [True, "farm" not in restricted_names]

    wait_until("all have their plan", lambda: has_state(set()), 15)
    actual = {"Framed-Pool": group.get_subscriber("shop")["address"].startswith("203.0.113.")}
    set_replies(server, paid_replies | BLOCKS)
    actual["answers restrict"] = poll_until(lambda: has_state(set(BLOCKS)), 5)
    actual["no error"] = group.run_ctl("radius errors")["errors"] == []
    set_replies(server, paid_replies)
    actual["an answer ends it"] = poll_until(lambda: has_state(set()), 5)

    group.stop_process("freeradius")
    actual["CoA"] = send_unsigned_request("coa", f"{BLOCKS['farm']}, {PAID_REPLY}")
    actual["a CoA restricts"] = poll_until(lambda: has_state({"farm"}), 5)
    actual["radius show"] = group.run_ctl("radius show farm")["answer"] == "restrict"
    group.start_again("freeradius")
    address = group.get_subscriber("farm")["address"]
    actual["Disconnect"] = send_unsigned_request("disconnect", f"Framed-IP-Address = {address}")
    actual["the next answer ends it"] = poll_until(lambda: has_state(set()), 20)
    return list_differences(dict.fromkeys(actual, True), actual)


run_test(check_blocks)
