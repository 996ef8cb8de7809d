#!/usr/bin/python3 -B
"""ENROL-3: after a power failure, repeating `enrol` with the same token gives a router that joins.

The configuration directory is on an ext4 image with default mount options. The power failure is a copy of that image,
taken 1 s after `enrol` has reported success. The agent then runs from the copy as the user stackbond, as the packaged
service does. --control runs `sync` before the copy.
"""

import shutil
import time
from pathlib import Path

from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, format_result, run_test
from fixture.site_router import Fixture
from fixture.system import log_message, measure_time_until, run_command, try_command

SERVICE_USER_ID = 4700


def add_service_user(fixture):
    """Adds the user stackbond to a copy of /etc/passwd that only this mount namespace sees."""
    lines = [line for line in Path("/etc/passwd").read_text().splitlines() if not line.startswith("stackbond:")]
    lines.append(f"stackbond:x:{SERVICE_USER_ID}:{SERVICE_USER_ID}::/nonexistent:/usr/sbin/nologin")
    (fixture.directory / "passwd").write_text("\n".join(lines) + "\n")
    run_command(f"mount --bind {fixture.directory}/passwd /etc/passwd")
    # The service's DeviceAllow= relies on the mode 0666 that udev gives /dev/net/tun.
    run_command("mount -t tmpfs tmpfs /dev/net; mknod -m 666 /dev/net/tun c 10 200")


def check_enrolment():
    fixture = Fixture()
    fixture.create_site()
    fixture.start_group()
    add_service_user(fixture)
    agent_program = shutil.copy(PROGRAM_DIRECTORY / "stackbond-agent", fixture.directory)
    token = fixture.run_ctl("subscriber token --add dairy").splitlines()[-1].split(",")[1]
    disk_image, mount_point = fixture.directory / "disk.img", fixture.directory / "disk"
    config_directory = mount_point / "stackbond"
    run_command(
        f"""truncate -s 64M {disk_image}; mkfs.ext4 -q {disk_image}; mkdir {mount_point}
        mount -o loop {disk_image} {mount_point}
        install -d -m 750 -o root -g {SERVICE_USER_ID} {config_directory}; sync -f {mount_point}"""
    )
    enrol_command = f"{agent_program} enrol {token} --interface wan0 --interface wan1 --directory {config_directory}"
    log_message(run_command(enrol_command, "site").strip())
    time.sleep(1)
    if IS_CONTROL:
        run_command(f"sync -f {mount_point}")
    run_command(
        f"cp {disk_image} {disk_image}.copy; umount {mount_point}; mount -o loop {disk_image}.copy {mount_point}"
    )
    log_message("after the power failure:\n" + run_command(f"ls -l {config_directory}"))
    repeat = try_command(enrol_command, "site")
    log_message(f"the repeated enrol exited with {repeat.returncode}: {repeat.stderr.strip()}")
    agent = fixture.start_process(
        "agent",
        "site",
        [
            "setpriv",
            f"--reuid={SERVICE_USER_ID}",
            f"--regid={SERVICE_USER_ID}",
            "--clear-groups",
            "--inh-caps=+net_admin",
            "--ambient-caps=+net_admin",
            agent_program,
            "--config",
            config_directory / "agent.toml",
        ],
    )
    join_time_s = measure_time_until(lambda: fixture.get_status().get("state") == "connected", 10, interval_s=0.1)
    return (
        join_time_s is not None,
        format_result(
            "a connected agent after the power failure and a repeated enrol",
            "a connected agent"
            if join_time_s is not None
            else f"exit status {agent.poll()} of the agent: {fixture.read_log('agent').strip()}",
        ),
    )


run_test(check_enrolment)
