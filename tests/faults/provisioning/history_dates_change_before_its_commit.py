#!/usr/bin/python3 -B
"""HISTORY-1, HISTORY-2: `address history --at` names the holder, and CERTAIN is yes only for a proven answer.

The ledger's two followers pause for 40 s just as `subscriber set --address` sends its transaction. A TCP proxy between
stackbondctl and the leader only chooses that moment. The site uses its old address throughout the pause. The control
pauses the followers after the command has ended.
"""

import json
import os
import signal
import subprocess
import sys
import time

from fixture.provisioning_lab import CORE_ADDRESS, Lab, format_time
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError, wait_until

PAUSE_S = 40
NEW_ADDRESS = "100.64.0.77"
PROXY = """
import asyncio, os, signal, sys
host, port = sys.argv[1].split(":")
pids = [int(word) for word in sys.argv[2:]]

async def copy_stream(reader, writer):
    while data := await reader.read(65536):
        if b"/history/" in data and pids:
            while pids:
                os.kill(pids.pop(), signal.SIGSTOP)
            await asyncio.sleep(0.01)
        writer.write(data)
    writer.close()

async def serve_client(client_reader, client_writer):
    reader, writer = await asyncio.open_connection(host, port)
    await asyncio.gather(copy_stream(client_reader, writer), copy_stream(reader, client_writer), return_exceptions=True)

async def run_proxy():
    server = await asyncio.start_server(serve_client, "127.0.0.1", 12379)
    print("listening", flush=True)
    await server.serve_forever()

asyncio.run(run_proxy())
"""


def check_history():
    with Lab() as lab:
        site = lab.read_topology()["sites"][0]
        members = lab.list_ledger_members()
        leader = next(member for member in members if member["is_leader"])
        follower_pids = [member["pid"] for member in members if not member["is_leader"]]
        lab.run_in_namespace(lab.management_namespace, "ip", "link", "set", "lo", "up")
        proxy = lab.start_process(
            [sys.executable, "-c", PROXY, leader["endpoint"], *([] if IS_CONTROL else follower_pids)],
            lab.management_namespace,
            stdout=subprocess.PIPE,
        )
        proxy.stdout.readline()
        config_path = lab.state_directory / "proxied_ctl.toml"
        config_path.write_text(lab.config_path.read_text().split("endpoints")[0] + 'endpoints = ["127.0.0.1:12379"]\n')
        arguments = ("subscriber", "set", "site-0", "--address", NEW_ADDRESS)
        start_time = time.time()
        command = lab.start_ctl(*arguments, config_path=config_path)
        print("subscriber set:", command.communicate(timeout=60)[1].strip(), "exit status", command.returncode)
        if IS_CONTROL:
            time.sleep(5)
            for pid in follower_pids:
                os.kill(pid, signal.SIGSTOP)
        time.sleep(start_time + PAUSE_S - 5 - time.time())
        devices = json.loads(
            lab.run_in_namespace(site["namespace"], "ip", "-j", "-4", "address", "show", "bond0").stdout
        )
        used_address = devices[0]["addr_info"][0]["local"]
        ping_time = time.time()
        if lab.run_in_namespace(site["namespace"], "ping", "-c", 3, "-I", used_address, CORE_ADDRESS).returncode != 0:
            raise SetupError(f"the site does not reach the core from {used_address}")
        print(f"at {format_time(ping_time)} the site exchanged packets with the core from {used_address}")
        time.sleep(max(0, start_time + PAUSE_S - time.time()))
        # With one follower, the former leader wins the election, because its log is the longer one.
        os.kill(follower_pids[0], signal.SIGCONT)
        wait_until("the repeated command succeeds", lambda: lab.try_ctl(*arguments).returncode == 0, 60)
        os.kill(follower_pids[1], signal.SIGCONT)
        answers = {}
        for address in (site["address"], NEW_ADDRESS):
            query = ("address", "history", address, "--at", format_time(ping_time))
            print("$ stackbondctl", *query, "\n" + lab.try_ctl(*query).stdout, end="")
            answers[address] = [(row["name"], row["certain"]) for row in lab.run_ctl(*query)["bindings"]]
        unused_address = next(address for address in answers if address != used_address)
        is_promise_kept = [name for name, _ in answers[used_address]] == ["site-0"] and not any(
            is_certain for _, is_certain in answers[unused_address]
        )
        return is_promise_kept, (
            f"expected site-0 as the holder of {used_address} and no certain holder of {unused_address}, "
            f"got (name, certain) {answers[used_address]} and {answers[unused_address]}"
        )


run_test(check_history)
