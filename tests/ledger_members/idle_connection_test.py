"""Opens more silent connections than each port of a running group keeps."""

import resource
import socket
import unittest
import urllib.request

from local_group import LocalGroupTest, wait_until

CONNECTION_COUNT = 1300
# The supervisor, the server's and the gateway's management and trunks, and their HTTP ports.
PORTS = (2381, 4701, 4703, 4704, 4705)


class IdleConnectionTest(LocalGroupTest):
    def is_healthy(self, port: int) -> bool:
        token = (self.directory / "secrets/monitoring.token").read_text().strip()
        request = urllib.request.Request(f"http://10.0.0.1:{port}/healthz", None, {"Authorization": f"Bearer {token}"})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5):
                return True
        except OSError:
            return False

    def test_every_port(self) -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
        self.start_process("gateway", 1)
        self.start_process("server", 1)
        wait_until("both processes answer", lambda: self.is_healthy(4704) and self.is_healthy(4705))
        connections = [self.enterContext(socket.create_connection(("10.0.0.1", port), timeout=30))
                       for port in PORTS for _ in range(CONNECTION_COUNT)]
        # Each of these passes the HTTP port and then the management port.
        self.assertTrue(self.is_healthy(4704))
        self.assertTrue(self.is_healthy(4705))
        self.assertEqual(self.list_states(), ["voter"] * 3)
        for connection in connections:
            self.assertEqual(connection.recv(1), b"")


if __name__ == "__main__":
    unittest.main(buffer=True)
