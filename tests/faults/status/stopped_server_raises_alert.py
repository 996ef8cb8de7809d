#!/usr/bin/python3 -B
"""MON-1 and docs/monitoring.md: "`maintenance`: A process is drained or stopped. This raises no alert."

Prometheus runs the shipped alerts.yml and prometheus.yml, with the lab's addresses. One server is drained and then
stopped with SIGTERM. The control only drains it.
"""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from fixture.provisioning_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

OBSERVATION_S = 130


def check_alerts():
    with Lab(site_count=2) as lab:

        def read_monitoring_address(name):
            return re.search(r'\[monitoring\]\naddress = "(.*?)"', (lab.state_directory / f"{name}.toml").read_text())[
                1
            ]

        def query_prometheus(path):
            return json.loads(
                lab.run_in_namespace(lab.management_namespace, "curl", "-s", f"127.0.0.1:9090/api/v1/{path}").stdout
            )["data"]

        topology = lab.read_topology()
        config = Path("packaging/monitoring/prometheus.yml").read_text()
        for port, kind in ((4704, "servers"), (4705, "gateways")):
            targets = json.dumps([read_monitoring_address(process["name"]) for process in topology[kind]])
            config = re.sub(rf'\["10.0.0.1:{port}".*\]', targets, config)
        (lab.state_directory / "prometheus.yml").write_text(config)
        (lab.state_directory / "alerts.yml").write_text(Path("packaging/monitoring/alerts.yml").read_text())
        lab.run_in_namespace(lab.management_namespace, "ip", "link", "set", "lo", "up")
        lab.start_process(lab.make_ctl_command("web"), lab.management_namespace, stderr=subprocess.DEVNULL)
        lab.start_process(
            [
                "prometheus",
                f"--config.file={lab.state_directory}/prometheus.yml",
                "--web.listen-address=127.0.0.1:9090",
                f"--storage.tsdb.path={lab.directory}/samples",
            ],
            lab.management_namespace,
            stderr=subprocess.DEVNULL,
        )
        time.sleep(25)
        if any(target["health"] == "down" for target in query_prometheus("targets")["activeTargets"]):
            raise SetupError("Prometheus cannot scrape a target before the maintenance")
        server = topology["servers"][0]
        lab.run_ctl("drain", server["name"])
        if not IS_CONTROL:
            os.kill(server["pid"], signal.SIGTERM)
        time.sleep(OBSERVATION_S)
        problems = [(problem["code"], problem["message"]) for problem in lab.run_ctl("status")["problems"]]
        alerts = [
            (alert["labels"]["alertname"], alert["labels"].get("job"))
            for alert in query_prometheus("alerts")["alerts"]
            if alert["state"] == "firing"
        ]
        return not alerts, f"expected no firing alert for the problems {problems}, got {alerts}"


run_test(check_alerts)
