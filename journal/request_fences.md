# A request that nobody waits for

## Problem

Every change was a compare-and-swap, and that was taken for enough. Tests showed three ways in which an older request undid a later, confirmed one:

1. Its transaction was still queued or in the network after a timeout. The later request found its value already there, wrote nothing, and so failed no condition. A key that is
   created and deleted again, such as a drain, has the same revision 0 as before.
2. Its host went on after the client had left, read the newer state, and replaced it.
3. It was a repeat, which [its Idempotency-Key](http_api.md) did not identify.

## Fences, for the first

| Option | Verdict |
|---|---|
| Cancel the transaction at the timeout | It does not recall what the network or etcd already has. |
| An etcd lease as each transaction's deadline | Safety would depend on a timeout, and the client's next request can precede it. |
| One fence for the whole ledger | A nightly `PUT` of every unchanged subscriber would fail each import's rows without end. |
| Rewrite the resource itself | Each unchanged row would conflict with its owner and wake RADIUS. A deleted key has nothing to rewrite. |
| A fence per subscriber, and a few per kind of setting | Chosen. |

A subscriber's fence is the key of its name, which nothing watches. A removal of an unknown name writes one of 256 shared keys, which an addition has as a condition. At first
every addition had it, and `import_revives_removed_subscriber`, which repeats `remove` until the import has added the name, never ended. Imports and second attempts now omit it. Every other
setting commits through `ChangeFence`, which replaced the commands' own ways to recognize a lost response. No backup needs a fence.

## The client, for the second

`ConditionalWrite` decides after each attempt's reads. So a request can follow a change only if it still passed these checks after that change:

- The client has not closed the connection. A half-closed one counts as closed.
- A partition can lose that signal. So the resource's fence must have a revision that this host knew within 1 s of the request's arrival. `TCP_INFO` gives the arrival, also after a pause.

| Rejected | Why |
|---|---|
| A deadline for each request | A profile's removal reads every subscriber twice, and an addition waits for an import. Both would never succeed. |
| Order by the hosts' wall clocks | One wrong clock would lock a resource, or unlock it. |
| No window: refuse after any change that was unknown at the arrival | A client's own previous change at another host is often unknown then. |

What remains cannot be decided by a server: a request that the network or a proxy delivers late on an open connection is the same as a new one. `If-Match` and `Idempotency-Key` cover that.

## Cost

- A command or request that changes nothing now writes one small key, and an import one for each unchanged row. The time that this takes was not measured.
- A request that has waited for over 1 s gets 503 if its resource has changed meanwhile, although its client may still wait.
- Programs of release 0.4.0 neither write nor check fences, so the guarantee begins when every API host and `stackbondctl` is upgraded.
