# GSO, GRO and steering to workers

## Problem

A datagram must reach the worker that owns its bundle, and sends must be batched: a probe measured about 5,400 ns for a
single UDP send and 800 ns per datagram in a GSO batch of eight. The two needs conflict, because the kernel picks a socket
once for a whole GSO or GRO batch.

## Options

| Option | Outcome |
|---|---|
| One socket, and queues to the workers | Not built: a copy and a wake-up per datagram, and one thread reads everything. |
| `SO_REUSEPORT` with the default hash | Not built: it spreads the channels of one bundle over the workers. |
| `SO_REUSEPORT` with a classic BPF program on the bundle identifier | Chosen. Three instructions, and no privilege. |

The options were not timed against each other.

## Consequences

- A site's flow belongs to one bundle, so GRO is safe on the published address.
- One tunnel flow carries datagrams for every worker of the peer. The sender starts a new GSO batch when the selector
  changes, and a server with several workers turned GRO off on its tunnel sockets, until [tunnel_batches.md](tunnel_batches.md).
- `SO_REUSEPORT` would let a second server, started by mistake, take a share of the first one's datagrams. An exclusive
  bind before the shared ones makes that an error.
- The kernel does not fragment GSO segments; it rejects the batch. Tunnel datagrams above `fabric_mtu` are therefore sent
  alone, and any batch rejected for its size is sent again one datagram at a time.
- `sendmmsg` stops at the first rejected message. The sender counts that message as dropped and continues after it, so an
  unreachable site costs the others nothing.
- GSO needs equal sizes, and the Geneve port has one path with mixed sizes. It sorts each write into runs of one size,
  and never moves a packet before an earlier one of its bundle. The gain of that sort was not measured.
