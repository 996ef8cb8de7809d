# One stall rule with a closed list of excuses

All figures are simulated unless they say otherwise.

## Problem

The checker passed a stall of 15 s. It judged stalls only in the 10 s after a fault of the owner or the gateway, and counted
from the end of the last outage, so an outage of 2 ms erased everything before it. Every disturbance of the simulator was an
outage of all sites. A join was excused whenever its server had failed. Each of these had been added for one seed.

## Options

| Option | Result |
|---|---|
| Narrow each excuse | Not tried. Three reviews had done that ([test_changes_review.md](test_changes_review.md)), and each left a gap between two special cases. |
| Derive "no service was possible" from the daemons' own reports | Rejected: a server that wrongly withdraws would excuse itself. That happened to be the first defect found. |
| Derive it from the faults, per site, and judge every part between the excuses | Chosen. It replaced the separate limits for owners and gateways, and three kinds of event. |

The list says "no working one is left", and a link with 3% loss must count as working while one with 10% must not. The limits of
10% and 100 ms are that definition. A gateway counts as working although it is not the standby, because the list does not
mention standbys. That decision causes most of the known failures.

## What the rule found

With the rule alone, 880 of seeds 1 to 1,000 passed; 999 had before. Of the 120 failures, 114 were joins.

| Defect | Fix | Effect |
|---|---|---|
| A join kept its first port for 1 s, even at a crashed server. | A new port for each repeat | See below. |
| A group without a ledger and gateways withdrew every route, so that no join was refused. | An isolated server announces with a lower preference. | Late joins in 2,000 seeds fell from 24 to 12 with a first fix, and to 6 with this one. |
| Seed 386: old direct datagrams in a slow queue cancelled the relay that had just begun to work. | A gap before the first relayed datagram requests it again. | 3,474 to 1,703 ms |
| The core's route flapped, and a standby released its queue after newer packets. | In the gateway | The only broken order |

**The withdrawal.** The first fix kept the route while a peer reported the same loss in its heartbeats. It missed the last
server, which hears no peer. The lower preference covers both and needs no message.

**Seed 386.** The first fix let only an answer to a probe cancel the relay. The seed passed, but failed in 6 of 20 runs with other
random numbers for the infrastructure: an answer can be as old as any other datagram. With the gap as the evidence, 30 of 30 pass.
A seed that passes once proves little, so each seed of `failed_seeds.toml` was run with five such variations, and is listed as a
known failure if any of them failed.

**The ports of a join.** The cost is from `redial_storm` at a scale of 0.03, one run each.

| First new port, with a term and without | Late joins | Control messages per join | Channel moves |
|---|---|---|---|
| After 1 s | 114 of 1,000 seeds | 9.6 | 70 |
| 450 and 150 ms | 12 of 1,000 | 9.6 (at 450 and 100 ms) | 86 |
| 250 and 100 ms | 6 of 2,000 | 11.0 | 87 |
| 100 and 100 ms (chosen) | 1 of 2,000 | 12.2 | 3,258 |
| The same, with a request every 50 ms also in a term | 1 of 2,000 | 14.5 | 3,264 |

The guess that a fast channel's receipt would cover a satellite's join was wrong: the owner often is the server that fails. The
price is that a satellite channel beside a fast one moves twice during its join. These rows precede the partial faults and the
router that follows announcements, both of which raised the rate again.

## Partial faults

nftables drops at the receiver's interface. A drop at the sender returns an error to its TCP, and servers send frames that pass
no output hook. netem was not available on the test kernel. A segmentation-offload buffer crosses a macvlan whole, so senders get
`gso_max_segs 1` during a loss or an MTU fault; otherwise a filter would drop 64 small datagrams as one large packet.

The simulator's TCP first kept the kernel's 200 ms timeout after the product had lowered it. At 3% loss a gateway then handed its
shard over.

## What remains

Seeds 70,000,001 to 70,010,000 ran once at `e1b4a6f`, and 9,890 passed. Seeds 80,000,001 to 80,010,000 ran once at `65c0fed`, and
9,878 passed. A script sorted the failures by the faults and shard records around each violation, and only samples were traced. One
variation of seed 80001359 counts one downstream packet twice after many moves of its shard; that cause was not found.

`tests/simulator/failed_seeds.toml` has the causes. Two of them look like physics and not like defects.

- A holder without a standby must keep writing without a ledger quorum, so nobody may replace it. Only a lease from a majority
  of the servers would lift that. Not built.
- A router that sends two of three ports to failed servers defeats eight tries in 4% of the cases. More tries would fill the queue
  of a slow channel.
