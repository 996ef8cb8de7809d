# A fence at the core's edge

## Problem

The core must never see an older epoch after a newer one. An owner cannot ensure that: it can pause between its last check
and its send.

| Option | Verdict |
|---|---|
| Owners write to the core under a lease, and announce host routes | Not built. A delayed packet breaks epoch order, and a new owner cannot know what was delivered. |
| A gateway that admits one trunk per bundle | Chosen. |

## What building it showed

- **The fence is needed in practice.** With "the gateway accepts a claim of any epoch" planted, 17 of 1,000 random seeds fail
  (simulated).
- **The hop costs more than estimated.** The estimate was 0.7 us per packet. In the first version, `busy_hour.toml --scale 0.02`
  spent 113 CPU-seconds in the gateway on 18.4 million packets: 6 us each, and 12% of all CPU time (measured). That includes
  the core port, which an owner would have paid too, and a wake-up per packet ([batch_interval.md](batch_interval.md)).
- **It is the natural home of the counters.** It outlives owners and sees every packet. Downstream loss at a failed owner
  needs no record of single packets: it is what the gateway handed out, less the checkpointed queue drops, less what the agent
  had settled when the new term began.
- **An epoch is not enough to name the keys.** After a trunk reconnects, the owner does not know which packets arrived. A new
  epoch would need the ledger, and established bundles must work without it. So each claim has an index and a salt, and the
  pair (epoch, claim index) is a *term*. Reconnection and failover then share one code path in the agent.
- **A wrong assumption:** that a fenced owner can simply forget the bundle. If the gateway's epoch is ahead of the ledger's,
  the record names that owner for ever. It now commits a resignation, which normally fails and does no harm.

[gateway_takeover.md](gateway_takeover.md) and [counters_across_gateway_loss.md](counters_across_gateway_loss.md) cover the
failure of the gateway itself.
