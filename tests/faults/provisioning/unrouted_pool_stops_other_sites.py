#!/usr/bin/python3 -B
"""GATEWAY-2, BRIEF-9: an unused pool that the routers do not accept yet must not stop the sites of another pool.

The group starts with a /24, which gets 4 shards. The operator adds a /16, which gets 32, before the routers' and hosts'
BGP filters cover it: only ctl.toml is up to date. No subscriber has an address in it.
The gateways are restarted in turn, and then one crashes. With --control, the filters cover the new pool.
"""

import signal
import time

from fixture.routed_group import CORE_NAMES, Deployment
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message


def check_promise() -> tuple[bool, str]:
    deployment = Deployment()
    deployment.start_group("203.0.113.0/24")
    deployment.wait_for_placement()
    names = [f"site-{index}" for index in range(4)]
    for name in names:
        deployment.add_site(name)
    config_path = deployment.get_directory(deployment.ctl_host) / "ctl.toml"
    key = "subscriber_prefixes = ["
    config_path.write_text(config_path.read_text().replace(key, key + '"100.65.0.0/16", '))
    deployment.run_ctl(f"pool add 100.{64 if IS_CONTROL else 65}.0.0/16")
    time.sleep(6)
    log_message(f"status: {deployment.try_ctl('status').stderr!r}")
    for host in CORE_NAMES:
        deployment.stop_service(host, "gateway")
        deployment.start_service(host, "gateway")
        time.sleep(6)
        log_message(f"restarted {host}: {[deployment.can_ping(name) for name in names]}")
    deployment.stop_service("core-1", "gateway", signal.SIGKILL)
    time.sleep(5)
    stalled_names = [name for name in names if not any(deployment.can_ping(name) for _ in range(3))]
    status = deployment.try_ctl("status")
    print(status.stdout, status.stderr, deployment.read_placement())
    return not stalled_names, f"expected: traffic at every site; got: none at {stalled_names}"


run_test(check_promise)
