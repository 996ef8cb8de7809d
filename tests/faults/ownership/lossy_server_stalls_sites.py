#!/usr/bin/python3 -B
"""TIME-3: if a server fails in part, its sites resume within 2 s, and `status` names it.

The server's host drops 70% of the UDP datagrams that arrive on its channel port (4700), and in some cases on its tunnel
port (4702), for 12 s. Its TCP connections and the other servers work. With --control, it drops all of those datagrams.
"""

from functools import partial

from fixture.lossy_owner import check_resumption
from fixture.runner import run_cases

CASES = {
    "owner_with_udp_loss_keeps_bundles": partial(check_resumption, 3, "4700, 4702"),
    "lossy_owner_of_two_servers_keeps_bundles": partial(check_resumption, 2, "4700, 4702"),
    # Most of the ten sites' faster channels enter at the server.
    "lossy_published_port_looks_healthy": partial(check_resumption, 3, "4700", site_count=10, ingress_site_count=10),
    # Two of the group's four sites send through the server.
    "lossy_published_port_of_few_sites_looks_healthy": partial(check_resumption, 3, "4700", ingress_site_count=2),
    "lossy_published_port_of_one_site_looks_healthy": partial(
        check_resumption, 3, "4700", site_count=1, ingress_site_count=1
    ),
}
run_cases(CASES)
