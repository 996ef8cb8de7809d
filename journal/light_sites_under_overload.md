# Light sites and late workers under overload

## Problem

With the [fair share](fair_share.md), sites just below the mean share lost up to 14%, and a worker at four times its capacity could deliver a quarter of it for seconds.
On the shared machine, the capacity of equal real runs differed by three times, so they could not separate the causes.

## Method

A throwaway patch gave the simulator's workers a CPU: two rings of 8 MiB, a tunnel socket, the real loop's order of reads and polls, a cost for each datagram, poll and send,
and 20% of noise per 50 ms. It also had a copy of the kernel's policer. Agents, links, workers, trunks and the checker were the product's. The scenarios were those of
`bench/overload.py`, with 400 sites on two workers of 7% of a CPU, and 3 to 8 s of overload. **All figures in the next two sections are simulated,** with one seed unless they are means.
The model has no overloaded gateway. It showed both faults at once: 13% of light sites' upstream bytes lost, and a quarter of the goodput after a short stall.

## Light sites

The lab calls a site light if its burst rate is below the max-min share of everything that was delivered. Under one limit for all, that share is *above* the limit, because each heavy
burst also gets a token bucket, its backlog and the time before the cut. So light sites lose nothing only if heavy ones get clearly less than the limit.

Losses are percent of the light sites' bytes, at twice the capacity unless stated.

| Change | Case | Before | After |
|---|---|---|---|
| The agent halves its rate and keeps 200 ms while it offers more than the share. Otherwise it gives no congestion signal below 400 ms. | Uploads, up | 4.1 | 0.8 |
| The first cut counts the growth of the gateways' queues. Without it, the share was 3.7 times too high and took 4 s to fall. | Downloads, down | 4.1 (6 s) | 3.0 (5 s) |
| Heavy bundles get a third instead of half, with a steeper slope | Downloads, down and up | 2.8, 18 (6 s) | 1.6, 6.2 (8 s) |
| A delay below the target raises the share faster, and a worker's further cut needs 100 ms of samples. Not measured apart. | Symmetric, down and up | 0.9, 3.6 | 0.6, 2.3 |
| The owner states the share in packets too, and the agent compares packet rates. The rise was also tuned. | Symmetric, up | 2.3 | 0.5 |
| The downstream share is at most 4 times the upstream one, instead of 8. The final rule gives a worker 5 and a gateway 8. | Downloads, up, mean of six | 3.1 | 1.4 |
| A cut takes the trunk's socket to be as late as the ring | Downloads, down, mean of six | 2.4 | 1.4 |

The final code, with seeds that were not used for tuning, for 8 s. A dash means that no site was below the share, or that those below it lost nothing.

| Mix and load | Light sites' loss before: down, up | After | Goodput before, after, % | Calls' p99 before, after, ms |
|---|---|---|---|---|
| Downloads, 1.5 | 0.8, 4.5 | 0.7, 0.9 | 96, 95 | 44, 47 |
| Downloads, 2 | 4.5, 11.5 | 1.3, 2.9 | 96, 97 | 68, 72 |
| Downloads, 4 | -, - | -, - | 97, 100 | 73, 76 |
| Symmetric, 2 | 0.1, 5.3 | 0.0, 0.4 | 112, 111 | 39, 44 |
| Uploads, 2 | 0.9, 5.8 | 0.2, 0.1 | 104, 112 | 36, 37 |
| Uploads, 4 | 5.7, - | 2.6, - | 104, 104 | 37, 61 |

The capacities were estimated from overloaded runs, not searched.

## A late worker

Eight times the capacity in uploads, with a stall of 200 ms at its start. Goodput over the first 3 s, of which the stall takes 7%:

| Version | Goodput | The third second, Mbit/s of 246 |
|---|---|---|
| Before | 42% | 59 |
| All three changes | 67% | 200 |
| Without: a bundle with no call is polled once per half of the datagrams' delay | 58% | 161 |
| Without: a read of the ring lasts for a sixteenth of that delay | 60% | 167 |
| Without: the sites' timeouts follow the age of their receipts | 66% | 199 |

The longer read raised the calls' p99 in that run from 287 to 381 ms. Without the stall, the goodput of the first 4 s rose from 70 to 94%.

## Wrong guesses

- **The timeouts' margin of 400 ms was thought to be the cause.** It was the smallest part. A late worker spent most of each iteration on receipts, and read its ring for 4 ms,
  so its batches did not grow with the backlog.
- **The agent first compared bytes.** The owner's rate comes from the mean size of past packets, so a site with a call looked heavy when it began an upload, and stayed so.
- **A faster fall of the share** (an error of up to 48 ms) undershot to 55% of the right value. A rise without a bound oscillated at a feedback delay of 50 ms.
- **No gain:** a token bucket of 30 or 300 ms, a weaker response to the gateways' queues, a time limit on reading the tunnel, and counting acknowledgements within the share.
- **Constants from the workers' model were first applied to gateways too.** Two real runs then had a calls' p99 of 0.6 and 1.4 s, so gateways kept their values. The old code then
  gave 0.1, 1.2 and 2.2 s and the corrected one 0.3, 0.5 and 0.9 s (`overload_gateways.toml`, built with `-O1`, at a load average above 100), so those runs show only the machine's noise.

## What is not achieved

- When most traffic is downloads, or at four times the capacity, light sites still lose 1 to 3%.
- When both of the model's workers stalled for 0.8 s at four times their capacity, one was evicted, and the goodput stayed near a fifth for the remaining 4 s, before and after these changes.
- A site that offers just over 1.3 times the share and does not respond to loss gets less than its max-min share. TCP gets over 85% of the share (`ShareFollowerTest`).
- Agents of release 0.3.0 send at the whole share, so beside them the share is lower and light sites lose as before.
