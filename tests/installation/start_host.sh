#!/bin/bash
# Usage: start_host.sh DIRECTORY NAME
# The first process of a host's namespaces. Changes to the system directories stay in memory, and DIRECTORY/NAME becomes
# root's home directory. The host and all its processes end when standard input is closed.
set -euo pipefail

directory=$1 name=$2
layers=$directory/$name.layers
mkdir "$layers"
mount -t tmpfs layers "$layers"
for path in etc usr var; do
  mkdir "$layers/$path" "$layers/$path.work"
  mount -t overlay overlay -o "lowerdir=/$path,upperdir=$layers/$path,workdir=$layers/$path.work" "/$path"
done
for path in /run /dev/net /var/lib/apt/lists; do mount -t tmpfs -o mode=755 empty "$path"; done
# faketime names its semaphores by process id, which is unique only within this host.
mount -t tmpfs shared_memory /dev/shm
mknod --mode=666 /dev/net/tun c 10 200
rm -rf /var/lib/man-db/auto-update /etc/stackbond /var/lib/stackbond-*
install "$(dirname "$0")/fake_systemctl.py" /usr/local/bin/systemctl
cat >/usr/local/bin/scp <<'END'
#!/bin/sh
# Only the form "scp [-r] SOURCE HOST:PATH".
[ "$1" != -r ] || shift
exec cp -r "$1" "/var/test-hosts/${2%%:*}/${2#*:}"
END
chmod +x /usr/local/bin/scp
mkdir /var/test-hosts
mount --bind "$directory" /var/test-hosts
mount --bind "$directory/$name" /root
hostname "$name"
ip link set lo up
# A new network namespace inherits the machine's forwarding, and a new IPv6 address would be unusable for a second.
sysctl --quiet net.ipv4.ip_forward=0 net.ipv6.conf.default.accept_dad=0

echo ready
read -r _ || true
