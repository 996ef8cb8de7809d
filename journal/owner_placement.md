# An owner avoids its holder's host

**Problem.** The owner and the holder have the only two exact copies of a bundle's upstream position and byte counts. The
deployment guide runs a server and a gateway on each host, and the auction knew no hosts. An audit by a model that wrote none of
the code powered off one host. It lost 0.16 s of upstream packets that the site sent afterwards (0.76 s by satellite), and up to
0.4 s of billed bytes. At eae0d1e, `host_crash_loses_upstream` finds 3 of 12 bundles with both roles on one host.

## Options

| Option | Result |
|---|---|
| Copy the position to the standby before each write | Not built. It adds a round trip to every upstream packet. |
| Avoid the holder's host in auctions only | Not enough: every takeover, gateway drain and returning host brings shards to owners. |
| Let the shard avoid its owners | Impossible: a shard has owners on all hosts. |
| Avoid it in auctions, and move a bundle when its shard arrives | Chosen. |

The standby's host ranks between the two, because its bundles must move after the next takeover.

## The rank

`rank_owner()` is a pure function of a candidate and of the locations of the shard's gateways. The seed outranks the hosts, so an
operator's preference holds, and tests can force both roles onto one host. With three hosts only one server avoids both gateways, so
the shard alone would decide the owner and load would play no part. A server above 75% therefore ranks below the standby's host. It does not
rank below the holder's.

Two processes share a host if their `host` values or their IP addresses are equal. The files of 0.3.0 name the host only in
`gateway.toml`, so names alone would have compared the plan's name with the kernel's.

## Moves that must not happen

An automatic move touches a bundle that works, so each rule below prevents a loop or a stall.

- **Back to a faulty server.** A stall may leave the holder's host as the only working one. A move away would stall again, and the third
  such move in 10 s would strand the bundle. It stays for the longest demotion, 320 s.
- **To a flapping server.** It is the emptiest, so it would win. A server that was evicted is no destination for 10 s.
- **During a takeover or overload.** A move waits 1 s after the shard's arrival, and needs steady trunks and spare CPU time at both ends.
- **Repeated cancellations.** Each stalls its bundle for up to 1 s, so the retry doubles from 2 s to 64 s.
- **Undoing a rebalance.** The plan counts bundles by shard and leaves out moves to a holder's host. The command first waits for pending
  separations. A shard in each transfer was the first design. One idle release between plan and execution would then have failed the command.

A separation may use the reserve for orphans. Whether a server's bundles fit into the others depends only on the total.

## Results

| Test | eae0d1e | Now |
|---|---|---|
| `host_crash_loses_upstream`, real processes: bundles on their holder's host, at first and after a gateway's drain | 3 and 3 of 12 | 0 and 0 |
| `HostSeparationSeedTest`, simulated, 150 seeds (8 in CI): the same before a host's crash, 4 s later, and after its return | Not run | 0 |

The first version of the script also demanded that bundles whose *holder* failed lose nothing that was sent 50 ms later. That was a wrong guess:
they lose what the owner wrote until it noticed the silence, 40 ms in one run and more in another, as `unconfirmed`. Placement cannot change that.

**Cost.** With three hosts no trunk is local, and a gateway's drain causes planned moves of bundles.
