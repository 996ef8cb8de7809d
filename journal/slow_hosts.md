# A slow host drains itself, and a returned one fills up

**Problem.** A host that stalled half of the time, for 50 to 300 ms, kept its sites. Their calls had a p99 delay of 222 to 256 ms, and `status` was healthy. Every detector
was a timeout of at least 250 ms. After a rack's return, servers owned 1 to 76 bundles at a mean of 50. A model that wrote none of the code measured both on real processes.

## Who decides

| Option | Verdict |
|---|---|
| Peers judge the delay of heartbeats and grants | Not built. It needs two mechanisms, one for each role, and cannot tell a slow host from a slow path to it. |
| The placement takes each host's lateness as an input | Not built. Every change of a figure would change the ranking of all shards. |
| The process writes the operator's drain key | Not built. A backup would keep it, and `undrain` would fight with it. |
| One record of all slow hosts | Not built. When every host stalls, all of them contend for it, and the first winner looks like an exception. |
| A key for each late process, and the existing drain | Chosen (`SlowHostGuard`). The keys show how many are late, and their revisions which are within the limit. |

The late share is a mean over 2 s, so one pause of 2 s raises it to 100%. Only four separate stalls drain a host. A drained server keeps a backup route, because without the ledger
it could not learn that its peers have failed.

## Refill

| Option | Verdict |
|---|---|
| A leader runs `rebalance` | Not built. It needs an election and every server's counts by shard. |
| Diffusion along the heartbeats | Not built. Five neighbours leave a gradient that grows with the group. |
| Each server compares a round of bids every 3 s | Chosen. The surpluses add up to the deficits, so nobody coordinates. |

A bundle moves only to a server that ranks at least as high for its shard, so no other rule moves it back. The refill counts bundles and not traffic: a site's rate changes faster than a slow refill could follow.
Its rate, 8 moves per second and server, refills half of a group with 40,000 sites to 85% in about 180 s (computed).

## Results

| Case | Result |
|---|---|
| One of 6 servers, one of 3 gateways, or both stall half of the time; 600 sites at a tenth of the traffic (simulated, one run each) | From 10 s after the first stall, the calls' p99 delay is 4.5 to 5.4 ms. No packet is lost, and each bundle moves at most once. |
| `SlowHostTest`: stalls of 20% (simulated, 3 seeds) | The server and the gateway are empty within 10 s. If all servers stall, nothing moves. |
| The same at full traffic (real processes on 3 CPUs of a busy machine, one run each) | The p99 delays are 22, 13 and 89 ms, and no packet is lost. |
| 8 of 24 servers return, 1,200 sites (simulated, one run) | After 20 s the servers own 46 to 56 bundles, with 411 moves. |
| `RefillTest`: two of four servers return, 200 sites (simulated) | Each is within 20% of the mean after 20 s, with one move for each bundle that it has got. |
