# Uncounted packets on hosts that stall

**Problem.** Two runs on hosts that lacked CPU time had packets in no counter: 726 [on separate hosts](zone_power_loss.md), and 52 in an [undeclared cut](cells.md) between 24 servers.
Neither was traced, and their records are gone. The random plans had at most a few pauses each.

**Attempts to reproduce them.** The real runs had two CPUs of a busy machine, and 4 to 8 servers.

| Method | Runs | `uncounted_loss` |
|---|---|---|
| Simulated: threads, processes or all hosts pause for 5 to 35% of the time, in a third of the plans beside a zone's fault | 400 | None |
| Simulated: `--plans stalls`, which is now in CI | See [seed_gate.md](seed_gate.md) | See there |
| Real: SIGSTOP of each daemon for up to 0.35 to 1.5 s, again and again, with both core ports, five times beside a zone's fault | 7 | None |
| Real: the review's relay cuts the group in half, which the checker is not told | 8 | None |

**What that explains.** Both observations also had `early_skip`, and the second `overcounted_loss`. Most of the real runs above have those too, and they are no fault of the product. A holder that pauses or is cut off
until it is replaced leaves `unconfirmed` upstream packets, and the checker allows those only beside a fault that it knows.

The 726 are from an invalid run, in which 339 packets never reached a gateway. Its build also lacked 19c87431, which fixed uncounted packets at a takeover beside a slow standby.

**What it does not.** The 52 were never traced. [Two causes](bugs/shard_roles/distant_undeclared_zones.md) of packets outside the listed outages have since been fixed, and a slow
link or ledger triggers both. That either applies is not proven. Another guess was that the core had no route for a moment, which only the simulator's checker can see. Three simulated cuts of that size had no such packet.
