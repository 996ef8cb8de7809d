#!/usr/bin/python3 -B
"""A LAN host's translated download continues through a restart of the agent. --crash ends the agent with SIGKILL."""

import signal
import sys
import time

from fixture.lan_download import check_download
from fixture.runner import Expected, run_test


def restart_agent(fixture):
    fixture.stop_process("agent", signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
    # RestartSec of stackbond-agent.service.
    time.sleep(0.2)
    fixture.start_agent()


run_test(lambda: check_download(restart_agent), Expected.FAILURE)
