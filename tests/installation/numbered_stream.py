"""A flow of numbered UDP datagrams between two test hosts."""

import socket
import threading
import time

from virtual_network import Host, wait_until

SO_RCVBUFFORCE = 33
SEND_INTERVAL_S = 0.005
# With its IPv6 and UDP headers, a datagram has 1,500 bytes.
PAYLOAD_SIZE = 1452


class NumberedStream:
    """Sends a number every SEND_INTERVAL_S, and records what arrives."""

    def __init__(self, sender: Host, source_address: str, receiver: Host, destination_address: str) -> None:
        self.name = f"{source_address} to {destination_address}"
        self.receiver = receiver.open_udp_socket(destination_address)
        self.receiver.setblocking(False)
        # The backlog of a stall arrives at once.
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
        self.sender = sender.open_udp_socket(source_address)
        self.sent_count = 0
        self.received_numbers: list[int] = []
        self.longest_stall_s = 0.0
        self.is_sending = True
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.exchange_numbers)
        self.thread.start()

    def exchange_numbers(self) -> None:
        last_arrival_time = time.monotonic()
        while not self.stop_event.wait(SEND_INTERVAL_S):
            try:
                if self.is_sending:
                    self.sender.sendto(b"%*d" % (PAYLOAD_SIZE, self.sent_count), self.receiver.getsockname())
                    self.sent_count += 1
                while True:
                    self.received_numbers.append(int(self.receiver.recv(PAYLOAD_SIZE)))
                    self.longest_stall_s = max(self.longest_stall_s, time.monotonic() - last_arrival_time)
                    last_arrival_time = time.monotonic()
            except OSError:
                # Nothing more has arrived, or the site does not have its address at the moment.
                continue

    def wait_for_delivery(self) -> None:
        number = self.sent_count if self.is_sending else self.sent_count - 1
        wait_until(f"a new packet from {self.name}",
                   lambda: self.received_numbers and self.received_numbers[-1] >= number)

    def finish_stream(self) -> None:
        """Stops sending, and waits for the last packet."""
        self.wait_for_delivery()
        self.is_sending = False
        time.sleep(2 * SEND_INTERVAL_S)
        self.wait_for_delivery()

    def get_missing_count(self) -> int:
        # The thread appends to the list meanwhile.
        numbers = list(self.received_numbers)
        return max(numbers) + 1 - len(numbers)

    def stop_stream(self) -> None:
        self.stop_event.set()
        self.thread.join()
        self.sender.close()
        self.receiver.close()
