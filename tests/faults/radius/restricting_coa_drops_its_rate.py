#!/usr/bin/python3 -B
"""An acknowledged CoA sets its rate too, and so does an answer that restricts.

A billing system sends a block of restrict_on together with a lower Mikrotik-Rate-Limit, by CoA for farm and in the
Access-Accept for dairy. --control leaves the block out.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_address_list, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message

SETTINGS = 'restrict_on = ["Mikrotik-Address-List=Reject_*"]\nauthorization_interval_s = 3600'


def check_rates():
    group = Group(WORK_DIRECTORY, 'restricted_prefixes = ["198.18.0.1/32"]')
    server = RadiusServer()
    server.answers["farm"] = encode_rate_limit("20M/100M")
    server.answers["dairy"] = encode_rate_limit("1M/1M") + (b"" if IS_CONTROL else encode_address_list("Reject_1"))
    group.add_subscriber("dairy", "--down-mbps 100")
    group.connect_first_site("farm", settings=SETTINGS)
    time.sleep(4)
    block = "" if IS_CONTROL else ", Mikrotik-Address-List = Reject_1"
    output = group.send_request("coa", f'User-Name = farm, Mikrotik-Rate-Limit = "1M/1M"{block}')
    time.sleep(1)
    log_message(f"radius errors: {group.run_ctl('radius errors')}")
    actual = {
        "is_acknowledged": "CoA-ACK" in output,
        "farm_down_mbps": group.get_subscriber("farm")["down_mbps"],
        "dairy_down_mbps": group.get_subscriber("dairy")["down_mbps"],
    }
    return compare_values({"is_acknowledged": True, "farm_down_mbps": 1.0, "dairy_down_mbps": 1.0}, actual)


run_test(check_rates)
