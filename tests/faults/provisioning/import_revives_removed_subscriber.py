#!/usr/bin/python3 -B
"""SUB-1, SUB-9: commands may run at once, and `remove` is final.

An import adds 40,000 subscribers. Its connection to the ledger is reset once, after the first transaction was sent, as
when a ledger member restarts. While the import continues, the operator removes its first subscriber and suspends its
second one; both commands succeed. The control does not reset the connection.
"""

import subprocess
import sys

from fixture.provisioning_lab import Lab, generate_public_key
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError, wait_until

ROW_COUNT = 40000
PROXY = """
import asyncio, sys
host, port = sys.argv[1].split(":")
reset_count = int(sys.argv[2])

async def serve_client(client_reader, client_writer):
    reader, writer = await asyncio.open_connection(host, port)
    is_resetting = False

    async def copy_requests():
        global reset_count
        nonlocal is_resetting
        while data := await client_reader.read(65536):
            if b"/history/" in data and reset_count > 0:
                reset_count -= 1
                is_resetting = True
                asyncio.get_running_loop().call_later(0.3, client_writer.transport.abort)
            writer.write(data)
        writer.close()

    async def copy_responses():
        while data := await reader.read(65536):
            if not is_resetting:
                client_writer.write(data)
        client_writer.close()

    await asyncio.gather(copy_requests(), copy_responses(), return_exceptions=True)

async def run_proxy():
    server = await asyncio.start_server(serve_client, "127.0.0.1", 12379)
    print("listening", flush=True)
    await server.serve_forever()

asyncio.run(run_proxy())
"""


def check_import():
    with Lab() as lab:
        lab.run_in_namespace(lab.management_namespace, "ip", "link", "set", "lo", "up")
        proxy = lab.start_process(
            [sys.executable, "-c", PROXY, "10.0.0.1:2379", 0 if IS_CONTROL else 1],
            lab.management_namespace,
            stdout=subprocess.PIPE,
        )
        proxy.stdout.readline()
        config_path = lab.state_directory / "proxied_ctl.toml"
        config_path.write_text(lab.config_path.read_text().split("endpoints")[0] + 'endpoints = ["127.0.0.1:12379"]\n')
        rows = [f"farm-{index},{generate_public_key()},no\n" for index in range(ROW_COUNT)]
        path = lab.write_file("sites.csv", "name,public_key,suspended\n" + "".join(rows))
        command = lab.start_ctl("subscriber", "import", path, config_path=config_path)
        wait_until(
            "the removal of farm-0 succeeds",
            lambda: lab.try_ctl("subscriber", "remove", "farm-0").returncode == 0,
            60,
            0.05,
        )
        lab.run_ctl("subscriber", "suspend", "farm-1")
        if command.poll() is not None:
            raise SetupError("the import ended before the removal and the suspension")
        output, errors = command.communicate(timeout=120)
        if command.returncode != 0:
            raise SetupError(f"the import failed: {errors}")
        for name in ("farm-0", "farm-1"):
            for row in lab.run_ctl("history", "list", name)["changes"]:
                print(row["time"], row["action"], row["name"], "id", row["id"], row["details"][-40:])
        subscribers = {row["name"]: row for row in lab.run_ctl("subscriber", "list")["subscribers"]}
        removal_state = f"active with id {subscribers['farm-0']['id']}" if "farm-0" in subscribers else "removed"
        suspension_state = "suspended" if subscribers["farm-1"]["suspended"] else "not suspended"
        expected = f'farm-0 removed, farm-1 suspended, "{ROW_COUNT} added, 0 changed, 0 unchanged"'
        got = f'farm-0 {removal_state}, farm-1 {suspension_state}, "{output.strip()}"'
        return got == expected, f"expected {expected}, got {got}"


run_test(check_import)
