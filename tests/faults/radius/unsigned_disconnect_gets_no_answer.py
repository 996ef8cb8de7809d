#!/usr/bin/python3 -B
"""RADIUS-10 and RADIUS-11: a request without a Message-Authenticator is answered, unless a setting requires one.

radclient sends a Disconnect with only User-Name, and a CoA with Splynx's address list for a block. radius-2 has
require_message_authenticator = true. With --control the requests have one.
"""

from fixture.radius_group import SECRET, Group, RadiusServer, encode_address_list
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, try_command, wait_until


def is_acknowledged(address: str, kind: str, attributes: str) -> bool:
    signature = ", Message-Authenticator = 0x00" if IS_CONTROL else ""
    request = f"{attributes}, Packet-Src-IP-Address = 10.0.0.10{signature}"
    command = ["radclient", "-x", "-r", "1", "-t", "2", address, kind, SECRET.decode()]
    return "-ACK" in try_command(command, input=request).stdout


def check_requests() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    group.connect_first_site("farm")
    wait_until("the session has started", lambda: server.list_records("farm", "Start"))
    results = {"Disconnect": is_acknowledged("10.0.0.21", "disconnect", "User-Name = farm")}
    results["next session"] = poll_until(lambda: len(server.list_records("farm", "Start")) == 2, 15)
    group.start_connector("radius-2", "10.0.0.22", settings="require_message_authenticator = true")
    poll_until(lambda: len(group.run_ctl("radius status")["instances"]) == 2, 10)
    results["strict instance"] = is_acknowledged("10.0.0.22", "coa", "User-Name = farm") == IS_CONTROL
    server.default_answer = encode_address_list("Reject_1")
    results["CoA"] = is_acknowledged("10.0.0.21", "coa", "User-Name = farm, Mikrotik-Address-List = Reject_1")
    results["block"] = group.get_subscriber("farm")["suspended"]
    return compare_values(dict.fromkeys(results, True), results)


run_test(check_requests)
