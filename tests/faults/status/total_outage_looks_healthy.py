#!/usr/bin/python3 -B
"""With every site offline, `status` fails with a critical problem, and an alert fires within 2 minutes.

The only site's uplink fails. Prometheus runs the shipped rules. The owner releases the bundle meanwhile, and the
problem must outlast that. With --control it stays up, and no alert may fire.
"""

import json

from fixture.prometheus import list_firing_alerts, query_api, start_prometheus
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, run_command, try_command, wait_until


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY, "idle_timeout_s = 20")
    group.add_subscriber("farm")
    group.start_site("farm")
    wait_until("the site has service", lambda: group.has_service("farm"))
    start_prometheus(group)
    wait_until("Prometheus answers", lambda: try_command("curl -sf 127.0.0.1:9090/-/ready").returncode == 0)
    wait_until("the health is scraped", lambda: query_api("query", query="stackbond_group_bundles")["result"])
    if not IS_CONTROL:
        run_command("ip -n farm link set wan0 down")

    def list_critical_alerts() -> list[str]:
        return [row["labels"]["alertname"] for row in list_firing_alerts() if row["labels"]["severity"] == "critical"]

    alerts = poll_until(list_critical_alerts, 120, 1)
    status = try_command(f"{PROGRAM_DIRECTORY}/stackbondctl --json -c {group.host_directory}/ctl.toml status")
    codes = [row["code"] for row in json.loads(status.stdout)["problems"] if row["severity"] == "critical"]
    expected = ([], 0, []) if IS_CONTROL else (["StackbondNoSiteConnected"], 1, ["no_site_connected"])
    return compare_values(expected, (alerts, status.returncode, codes))


run_test(check_promise)
