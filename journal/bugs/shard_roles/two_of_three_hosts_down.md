# The third host carries nothing while two are down

**Found by.** The simulator (seeds 80002928 and 95008525), and on real processes a tester, a model that wrote none of the code.

**Symptom.** Two of three hosts lose power. A bundle whose owner and holder run on the third stalls until one of them returns.

**Cause.** The holder has two of five votes, and no ledger quorum with which to drop the silent voters.

**Why there is no fix.** Compare two runs. In the first, hosts 2 and 3 lose power. In the second, they lose only their connection to
host 1. Host 1 receives the same in both, so it acts the same. In the second run the others have the ledger, and must serve the shard
within 3 s, in new epochs. If host 1 continued in the first run, it would write an older epoch after a newer one in the second.
A holder can thus keep its traffic in the first run only if no cut-off host is ever replaced, and one failed host is the more common
fault.

**Options that lost.** *The routers as a voter.* In the second run, host 1's probes keep returning for as long as one router prefers
its route. BGP gives neither side a time by which every router has changed, and a successor that waited for it would wait for ever
behind a host whose BGP session works. *The sites as voters.* A site that reaches only host 1 cannot know of the takeover, and its
packets would arrive from both gateways. *A longer lease.* It delays every takeover by the same time.

The same holds whenever the failed processes could form a quorum of the lease: a successor cannot tell them from running ones that it
does not reach. Five hosts, with a ledger member on each, survive the loss of two.

**Test.** `tests/faults/shard_roles/two_hosts_down_stall_third.py`, expected to fail.
