"""Members that return with old disks, and an etcd that fails with and without its data."""

import os
import shutil
import signal
import socket
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from local_group import MEMBER_IDS, PROGRAM_DIRECTORY, LocalGroupTest, wait_until

# Above the 3 s after which a member no longer waits for every peer.
OBSERVATION_TIME_S = 5
# A disk's version reaches the ledger within this time.
WITNESS_DELAY_S = 1.5


class OldDiskTest(LocalGroupTest):
    def start_server(self) -> None:
        self.start_process("server", 1)
        wait_until("the server has registered", lambda: self.run_ctl("show servers")["servers"])

    def copy_disks(self, *member_ids: int) -> None:
        self.kill_members(*MEMBER_IDS)
        for member_id in member_ids:
            subprocess.run(["cp", "-a", self.get_disk(member_id), self.directory / f"old-{member_id}"], check=True)

    def roll_back_disks(self, *member_ids: int) -> None:
        for member_id in member_ids:
            shutil.rmtree(self.get_disk(member_id))
            (self.directory / f"old-{member_id}").rename(self.get_disk(member_id))

    def lose_commit_on_second_disk(self) -> None:
        """Only members 1 and 2 store a subscriber. Member 2 then returns without it, together with member 3."""
        self.run_ctl("pool add 100.64.0.0/24 --gateway 1")
        self.copy_disks(2)
        self.start_members(1, 2)
        if "server-1" not in self.processes:
            self.wait_for_states("waiting_for_peers", "waiting_for_peers", "unreachable")
            self.assertEqual(len(self.run_ctl("ledger force-start")["started"]), 2)
        self.wait_for_states("voter", "voter", "unreachable")
        time.sleep(WITNESS_DELAY_S)
        self.subscriber = self.add_subscriber("first")
        self.kill_members(1, 2)
        self.roll_back_disks(2)
        self.start_members(2, 3)
        time.sleep(OBSERVATION_TIME_S)

    def check_recovery(self) -> None:
        self.start_members(1)
        self.wait_for_states("voter", "voter", "voter")
        self.assertEqual(self.run_ctl("subscriber list")["subscribers"], [self.subscriber])
        self.assertNotEqual(self.add_subscriber("second")["address"], self.subscriber["address"])
        self.assertIn("waiting_for_peers", self.try_ctl("ledger force-start").stderr)

    def test_no_witness(self) -> None:
        self.lose_commit_on_second_disk()
        self.assertEqual(self.list_states(), ["unreachable", "waiting_for_peers", "waiting_for_peers"])
        self.check_recovery()

    def test_running_server(self) -> None:
        self.start_server()
        time.sleep(WITNESS_DELAY_S)
        self.lose_commit_on_second_disk()
        self.wait_for_states("unreachable", "waiting_for_quorum", "starting")
        self.check_recovery()

    def test_every_disk(self) -> None:
        self.start_server()
        self.run_ctl("pool add 100.64.0.0/24 --gateway 1")
        self.run_ctl("ledger backup backup")
        self.copy_disks(*MEMBER_IDS)
        self.start_members(*MEMBER_IDS)
        self.wait_for_states("voter", "voter", "voter")
        time.sleep(WITNESS_DELAY_S)
        subscriber = self.add_subscriber("first")
        self.kill_members(*MEMBER_IDS)
        self.roll_back_disks(*MEMBER_IDS)
        self.start_members(*MEMBER_IDS)
        self.wait_for_states("empty", "empty", "empty")
        self.assertIn("have used an earlier ledger", self.try_ctl("ledger bootstrap").stderr)
        self.run_ctl("ledger restore backup")
        self.assertEqual(self.run_ctl("subscriber list")["subscribers"], [subscriber])


class LateMemberTest(LocalGroupTest):
    def test_command_waits_for_members_that_start_after_it(self) -> None:
        self.kill_members(*MEMBER_IDS)
        with ThreadPoolExecutor(1) as thread:
            result = thread.submit(self.run_ctl, "ledger bootstrap")
            time.sleep(1)
            self.start_members(*MEMBER_IDS)
            self.assertEqual(len(result.result()["members"]), 3)


class RepeatedRestoreTest(LocalGroupTest):
    def test_keeps_records_of_replaced_member(self) -> None:
        self.run_ctl("pool add 100.64.0.0/24 --gateway 1")
        self.run_ctl("ledger backup backup")
        subscriber = self.add_subscriber("first")
        # A linearizable read shows that member 1 has applied the subscriber's commit.
        tls_options = "--cacert ledger-ca.crt --cert host.crt --key host.key"
        subprocess.run(f"etcdctl {tls_options} --endpoints https://10.0.0.1:2379 get key".split(),
                       cwd=self.directory / "hosts/1", check=True)
        self.kill_members(2, 3)
        for member_id in 2, 3:
            shutil.rmtree(self.get_disk(member_id))
        # The first restore fails after member 1 has replaced its data, because etcd does not start on member 3.
        self.set_etcd_script(3, '[ "$1" = --version ] || exec sleep infinity')
        self.start_members(2, 3)
        wait_until("member 1 has replaced its data", self.run_failing_restore)
        self.kill_members(1, 3)
        self.set_etcd_script(3, "")
        self.start_members(1, 3)
        self.run_ctl("ledger restore backup")
        self.assertEqual(self.run_ctl("subscriber list")["subscribers"], [subscriber])
        self.assertFalse((self.get_disk(1) / "restore.snapshot").exists())

    def run_failing_restore(self) -> bool:
        """Returns whether member 1 has replaced its data."""
        # Each attempt makes member 1 save its keys again, so the timeout must exceed the duration of that.
        self.assertEqual(self.try_ctl("--timeout 5 ledger restore backup").returncode, 1)
        return any(self.get_disk(1).glob("replaced-*"))


class AuthorityTest(LocalGroupTest):
    def test_replacement_ends_access(self) -> None:
        """Follows "Replacing the certificate authority" in docs/ledger.md."""
        shutil.copytree(self.directory / "hosts/1", self.directory / "removed")
        secrets = self.directory / "group/secrets"
        shutil.copytree(self.directory / "secrets", secrets)
        self.run_ctl("init plan.toml --output-directory new")
        old, new = self.directory / "secrets", self.directory / "new/secrets"
        for authorities in (old, new), (new, old), (new,):
            certificates = [(authority / "ledger-ca.crt").read_text() for authority in authorities]
            (secrets / "ledger-ca.crt").write_text("".join(certificates))
            shutil.copy(authorities[0] / "ledger-ca.key", secrets)
            self.run_ctl("init plan.toml --output-directory group")
            for member_id in MEMBER_IDS:
                self.kill_members(member_id)
                for name in "ledger-ca.crt", "host.crt", "host.key":
                    path = f"hosts/{member_id}/{name}"
                    shutil.copy(self.directory / "group" / path, self.directory / path)
                self.start_members(member_id)
                self.wait_for_states("voter", "voter", "voter")
            shutil.copy(secrets / "ledger-ca.crt", self.directory / "removed")
            command = [str(PROGRAM_DIRECTORY / "stackbondctl"), *"-c removed/ctl.toml --timeout 4 pool list".split()]
            result = subprocess.run(command, cwd=self.directory, capture_output=True)
            self.assertEqual(result.returncode, 0 if old in authorities else 1, result.stderr)
        self.run_ctl("pool add 100.64.0.0/24")


class FailingEtcdTest(LocalGroupTest):
    def restart_third_member(self, etcd_commands: str) -> None:
        self.kill_members(3)
        self.set_etcd_script(3, etcd_commands)
        self.start_members(3)

    def check_disk_is_kept(self) -> None:
        self.wait_for_states("voter", "voter", "voter")
        self.assertEqual(list(self.get_disk(3).glob("replaced-*")), [])
        self.assertNotIn("state=learner", self.read_log("ledger-3"))

    def test_unknown_flag(self) -> None:
        self.restart_third_member('set -- "$@" --unknown-flag; [ "$1" != --version ] || set -- --version')
        self.wait_for_states("voter", "voter", "etcd_failing")
        self.set_etcd_script(3, "")
        self.check_disk_is_kept()

    def test_hung_process(self) -> None:
        self.restart_third_member(f"echo $$ > {self.directory}/etcd.pid")
        self.wait_for_states("voter", "voter", "voter")
        time.sleep(1)
        os.kill(int((self.directory / "etcd.pid").read_text()), signal.SIGSTOP)
        wait_until("member 3 answers again", lambda: self.run_ctl("ledger status")["members"][2].get("role"))
        self.check_disk_is_kept()

    def test_port_in_use(self) -> None:
        self.kill_members(3)
        wait_until("etcd has ended", lambda: self.list_states()[2] == "unreachable")
        with socket.create_server(("10.0.0.3", 2379)):
            self.start_members(3)
            self.wait_for_states("voter", "voter", "etcd_failing")
        self.check_disk_is_kept()

    def test_other_releases(self) -> None:
        # This stands in for etcd 3.7, which refuses the flags with the prefix "experimental-".
        self.restart_third_member("""
            [ "$1" != --version ] || exec echo etcd Version: 3.7.0
            [[ "$*" != *--experimental-* ]] || exit 2
            set -- "${@/--peer-skip/--experimental-peer-skip}" """)
        self.check_disk_is_kept()
        time.sleep(WITNESS_DELAY_S)
        # The earlier etcd cannot read what the later one has written.
        self.restart_third_member('[[ "$*" != */current* ]] || exit 1')
        self.wait_for_states("voter", "voter", "etcd_failing")
        self.set_etcd_script(3, "")
        self.check_disk_is_kept()

    def test_damaged_data(self) -> None:
        self.kill_members(3)
        for path in self.get_disk(3).glob("current/member/wal/*.wal"):
            path.write_bytes(b"\x01" * 4096)
        self.start_members(3)
        self.wait_for_states("voter", "voter", "voter")
        self.assertIn("state=learner", self.read_log("ledger-3"))


if __name__ == "__main__":
    unittest.main(buffer=True)
