# Who pays when a trunk or the core port is full

## Problem

A full trunk dropped whatever arrived next, behind 4 MiB of backlog and the kernel's buffers. At 120% and 200% of the capacity, calls
lost 31% and 51%. Upstream, one site's small packets saturated a gateway thread and delayed everybody.

Unless stated otherwise, figures are from real processes on a shared 32-core EPYC machine, one run each.

## The window

A call cannot overtake what is already in the socket, so the bytes in flight must be few.

| Option | Verdict |
|---|---|
| Small fixed socket buffers | A trunk at 3 Gbit/s needs 1.5 MB. A worker with 24 such trunks would queue over 100 ms (computed). |
| A second connection for calls | Holds and claims need one order of all records, and a flow could change sides. |
| Stop when the oldest byte is 15 ms old | At 400% it admits 60 ms of work before it notices (computed). |
| Credit from the worker, with a window of its rate times 10 ms | Chosen. It is sans-I/O, so the simulator runs it. |

The window shrinks on the *lowest* delay of a round, and only after four late rounds, so a stall does not count as a queue. The queue's
limit was first 16 current windows. A short stall then shrank the limit too, and `efficiency.toml` dropped 18,586 packets at normal
load on an idle machine. It is now 24 times a slowly falling maximum of the window.

## The queue

Deficit round robin over bundles and then flows, with drops on arrival, so that a dropped packet is never copied. A bundle has a queue only while
it waits, and the same queue serves as the hold of a planned move. Approximate fair dropping on one FIFO was considered: it never reorders,
but it must choose between a short queue for calls and a long one for stalls.

The wrong guess was that fairness protects calls. With 1,000 sites on one server CPU (`overload_calls.toml`):

| Version | Offered downstream | Calls lost |
|---|---|---|
| Fair by bundle and flow | 9.3 Gbit/s (an invalid run; the generator lagged) | 14.7% |
| Small packets pass the queue, with a budget per bundle | 5.6 Gbit/s | 1.6% |
| Only flows without a large packet do | 5.6 Gbit/s | 0.04% |

A bundle's share divided among its downloads is less than a call needs. In the second row, the downloads' own small packets used up the budget.

The delay target was not shown. At 150 to 300% load on the shared machine, calls had a median of 18 to 25 ms and a p99 of 96 to 122 ms, while the
generator itself lagged by 13 to 34 ms at p99. In virtual time at 400% (`TrunkOverloadTest`), the trunk adds at most 20 ms.

## Upstream

`lab/scenarios/upstream_flood.toml`: one site offers 400,000 packets a second, and a write to the plain-IP port costs about 2.5 us there.

| Version | Calls' p99 | Calls lost downstream | Owner changes |
|---|---|---|---|
| No flood | 23 ms | 0 | 0 |
| One queue per trunk | 889 ms | 3.5% | 383 |
| A backlog per bundle at the gateway | 28 ms | 0 | 0 |

Backpressure at the owner, by ignoring a site's datagrams, was rejected: reassembly can release 65,536 packets at once, so a site could still send
bursts. Dropping at the gateway would lose packets that merely slower confirmations keep at the agent.

## The window oscillated

On an idle machine `overload_calls.toml` gave calls a p99 of 82 to 90 ms. The first guess was the worker's long iterations, but one read
per trunk instead of four left it at 87 ms. The late packets were downstream and spread over all sites. A trace of the window then showed a
cycle between 0.4 and 7 MB, where 0.8 MB is right: the lowest delay of a round shows a larger window one round late, so it doubled three times too often.

The window now grows only toward 1.25 times the owner's rate times the target, and otherwise moves by 6% per round: up if the owner has emptied
it, and down if not. The p99 is then 36, 48 and 50 ms at 4, 8 and 16 Gbit/s offered, in one run each.

Sites just below the mean fair share still lose packets. The share is that of one trunk at one moment, and about 40 sites of a trunk are in a
burst together. In one run at 175% of the capacity on a busy machine, sites at 60% of the mean share lost 0.5%, at 75% 4%, and at 95% 11%.
