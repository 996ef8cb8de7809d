#!/usr/bin/python3 -B
"""A LAN host's translated download continues through a new session with the same address.

A key change with --revoke starts one, like a RADIUS Disconnect.
"""

import signal

from fixture.lan_download import check_download
from fixture.runner import run_test


def revoke_key(fixture):
    key_path = fixture.site_directory / "new.key"
    public_key = fixture.run_ctl(f"key generate {key_path}")
    key_path.rename(fixture.site_directory / "site.key")
    fixture.run_ctl(f"subscriber rotate-key farm --public-key {public_key} --revoke")
    fixture.processes["agent"].send_signal(signal.SIGHUP)


run_test(lambda: check_download(revoke_key))
