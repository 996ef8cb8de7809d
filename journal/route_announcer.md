# Announcing routes through BIRD

## Problem

BFD tells a router that a host is alive, not that the server on it works. The route must also go within 1 s when the
process crashes or stalls, and a stalled process cannot withdraw anything.

| Option | Verdict |
|---|---|
| Call `birdc` to enable and disable a static route | Not built. The route outlives a crash. |
| An address with a lifetime that the server renews | Not built. Lifetimes are whole seconds. |
| The server speaks BFD to the local BIRD, which guards a static route | Not built. It would survive a frozen control group too, but the prefixes would be fixed in BIRD's file, and a gateway's change with its shards. |
| The server speaks BGP | Not built. The shortest hold time is 3 s. |
| Routes on a TUN device that the process owns, and a watchdog process | Chosen. |

A watchdog thread would stop together with the process. The child closes every inherited descriptor, because otherwise it
would keep the device, and so the routes, after a crash. Table 147 keeps the routes out of forwarding, so the same
announcer serves a server's own address and a gateway's pools. `docs/routing.md` has the measured times.

## When to announce

`is_ready` was the obvious condition, and it is wrong: it requires a ledger quorum, so a ledger outage would withdraw every
server and stop the established bundles. A server withdraws only when it reaches neither the ledger nor any gateway.
