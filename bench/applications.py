"""Runs third-party programs between a lab's site and its core: nginx, curl, ngtcp2, Caddy, OpenVPN, iperf3, irtt."""

import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from live_lab import Lab, Transfer, measure_goodput, run_command, run_in_background, start_lab, wait_for_port

# "quic" is ngtcp2. "quic-go" is Caddy, and only sends downstream. "vpn" is BBR inside OpenVPN.
SENDERS = ("cubic", "bbr", "quic", "quic-go", "vpn")
VPN_CORE_ADDRESS = "172.31.0.1"
VPN_SITE_ADDRESS = "172.31.0.2"
HTTP_PORT = 80
QUIC_PORT = 443
CALL_PORT = 2112
# IP and UDP, a short header with a connection identifier of 18 bytes, the authentication tag and a STREAM frame.
QUIC_OVERHEAD_BYTES = 73
# The flow control windows of Chromium, for both ends.
QUIC_OPTIONS = ("--quiet", "--max-data=15M", "--max-stream-data-bidi-local=6M", "--max-stream-data-bidi-remote=6M",
                "--max-window=24M", "--max-stream-window=16M")


@dataclass(frozen=True)
class CallPacket:
    # Seconds since the epoch.
    send_time: float
    # The one-way delays of the packet and of its echo, or nothing if either was lost.
    delays_ms: tuple[float, ...]


class Endpoints:
    """The site and the core of one lab. `path` is "bundle", "mptcp", or the interface of one bare channel."""

    def __init__(self, lab: Lab, path: str, direction: str, sender: str) -> None:
        self.lab, self.path, self.direction, self.sender = lab, path, direction, sender
        self.is_quic = sender.startswith("quic")
        self.congestion_control = "bbr" if sender in ("bbr", "vpn") else "cubic"
        self.address = lab.core_address if path == "bundle" else lab.bypass_address
        # `timeout` passes a signal on to the program, which mptcpize does not.
        self.prefix = ["timeout", "1h", "mptcpize", "run"] if path == "mptcp" else []
        self.object_directory = lab.state_directory / "objects"
        self.object_directory.mkdir()

    def configure_routes(self, mtus: list[int], first_channel: int) -> None:
        """Selects the path and TCP's congestion control. MPTCP opens its first subflow on `first_channel`."""
        site, core = self.lab.site_namespace, self.lab.core_namespace
        control = ("congctl", self.congestion_control)
        interface = {"bundle": "bond0", "mptcp": f"wan{first_channel}"}.get(self.path, self.path)
        run_command("ip", "-n", site, "route", "add", self.address, "dev", interface, *control)
        for route in run_command("ip", "-n", core, "route").splitlines():
            if " via " in route:
                run_command("ip", "-n", core, "route", "replace", *route.split(), *control)
        for namespace in (site, core):
            run_command("ip", "netns", "exec", namespace, "sysctl", "net.ipv4.tcp_no_metrics_save=1",
                        "net.mptcp.enabled=1")
            run_command("ip", "-n", namespace, "mptcp", "limits", "set", "subflows", "8", "add_addr_accepted", "8")
        # The emulated channels drop larger packets without ICMP, which stackbond and QUIC find out by probing.
        for index, mtu in enumerate([] if self.path == "bundle" or self.is_quic else mtus):
            run_command("ip", "-n", site, "link", "set", f"wan{index}", "mtu", str(mtu))
        for index in set(range(len(mtus))) - {first_channel}:
            run_command("ip", "-n", site, "mptcp", "endpoint", "add", f"192.168.{index}.2", "dev", f"wan{index}",
                        "subflow")

    @contextlib.contextmanager
    def run_vpn(self) -> Iterator[None]:
        """Sends all further traffic through an OpenVPN tunnel."""
        lab, key = self.lab, str(self.lab.state_directory / "vpn.key")
        run_command("openvpn", "--genkey", "secret", key)
        common = ["openvpn", "--dev", "vpn0", "--dev-type", "tun", "--disable-dco", "--secret", key, "--cipher",
                  "AES-128-CBC", "--tun-mtu", "1300", "--rcvbuf", "2000000", "--txqueuelen", "2000", "--verb", "0"]
        core = lab.make_core_command(*common, "--local", self.address, "--ifconfig", VPN_CORE_ADDRESS, VPN_SITE_ADDRESS)
        site = lab.make_site_command(*common, "--remote", self.address, "--ifconfig", VPN_SITE_ADDRESS,
                                     VPN_CORE_ADDRESS)
        with run_in_background(core, is_quiet=True), run_in_background(site, is_quiet=True):
            time.sleep(1)
            for namespace, address in ((lab.site_namespace, VPN_CORE_ADDRESS), (lab.core_namespace, VPN_SITE_ADDRESS)):
                run_command("ip", "-n", namespace, "route", "replace", address, "dev", "vpn0", "congctl", "bbr")
            run_command(*lab.make_site_command("ping", "-c", "1", "-w", "15", VPN_CORE_ADDRESS))
            self.address = VPN_CORE_ADDRESS
            yield

    def make_server_command(self) -> list[str]:
        directory = self.lab.state_directory
        if self.is_quic:
            key, certificate = str(directory / "quic.key"), str(directory / "quic.crt")
            run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1",
                        "-nodes", "-subj", "/CN=test", "-keyout", key, "-out", certificate)
            if self.sender == "quic-go":
                caddyfile = directory / "Caddyfile"
                caddyfile.write_text(
                    "{\nadmin off\nauto_https off\nocsp_stapling off\ndefault_sni test\n}\n"
                    f":{QUIC_PORT} {{\nbind {self.address}\ntls {certificate} {key}\n"
                    f"root * {self.object_directory}\nfile_server\n}}\n")
                return self.lab.make_core_command("env", f"HOME={directory}", "caddy", "run", "--config",
                                                  str(caddyfile))
            return self.lab.make_core_command("gtlsserver", *QUIC_OPTIONS, f"--htdocs={self.object_directory}",
                                              self.address, str(QUIC_PORT), key, certificate)
        configuration = directory / "nginx.conf"
        configuration.write_text(
            f"daemon off; master_process off; user root; pid {directory}/nginx.pid; events {{}}\n"
            f"http {{ access_log off; client_max_body_size 0; client_body_temp_path {directory}/uploads;\n"
            f"server {{ listen {HTTP_PORT}; root {self.object_directory}; dav_methods PUT; }} }}\n")
        return self.lab.make_core_command(*self.prefix, "nginx", "-e", "stderr", "-c", str(configuration))

    def create_object(self, size: int) -> Path:
        path = self.object_directory / str(size)
        with path.open("wb") as file:
            file.truncate(size)
        return path

    def make_quic_command(self, size: int) -> list[str]:
        path = self.create_object(size)
        upload = [] if self.direction == "down" else ["--http-method=PUT", f"--data={path}"]
        name = self.create_object(1).name if upload else path.name
        return self.lab.make_site_command("gtlsclient", *QUIC_OPTIONS, "--exit-on-all-streams-close", *upload,
                                          self.address, str(QUIC_PORT), f"https://{self.address}/{name}")

    def transfer_objects(self, size: int, timeout_s: float, count: int = 1, interval_s: int = 1) -> float:
        """Starts an object every `interval_s`, and returns the mean seconds per object, each at most `timeout_s`.

        TCP keeps its connection. ngtcp2's client cannot pause, so QUIC opens one for each object.
        """
        if self.is_quic:
            times = [self.transfer_quic_object(size, timeout_s)]
            while len(times) < count:
                time.sleep(max(interval_s - times[-1], 0))
                times.append(self.transfer_quic_object(size, timeout_s))
            return sum(times) / count
        path = self.create_object(size)
        request = ([f"http://{self.address}/{path.name}"] if self.direction == "down"
                   else ["--upload-file", str(path), f"http://{self.address}/upload"])
        timeout_status = 28
        output = run_command(*self.lab.make_site_command(
            *self.prefix, "curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--header", "Expect:",
            "--max-time", f"{timeout_s:.1f}", "--rate", f"{3600 // interval_s}/h", "--write-out", "%{time_total}\n",
            *["--output", "/dev/null", *request] * count), accepted_status=timeout_status)
        return sum(map(float, output.split())) / count

    def transfer_quic_object(self, size: int, timeout_s: float) -> float:
        command = self.make_quic_command(size)
        start_bytes = self.read_quic_bytes()
        start_time = time.monotonic()
        try:
            subprocess.run(command, capture_output=True, timeout=timeout_s, check=True)
        except subprocess.TimeoutExpired:
            return timeout_s
        seconds = time.monotonic() - start_time
        # The client also exits with 0 if its connection fails.
        return seconds if self.read_quic_bytes() - start_bytes > 0.9 * size else timeout_s

    def make_receiver_command(self, *arguments: str) -> list[str]:
        return (self.lab.make_site_command if self.direction == "down" else self.lab.make_core_command)(*arguments)

    def add_quic_counter(self) -> None:
        """ngtcp2 reports no progress, so the receiver's kernel counts its packets."""
        port = "sport" if self.direction == "down" else "dport"
        run_command(*self.make_receiver_command(
            "nft", "table ip bench { counter quic {}; chain input { type filter hook input priority 0; "
            f"udp {port} {QUIC_PORT} counter name quic; }}; }}"))

    def read_quic_bytes(self) -> int:
        output = run_command(*self.make_receiver_command("nft", "--json", "list counter ip bench quic"))
        counter = json.loads(output)["nftables"][-1]["counter"]
        return int(counter["bytes"] - QUIC_OVERHEAD_BYTES * counter["packets"])

    def measure_long_transfer(self, duration_s: int) -> list[float]:
        """Returns the goodput of one flow in each second, in Mbit/s."""
        if not self.is_quic:
            transfer = Transfer(self.direction, duration_s, self.congestion_control, uses_mptcp=self.path == "mptcp")
            return measure_goodput(replace(self.lab, core_address=self.address), transfer)
        samples = [(self.read_quic_bytes(), time.monotonic())]
        with run_in_background(self.make_quic_command(duration_s * 125_000_000)):
            for second in range(1, duration_s + 1):
                time.sleep(max(samples[0][1] + second - time.monotonic(), 0))
                samples.append((self.read_quic_bytes(), time.monotonic()))
        return [(end[0] - start[0]) * 8e-6 / (end[1] - start[1]) for start, end in zip(samples, samples[1:])]

    @contextlib.contextmanager
    def run_call(self) -> Iterator[list[CallPacket]]:
        """Sends 200 bytes every 20 ms in both directions. The list has the packets after the block has ended."""
        packets: list[CallPacket] = []
        address = f"{self.address}:{CALL_PORT}"
        report = self.lab.state_directory / "call.json"
        irtt = ("env", "GOMAXPROCS=1", "irtt")
        with run_in_background(self.lab.make_core_command(*irtt, "server", "-i", "0", "-b", address)) as server:
            wait_for_port(self.lab, server, CALL_PORT)
            with run_in_background(self.lab.make_site_command(
                    *irtt, "client", "-Q", "-o", str(report), "-i", "20ms", "-l", "172", "-d", "15m",
                    address)) as client:
                yield packets
                end_time = time.time()
                # An echo that has not returned by then counts as lost.
                time.sleep(2)
                client.send_signal(signal.SIGINT)
                client.wait()
                for trip in json.loads(report.read_text())["round_trips"]:
                    delays_ms = tuple(trip["delay"][key] / 1e6 for key in ("send", "receive") if trip["delay"])
                    if (send_time := trip["timestamps"]["client"]["send"]["wall"] / 1e9) < end_time:
                        packets.append(CallPacket(send_time, delays_ms))


@contextlib.contextmanager
def start_endpoints(program: Path, scenario: Path, seed: int, path: str, direction: str, sender: str,
                    mtus: list[int], first_channel: int) -> Iterator[Endpoints]:
    with start_lab(program, scenario, seed) as lab:
        endpoints = Endpoints(lab, path, direction, sender)
        endpoints.configure_routes(mtus, first_channel)
        endpoints.add_quic_counter()
        with (endpoints.run_vpn() if sender == "vpn" else contextlib.nullcontext(),
              run_in_background(endpoints.make_server_command(), is_quiet=True) as server):
            wait_for_port(lab, server, QUIC_PORT if endpoints.is_quic else HTTP_PORT)
            yield endpoints
