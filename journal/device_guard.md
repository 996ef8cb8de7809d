# Guarding the devices below the gateway's interface

It extends `bugs/core_port/qdisc_drops_counted_as_delivered.md`.

## Problem

The gateway learns of a drop only from the result of its write. It replaced `fq_codel` on the device that has its address, but a VLAN or a
bond has no queue, and the cards below kept theirs. With a stand-in for that, 5,991 packets counted as delivered and 2,890 arrived. `cake` was
left alone, and LRO stayed on.

## Choice

The guard follows `IFLA_LINK` and `IFLA_MASTER` every second, and has lists of what is known to be safe. With anything else every write
fails, probes included, so the existing rules move the shards, and no new state is needed. The same test now has 2,911 delivered and received.

| Option | Verdict |
|---|---|
| A list of unsafe qdiscs | It had missed `cake`. `red` and `sfb` are unsafe too: they return `NET_XMIT_CN`, which a packet socket reports as success. |
| Replace `cake` | It is a shaper, so that would remove a limit that the operator has set. |
| Report the gateway as not ready, and keep serving if no other can | Lost packets would still be acknowledged. The cost of the choice is an outage if every host has such a qdisc, so the upgrade has a check. |
| Refuse every bridge | A bridge hides its ports' drops, but one with only veth ports has no queue to drop from. One rule covers bridges, teams, tunnels and a qdisc on a VLAN: a device that hides results must have no queue below it. |

The guard does not see a lower device in another network namespace, or the host of a virtual machine. Both count as the core.

## What the tests found

- The test kernel has no bond, VLAN, `fq_codel`, `cake` or LRO, so `tests/installation/debian_kernel_devices.sh` checks those on Debian's 6.1.
  Its first run showed that the gateway's BPF program did not load there at all without `CAP_PERFMON`, after a change of the slot table.
- The macvlan test failed to start in some runs, which looked like a fault of the MED. The lower device had answered the routers' ARP requests
  with its own address, so the probes returned past the gateway's filter. The fixture sets `arp_ignore`.
