# Freeing an address

## Problem

Addresses were never freed, so a pool filled up with removed subscribers. Freeing one at once breaks the fourth promise: an
owner that is cut off from the ledger and the gateway keeps answering its site, whose channels stay up with the address.
The fence protects the core, but not the site's belief.

## Options

| Who decides that the old site is gone | Verdict |
|---|---|
| The site acknowledges its removal | Not built. A site without power never does. |
| `stackbondctl` writes a wall-clock time, and a later command frees what is old enough | Not built. It trusts the clocks of every operator's machine, and starts the time before the gateway has fenced. A gateway without the ledger keeps serving the bundle for as long as it likes. |
| A lease at the agent, and a monotonic timer at the gateway that starts when it applies the fence | Chosen. A restart can only lengthen it. |

## The length

The first guess was one lease plus the trunk's timeout of 1.5 s. Two things lengthen it.

- The trunk's timeout counts ticks, so that a stalled owner accuses nobody. An owner that is paused for just under a lease,
  runs one tick and is paused again renews the site's lease 20 times. The trunk now also closes after 10 s by the clock.
- A paused owner can read an old heartbeat answer up to one lease late and take it as contact.

That gives 60 + 10 + 60 s, and 20 s of slack. The lease is twice the time for which a silent channel counts as live.

The expiry does not end the session. That was the first plan, and it would have turned every outage of a minute into a new
session with `unconfirmed` counters. The agent only withdraws the address.

## What else a reused address needed

The gateway took a bundle's addresses from any claim, on the grounds that a binding never changes. A late claim of the
removed bundle would then have taken the address back from its new holder. Claims and records now bind only at the current
epoch or above.

## Results

| Case | The old site gives up the address | Reassigned |
|---|---|---|
| Real processes, 5 servers, full pool, owner cut off from servers and core, under ping load | 3.2 s, by a refusal through another server | 150.0 s |
| Virtual time, nothing reaches the site | 60 s | 150 s |

The first row is `end_to_end_tests --gtest_also_run_disabled_tests --gtest_filter='SubscriberTest.DISABLED_*'`.
