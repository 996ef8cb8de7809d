# A crashed owner's last bytes were not billed

**Found by** a model that wrote none of the code; the remainder of [unbilled_and_falling_usage.md](unbilled_and_falling_usage.md).

**Symptom.** After an owner's crash, `down_bytes` lacked 154,500 bytes that a site had received at 6 Mbit/s.

**Cause.** Only the owner knows which packets it has sent, and it told the gateway every 500 ms.

**Fix.** The owner sends a checkpoint without a site report in each iteration that numbers a packet. A worker writes to its trunks before it
sends its datagrams. The gateway still derives the flood limit from at least 400 ms.

| Rejected option | Why |
|---|---|
| Bill what the gateway handed to the owner. | It includes queued, dropped and lost packets, so a failure would overstate the usage. |
| Bill the site's count. | A site could falsify its bill, and old agents send none. |

**Still open.** A worker under load delays its trunk writes by a few milliseconds, and holds them in a handover or while the gateway is silent. If the holder crashes
with the owner, the standby's copy is up to 500 ms old. Closing both needs the standby's acknowledgement before each packet leaves,
which would stop the downstream whenever a gateway is silent. That was not built.

**Tests.** `SubscriberLifeCycle.GatewayHasBilledEachPacketBeforeTheSiteReceivesIt`, `tests/faults/counters/owner_crash_drops_billed_bytes.py`.
`tests/faults/counters/owner_and_holder_crash_drops_billed_bytes.py` is expected to fail.

**Cost.** One small trunk record for each bundle and iteration with downstream packets; no format changes. On an idle 32-vCPU EPYC,
`stackbond-lab run efficiency.toml` gave 1.40 Gbit per CPU-second at ca14368 (1.36 to 1.48) and at 15c68c6 (1.33 to 1.55), in three alternating runs.
Until it is upgraded, an earlier gateway derives its flood limit from single iterations.
