#!/usr/bin/python3 -B
"""TIME-3: if the owner fails in part, the bundle resumes within 2 s, and `status` names a lossy server.

The owner's host drops 70% of the UDP datagrams that arrive on its channel and tunnel ports, for 12 s. Its TCP
connections and the other two servers work. With --control, it drops all of those datagrams.
"""

from fixture.lossy_owner import check_resumption
from fixture.runner import run_test

run_test(lambda: check_resumption(3, "4700, 4702"))
