# A gateway pause that ended during the takeover stalled bundles and lost packets

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** About one in six pauses of 0.45 to 0.49 s stalled bundles for 1.04 to 1.10 s. The upstream packets of the whole pause
were then lost as `unconfirmed`. That loss also occurred without the long stall.

**Cause:** The resumed holder got new grants from the servers just before they read the takeover's commit. The successor waited for that
lease to end, although the holder had left the shard at once. And the owners released their held records at the holder's first byte. It
had no lease and dropped them, and the owners could not know that.

**Fix:** The old holder's offer to be the standby already proved that it had left its tenure. The successor now serves 30 ms after that
offer, as after a handover. The wait after an aborted handover is unchanged. A holder that loses a shard with unconfirmed writes delays its
offer by one lease, because a Geneve datagram may still wait for ARP. An owner keeps its held records while the gateway reports the shard
without a lease. After a silence of 250 ms, it first waits for a new report.

**Options that lost:** *The latest report alone.* A resumed gateway can send other records before it answers the heartbeat, and 3 of
40 pauses still lost their packets. *Cancelling the waiting writes on a usable path.* A later probe could confirm them.

**Cost:** If the holder keeps its shard, the held records leave up to one trunk heartbeat later. No format changes. An old gateway
reports no lease, so its owners release the records at its first answer.

**Not covered:** The holder can report a lease and lose the shard before it writes the released records. They then count as `unconfirmed`.

**Tests:** `short_gateway_pause_delays_takeover`, `SharedTrunkTest.OwnerHoldsRecordsUntilASilentGatewayReportsItsLease` and
`ShardTest.PauseThatEndsDuringTheTakeoverStallsForUnderOneSecondAndKeepsTheHeldPackets`.
