#!/usr/bin/python3 -B
"""FLOW-1, CAP-4: a G.711 call stays real-time, and so passes a used-up data cap, when its RTP sequence number wraps.

The call's timestamps are those of its 36th minute if they start at 0, and so begin with the byte 0x01.
--control has those of the 71st minute, which begin with 0x02.
"""

from fixture.capped_call import TRIGGER_INDEX, check_call, connect_capped_site
from fixture.runner import IS_CONTROL, run_test


def check_promise():
    return check_call(connect_capped_site(), 2**16 - TRIGGER_INDEX, (2 if IS_CONTROL else 1) << 24)


run_test(check_promise)
