"""Asks who had an address, before and after a restore."""

import shutil
import unittest
from datetime import datetime, timedelta, timezone
from time import sleep
from typing import Any

from local_group import MEMBER_IDS, LocalGroupTest, wait_until

# The server reads a change from its watch within this time.
WATCH_DELAY_S = 1


def get_current_time() -> str:
    return datetime.now(timezone(timedelta(hours=-5))).isoformat()


class AddressHistoryTest(LocalGroupTest):
    def list_holders(self, address: str, time: str) -> list[tuple[str, bool]]:
        return [(row["name"], row["certain"]) for row in self.read_history(f"{address} --at {time}")]

    def read_history(self, address: str) -> Any:
        return self.run_ctl(f"address history {address}")["bindings"]

    def test_lookup_survives_a_restore(self) -> None:
        self.start_process("server", 1)
        wait_until("the server has registered", lambda: self.run_ctl("show servers")["servers"])
        self.run_ctl("pool add 100.64.0.0/24 --ipv6 2001:db8::/48 --gateway 1")
        times = [get_current_time()]
        self.add_subscriber("farm", "--routed-prefixes 203.0.113.0/28")
        times.append(get_current_time())
        self.run_ctl("subscriber set farm --address 100.64.0.9 --routed-prefixes none")
        times.append(get_current_time())
        for address in "100.64.0.2", "2001:db8:0:2::1", "203.0.113.5":
            self.assertEqual([self.list_holders(address, time) for time in times], [[], [("farm", True)], []])
        history = self.read_history("100.64.0.2")
        self.assertEqual(self.list_holders("100.64.0.2", history[0]["start"]), [("farm", True)])

        self.run_ctl("ledger backup backup")
        self.run_ctl("subscriber remove farm")
        self.add_subscriber("mill", "--address 100.64.0.10")
        time_after_backup = get_current_time()
        sleep(WATCH_DELAY_S)
        self.kill_members(*MEMBER_IDS)
        for member_id in MEMBER_IDS:
            shutil.rmtree(self.get_disk(member_id))
        self.start_members(*MEMBER_IDS)
        self.run_ctl("ledger restore backup")

        self.assertEqual(self.read_history("100.64.0.2"), history)
        self.assertEqual(self.list_holders("100.64.0.9", time_after_backup), [("farm", False)])
        self.assertEqual(self.list_holders("100.64.0.10", time_after_backup), [("mill", False)])
        self.assertEqual(self.list_holders("100.64.0.0/24", get_current_time()), [("mill", True)])
        self.assertIn("was restored", self.try_ctl(f"address history 100.64.0.77 --at {time_after_backup}").stderr)
        changes = self.run_ctl("history list farm")["changes"]
        self.assertEqual([row["action"] for row in changes], ["add", "change", "remove"])
        self.assertRegex(self.try_ctl(f"history list --since {times[1]}").stdout,
                         r"DETAILS\n\S+Z +\S.*@\S+ +change +farm +1 +address=100.64.0.9 \(was 100.64.0.2\)")

        self.assertEqual(self.run_ctl("history prune --retention-days 30")["deleted"], 0)
        self.assertIn("no longer kept", self.try_ctl("address history 100.64.0.2 --at 2020-01-01T00:00:00Z").stderr)
        for arguments in "farm", "0.0.0.0/0", "100.64.0.2 --at yesterday", "100.64.0.2 --at 9999-01-01T00:00:00Z":
            self.assertEqual(self.try_ctl(f"address history {arguments}").returncode, 2, arguments)


if __name__ == "__main__":
    unittest.main(buffer=True)
