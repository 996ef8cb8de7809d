"""Runs a test host on Debian's kernel under QEMU. tools/create_sysroot.sh unpacks the kernel and BusyBox."""

import json
import re
import subprocess
import threading
from pathlib import Path

from virtual_network import COMMAND_TIMEOUT_S, Host, wait_until

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
# The emulator and the kernel's console, by Debian architecture.
MACHINES = {"amd64": ("qemu-system-x86_64 -cpu max", "ttyS0"),
            "arm64": ("qemu-system-aarch64 -machine virt -cpu cortex-a53", "ttyAMA0"),
            "armhf": ("qemu-system-arm -machine virt,highmem=off -cpu cortex-a7", "ttyAMA0")}
BOOT_MODULES = "virtio_pci virtio_net 9pnet_virtio 9p"

# The root directory has only BusyBox. The host's files, and the other kernel modules, are in /host. The kernel's
# command line sets `system`.
INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox mkdir -p /sbin /usr/bin /usr/sbin /etc /proc /sys /host /root /lib
/bin/busybox --install -s
for module in $(cat /modules/order); do insmod /modules/$module; done
mount -t 9p -o msize=262144,cache=mmap host /host
mount --bind /host/root /root
ln -s /host/mnt/lib/modules /lib/modules
for root in / /host/; do
  mount -t proc proc ${root}proc; mount -t sysfs sys ${root}sys; mount -t devtmpfs dev ${root}dev
done
modprobe tun
stty -echo
export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin
run_commands() {
  echo exit_status=0
  while read -r command; do $command </dev/null >/root/stdout 2>/root/stderr; echo exit_status=$?; done
}
[ "$system" = debian ] || run_commands
run_commands </dev/console &
mount -t tmpfs run /host/run
exec chroot /host /lib/systemd/systemd --unit=basic.target --show-status=no
"""


class VirtualMachine(Host):
    """Takes over the interfaces, addresses and default routes of `host`.

    `system` is "debian" for the host's files with a real systemd, or "busybox" for a root that has only BusyBox.
    """

    def __init__(self, host: Host, architecture: str, system: str, memory_mib: int, cpu_count: int) -> None:
        self.name, self.home, self.process = host.name, host.home, host.process
        self.host = host
        self.shell = "chroot /host bash" if system == "debian" else "sh"
        prepare_guest_files(host, BUILD_DIRECTORY / f"guest-{architecture}")
        emulator, console = MACHINES[architecture]
        interface_options, network_script = move_interfaces_to_taps(host)
        command = host.make_command(f"""
            exec {emulator} -m {memory_mib} -smp {cpu_count} -nodefaults -nographic -serial stdio -no-reboot \
              -pidfile emulator.pid -kernel kernel -initrd ramdisk.cpio \
              -append 'console={console} loglevel=1 panic=-1 system={system}' \
              -virtfs local,path=/run/guest,mount_tag=host,security_model=passthrough,multidevs=remap \
              {interface_options}""")
        self.emulator = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.read_exit_status()
        self.run_script(network_script)
        if system == "debian":
            wait_until("systemd has started", lambda: self.try_script("systemctl start basic.target").returncode == 0)
            # udev does this on a real host.
            self.run_script("chmod a+rX /dev/net; chmod 666 /dev/net/tun")

    def stop_host(self) -> None:
        super().stop_host()
        self.emulator.communicate()

    def read_exit_status(self) -> int:
        assert self.emulator.stdout
        timeout = threading.Timer(COMMAND_TIMEOUT_S, self.host.run_script, ["kill $(cat emulator.pid)"])
        timeout.start()
        try:
            for line in self.emulator.stdout:
                if "exit_status=" in line:
                    return int(line.rpartition("=")[2])
                if "/root/script" not in line:
                    print(line, end="")
        finally:
            timeout.cancel()
        raise AssertionError(f"the virtual machine {self.name} has ended")

    def try_script(self, script: str) -> subprocess.CompletedProcess[str]:
        # The guest shares the host's files, and apt-get takes minutes under emulation.
        for line in re.findall(r"^apt-get .*", script, re.MULTILINE):
            self.host.run_script(line)
            script = script.replace(line, "systemctl daemon-reload")
        (self.home / "script").write_text(f"set -euo pipefail\ncd /root\n{script}\n")
        print(self.shell, "/root/script", file=self.emulator.stdin, flush=True)
        exit_status = self.read_exit_status()
        return subprocess.CompletedProcess(script, exit_status, (self.home / "stdout").read_text(),
                                           (self.home / "stderr").read_text())


def prepare_guest_files(host: Host, guest_directory: Path) -> None:
    (host.home / "init").write_text(INIT_SCRIPT)
    host.run_script(f"""
        mount --bind {guest_directory} /mnt
        # The guest can change only the directories that belong to this test host.
        mkdir -p /run/guest/{{dev,etc,mnt,proc,root,run,sys,tmp,usr,var}}
        for path in etc mnt root usr var; do mount --rbind /$path /run/guest/$path; done
        cp --no-dereference /bin /lib /lib64 /sbin /run/guest/
        : > /etc/fstab
        hostname > /etc/hostname
        rm -rf /usr/local/bin/systemctl /usr/lib/modules /etc/systemd/system/*.wants
        ln -s /mnt/lib/modules /usr/lib/modules
        release=$(ls -v /mnt/lib/modules | tail -n 1)
        ln -s "/mnt/boot/vmlinuz-$release" kernel
        [ -e "/mnt/lib/modules/$release/modules.dep" ] || depmod --basedir /mnt "$release"
        mkdir -p ramdisk/{{bin,dev,modules}}
        install init ramdisk/
        cp /mnt/bin/busybox ramdisk/bin/
        modprobe --dirname /mnt --set-version "$release" --show-depends --all {BOOT_MODULES} |
          awk '$1 == "insmod" && !seen[$2]++ {{ print $2 }}' | while read -r path; do
          cp "$path" ramdisk/modules/
          basename "$path" >> ramdisk/modules/order
        done
        (cd ramdisk; find . | cpio --create --format newc) > ramdisk.cpio""")


def move_interfaces_to_taps(host: Host) -> tuple[str, str]:
    """Bridges each interface to a TAP device. Returns QEMU's options, and the guest's network configuration."""
    options, commands = [], ["ip link set lo up"]
    routes = [route for family in "46" for route in json.loads(host.run_script(f"ip -j -{family} route show default"))]
    for index, interface in enumerate(json.loads(host.run_script("ip -j address show type veth"))):
        name, mtu = interface["ifname"], interface["mtu"]
        guest_address = "02:00" + interface["address"][5:]
        host.run_script(f"""
            ip address flush dev {name}
            ip link add bridge{index} up type bridge mcast_snooping 0
            ip tuntap add tap{index} mode tap
            for port in {name} tap{index}; do ip link set $port up mtu {mtu} master bridge{index}; done""")
        options.append(f"-netdev tap,id=net{index},ifname=tap{index},script=no,downscript=no "
                       f"-device virtio-net-pci,netdev=net{index},romfile=,mac={guest_address}")
        commands += [f"ip link set eth{index} name {name}", f"echo 0 > /proc/sys/net/ipv6/conf/{name}/accept_dad",
                     f"ip link set {name} mtu {mtu} up"]
        commands += [f"ip address add {address['local']}/{address['prefixlen']} dev {name}"
                     for address in interface["addr_info"] if address["scope"] == "global"]
    commands += [f"ip route add default via {route['gateway']} metric {route.get('metric', 0)}" for route in routes]
    return " ".join(options), "\n".join(commands)
