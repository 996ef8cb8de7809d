#!/bin/bash
# Usage: debian_kernel_devices.sh KERNEL_DIRECTORY
# Boots the unpacked linux-image package KERNEL_DIRECTORY under QEMU, with two vmxnet3 cards that lead nowhere. A gateway
# with its unit's capabilities must start on a bond, a card and a VLAN, and leave no fq_codel and no LRO below them. It
# must report `cake` and a bridge. BIN is the directory of the programs.
set -euo pipefail
kernel_directory=$(realpath "$1") bin=$(realpath "${BIN:-build/release/bin}") work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
release=$(find "$kernel_directory/lib/modules" -mindepth 1 -maxdepth 1 -printf '%f\n' | sort -V | tail -n 1)
[ -e "$kernel_directory/lib/modules/$release/modules.dep" ] || depmod --basedir "$kernel_directory" "$release"
cd "$work"
cat >group.toml <<'END'
version = 1
published_address = "192.0.2.1:4700"
subscriber_prefixes = ["100.64.0.0/16"]
private_prefixes = ["10.0.0.0/24"]
bgp = { router_address = "10.0.0.254", router_as = 64601, host_as = 64600 }
hosts = [{ id = 1, name = "core-1", address = "10.0.0.1", roles = ["ledger", "server", "gateway"] }]
END
"$bin/stackbondctl" init group.toml --output-directory group >/dev/null

cat >guest.sh <<'END'
kernel_directory=$1 bin=$2 work=$3
export PATH=/usr/sbin:/usr/bin
modprobe -d "$kernel_directory" --all vmxnet3 tun 8021q bonding bridge cls_bpf sch_cake sch_ingress
ip link set lo up; ip link set eth0 up
chmod 666 /dev/net/tun; install -d -o nobody /run/files; install -o nobody "$work"/group/hosts/core-1/* /run/files
check_device() {
  local device=$1 card=$2 capabilities=-all,+net_admin,+net_raw,+bpf
  ip address add 10.0.0.1/24 dev "$device"; ip link set "$device" up
  setpriv --reuid nobody --clear-groups --inh-caps $capabilities --ambient-caps $capabilities \
    "$bin/stackbond-gateway" --config /run/files/gateway.toml >/run/log 2>&1 &
  while kill -0 $! 2>/dev/null && ! grep -q 'accepts trunks' /run/log; do sleep 1; done
  kill -KILL $! 2>/dev/null; wait 2>/dev/null
  grep -q 'accepts trunks' /run/log || cat /run/log
  echo "result $device: started=$(grep -c 'accepts trunks' /run/log) fq_codel=$(tc qdisc show dev "$card" | grep -c fq_codel)" \
    "lro=$(ethtool -k "$card" | grep -c 'large-receive-offload: on')" $(grep -o 'through the [^,]*' /run/log)
  ip address flush dev "$device"
}
ip link add bond1 type bond; ip link set eth1 master bond1
check_device bond1 eth1
check_device eth0 eth0
tc qdisc delete dev eth0 root; ethtool -K eth0 lro on; ip link add vlan7 link eth0 type vlan id 7
check_device vlan7 eth0
tc qdisc replace dev eth0 root cake
check_device vlan7 eth0
tc qdisc delete dev eth0 root; ip link add br0 type bridge; ip link set eth0 master br0
check_device br0 eth0
END

mkdir -p ramdisk/{bin,dev,host,modules}
cp "$(command -v busybox)" ramdisk/bin/
modprobe --dirname "$kernel_directory" --set-version "$release" --show-depends --all virtio_pci 9pnet_virtio 9p |
  awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r path; do
  name=$(basename "$path" .xz)
  xz --decompress --force --stdout "$path" >"ramdisk/modules/$name"
  echo "$name" >>ramdisk/modules/order
done
cat >ramdisk/init <<END
#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in \$(cat /modules/order); do insmod /modules/\$module; done
mount -t 9p -o ro,msize=262144,cache=loose host /host
mount -t proc proc /host/proc; mount -t sysfs sys /host/sys; mount -t devtmpfs dev /host/dev; mount -t tmpfs run /host/run
mount -t cgroup2 cgroup /host/sys/fs/cgroup
chroot /host /bin/bash $work/guest.sh $kernel_directory $bin $work
poweroff -f
END
chmod +x ramdisk/init
(cd ramdisk && find . | cpio --quiet --create --format newc) >ramdisk.cpio
unshare -n timeout 900 qemu-system-x86_64 -cpu max -m 2048 -smp 2 -nodefaults -nographic -serial stdio -no-reboot \
  -kernel "$kernel_directory/boot/vmlinuz-$release" -initrd ramdisk.cpio -append 'console=ttyS0 loglevel=1 panic=-1' \
  -virtfs local,path=/,mount_tag=host,security_model=none,multidevs=remap,readonly=on \
  -netdev hubport,id=net0,hubid=0 -device vmxnet3,netdev=net0,romfile= \
  -netdev hubport,id=net1,hubid=1 -device vmxnet3,netdev=net1,romfile= </dev/null | tr -d '\r' | tee output
diff - <(grep -ao 'result .*' output) <<'END'
result bond1: started=1 fq_codel=0 lro=0
result eth0: started=1 fq_codel=0 lro=0
result vlan7: started=1 fq_codel=0 lro=0
result vlan7: started=1 fq_codel=0 lro=0 through the qdisc cake of eth0
result br0: started=1 fq_codel=0 lro=0 through the bridge device br0
END
