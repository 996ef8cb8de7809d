# The lab's network

## Problem

Up to 2 million packets per second cross the lab's fabric, and their kernel time is charged to the servers whose
efficiency is being measured. Faults must drop packets silently, in one direction, between any two hosts. The published
address must keep established flows in place when a server leaves or returns. A killed lab must leave nothing behind.

## Fabric

One 1,400-byte UDP datagram sent in one namespace and received in another, by one thread. CPU time per datagram, three
alternating runs of 500,000, on a 32-core AMD EPYC virtual machine that was fully loaded by other work:

| Option | Microseconds |
|---|---|
| A veth pair per host on a bridge (bridge netfilter on, the kernel's default) | 8.6 / 8.4 / 8.7 |
| macvlan in bridge mode on one parent | 6.2 / 6.2 / 6.3 |

macvlan was chosen. A full mesh of veth pairs would also take one hop, but needs 20,000 pairs for 200 servers; not built.

Wrong guess: link-local IPv6 addresses looked unnecessary with static routes. Without them a gateway sent no neighbour
solicitation for a forwarded packet, and IPv6 inside the bundle failed with "address unreachable".

## Partitions

| Option | Result |
|---|---|
| nftables drop on output | The sender gets `EPERM`, so the fault is not silent. Not built. |
| nftables drop on input | Silent, but every packet of every run pays for the hook, and each change starts `nft`. Not built. |
| Point the sender's static neighbour entry at an unused MAC address | Silent, one-way, no cost per packet, one netlink request per pair. Chosen. |

SIGKILL alone is not a crash: the surviving kernel resets the TCP connections and answers datagrams with ICMP errors, which
would tell the gateway and the etcd members at once. A crash therefore cuts the host off first.

## Published address

A plain multipath route moves flows between healthy servers at each change. A resilient next-hop group moves only the
buckets of the server that left. With 65,535 buckets and an idle timeout of 600 s, a returning server takes only buckets
that no flow uses. In a test with 1,000 flows none moved, and the returning server got its share of the next 1,000.
The limit is calculated, not measured: with F flows a share exp(-F / 65535) of the buckets is idle, which falls below the
1/24 that one of 24 servers needs at about 200,000 flows.

There is one exception, which that test found: the kernel counts a bucket as unused if its last packet came in the same
timer tick as its migration. A flow that sends only in those 4 ms can move again when the server returns.

The first version called `ip nexthop replace`. It failed at 200 servers, because iproute2 builds the request in a 1 KiB
buffer. The request is now sent directly.

## Cleanup

Signal handlers cannot clean up after SIGKILL. `run` therefore uses only things that the kernel frees: namespaces without
names, a tmpfs that is mounted nowhere, and children with a parent-death signal. That signal follows the parent thread, so
each child has a thread of its own. Children start with `vfork`, because `fork` would copy the page tables of a load
generator with gigabytes resident in the middle of a run.

## Channel emulator

The model stores no datagrams. Since the fault schedule is known in advance, the departure time of a datagram follows from
integrating the rate over stalls, slowdowns and traces when it enters. A channel takes 160 bytes for both directions. On the
same loaded machine a datagram cost 46 ns over 1,000 channels, and 285 ns over 160,000 channels in random order. The price
is that a fault added by `stackbond-lab fault` with `at_s = 0` does not hold back what is already queued.
