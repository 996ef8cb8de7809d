# A gateway that falls behind

## Problem

A restart of one of two gateways with 40,000 sites lost 7 to 10% of the downstream packets, and some were in no counter. After a
crash at 15 Gbit/s, the survivors dropped 6,986 packets and 60,000 upstream packets were unconfirmed.

The first guess was a saturated thread and the queue's allocation per packet. On a faster machine the case passed with the thread
at 0.62 CPUs. It failed again at 1.7 times the traffic, and on a small scale with both gateways and two busy loops on one CPU.

## Causes

| Cause | Change |
|---|---|
| An iteration read 10 MB from the ring, but 256 KiB from the previous holder and one credit per trunk. Forwarding timed out, and full windows sent every packet through the slow queues. | 2,048 packets per iteration |
| A new holder released its queue faster than the trunks took it. | The queue shrinks slowly while a trunk is full. It uses chunks, and prefetches. |
| Forwarding and the process ended by the clock, with packets in the ring and drops in the kernel's slots. | Both wait for the ring, and a shutdown reads the drops in every poll. |
| Owners sent to a dead gateway for the 500 ms until its takeover. | They hold their records after 25 ms without an answer. |
| A congested ring gave each bundle 1,000 packets a second, which limits nothing with thousands of bundles, and only at 112 MiB. | The share falls as the backlog grows. Lasting overload lowers the threshold to 4 MiB, and small packets have their own share. |

## Results

The first three changes were measured only together. The restart at 1.7 times the traffic went from 922,566 drops and 12,996
uncounted packets to none, and the survivors of the crash drop none.

With three gateways, the survivors then dropped 124,000 packets at their rings, and 13,350 with four. Two causes were inferred from
the code. Several shards released five times as much per iteration as the ring gave, so the release now also yields to the ring. And
200 full iterations counted as overload, which a takeover can reach; it now takes 1,000.

With both gateways on half a CPU, calls lost 12% before and 0.4% after the changes in the table, and no packet is uncounted. That also needed
the shutdown to wait for its loss report. A handover that times out there still counts its forwarded packets as `unconfirmed`,
although some of them arrive.

One run of each fault at 15 Gbit/s, with four gateways and one worker per server, had no violation:

| Fault | Longest stall | Dropped at rings, at full trunks |
|---|---|---|
| Crash | 649 ms | 0, 0 |
| Pause | 575 ms | 39,497, 0 |
| Partition | 618 ms | 0, 11,623 |
| Lost core link | 443 ms | 0, 0 |
| Lost routes | 427 ms | 0, 33,455 |
| 30% loss on the trunks | 569 ms | 104,586, 1,107,886 |

The counts are sums over all gateways. In the pause and the partition they fit the faulty one. In the last two rows the survivors
probably dropped too: the servers took 0.87 and 0.93 CPUs each, so their single workers had no time to catch up. That was not traced.
