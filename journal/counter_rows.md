# Counters as rows with one writer each

Supersedes the merge rules of [counters_across_gateway_loss.md](counters_across_gateway_loss.md) and
[witnesses.md](witnesses.md), and the fixes in `bugs/counters/` that are not about the outage list.

## Problem

A holder, an owner or a restore continued *one total* from a copy of unknown age. When two had counted on from one base, the
maximum lost counts and the sum doubled them. 1,215 lines guessed that base, and each of 18 fixes exposed the next case. At eae0d1e
a host's crash or pause left up to 0.4 s of bytes unbilled, a second restore lost usage, and `up_packets` fell by 5 to 26.

## Design

| Row | Key | Writer |
|---|---|---|
| `TermRow::holder` | Term | The holder. A handover passes it on with the exact replica. |
| `TermRow::owner` | Term | The owner, also for what the site reports |
| `GatewayRow` | Tenure index, process | That gateway thread, in any role |
| `ReceiptRow` | The sender's row, the receiving process | The receiver |

Every count starts at 0 and only rises, and copies merge by the maximum. No row has `unconfirmed` or `owner_failure`. Reading walks the terms in
order, and takes for each hop what entered and did not leave. The upstream position became `UpstreamPosition`, with its rules unchanged.

**Bytes.** At each new term the site sends three totals of its session. The bill is `max(bill so far, site's total) + this term`. That only
rises with each input, and lies between the received and the sent bytes.

**Folds.** Every 10 minutes the holder replaces the rows that its previous sweep saw by a summary, and at once beyond 8 terms or 32 gateway rows.
Each etcd cluster identifier has its own section, so no fold crosses a restore.

## Options that lost

| Option | Why |
|---|---|
| One pool per first tenure, without counts of passed packets | A failed holder's uncopied deliveries are negative loss, and hide other loss in the pool. |
| The site repeats its last eight terms | One cumulative total per term gives the same bound in under 31 bytes, and needs no list. |
| A row per session | Sessions have no order to fold by. The session's report is in each term's row instead. |
| Keys ordered by wall-clock time | A wrong clock would drop rows as folded. |
| Fold a term as soon as both writers have finished it | The holder may lack an earlier term altogether, and would then ignore it. |
| Seed a new generation with the previous one's session | A session survives a restore. A second restore raises the earlier generation beyond that seed, and the site's cumulative counts then double. Summaries are therefore a monoid, and keep their first and last session apart. |
| Reports from gateway to gateway, beside those through the servers | One path is enough. Three gateway tests needed a witness. |
| Clamp the site's report when reading | A site could move packets between reasons, so a count would fall. The owner clamps before it writes. |

## Wrong guesses

- A failed holder's excess first offset the unreceived packets of the previous tenure too. It hid 71 packets that a cut-off holder had passed into a
  dead connection (`CutOffHoldersPacketsAreCountedAfterASecondFailover`). Without that offset, seed 741001894 counted 3 packets twice, because a
  handover's successor had failed. It now applies only after a handover.
- That offset was matched by the tenure index alone. The property test found at seeds 87 and 257 that a fold then changed a figure, because it also reached the
  rows of another generation.
- The limit of 8 terms folded a failed holder's term and left its gateway row, whose queue then counted again. They are folded together.
- A gateway kept its row until its queue was empty. What a successor passed on then had the crashed holder's tenure, whose excess hid its loss (seed 761000190).
- Without that, a receipt could name a row that its crashed sender had never reported, while the earlier row still had the packets (seed 771002544).
- An owner's received and returned packets were netted, so two that no copy of the holder had were in no counter (seed 830000853).
- Between two reports of the site, a failed term's uncopied deliveries hid what a later owner had never sent (seed 800001200). An owner now records how many
  packets it has sent.
- A holder that returned over 10 minutes after a second move found its row folded. No periodic fold happens now while a registered gateway with a listed outage is neither holder nor standby.
- A tenure's first sweep folded a term that was seconds old, and a cut-off holder counted its last packet in the next tenure's row (8 of 64 seeds of
  `partitions_and_drains_lose_uncounted_packet`). The first sweep now only marks, and counts are flushed before the tenure index changes.
- The gateway's own queue counted as `pending`, which a released bundle shows as `unconfirmed`. It is a separate figure.

## What cannot be known

If a gateway fails after it has handed out packets that no copy has, those may have come from the core or from another gateway, whose
passed packets then look lost. The account takes the lower total, except for packets that the receiver had waited for over 1 s (`expired_count`). The difference lies in that gateway's listed outage.

**The last packets of a host that dies.** A packet that has reached it, and whose count has not left it, gives every survivor the same input as no packet.
A count before the packet is impossible, and any later copy leaves such an interval. The listed outage starts early enough to include it.

**Bytes that only the owner and the site have seen.** An owner that loses its memory before a surviving host has its count, and a site that loses
its own before it reaches the next owner, leave the survivors the same input whether the last packets were sent or not. Billing them could overstate,
and omitting them understates. Only an owner that waits for another host's answer before each packet would avoid that, at a round trip per packet, and the case would
return when that host fails too. With every check on, 11 of 3,000 seeds from 800000001 had unbilled bytes. All had a site's power loss, an owner's crash or
restart, and a gateway that was down or cut off. The checker exempts that combination only.

A late row can explain an `unconfirmed` packet, so that count can fall. The metrics keep its maximum.

## Counts that no other host has

A standby that reaches nobody, drops packets and exits took its counts with it. Because a merge is idempotent, it simply appends its reports to
a file in `/run`, and the next process sends them again (`UncountedLossTest.Standby*`).

## The kernel as a writer

After a crash of only the process, the BPF program has seen every packet, and with the plain-IP port it goes on counting until the routers switch. systemd keeps its
array for the next process, which writes the total into its predecessor's row. What exceeds that process's `read_total` is `unconfirmed`.

| Option | Verdict |
|---|---|
| Find the array through the tc filter that is still attached | It needs `CAP_SYS_ADMIN`. |
| Count only before the segmentation device | A virtual machine's aggregates have no exact count, and the error would grow for the life of the process. |
| Count only behind it | The device ends with the process. |
| Count behind it, and keep the estimate of what has not come out | Chosen. It costs two atomic additions on a cache line that the policer writes anyway. That was not measured. |
| Store an offset to the row's `entered_count` | It doubles the packets of a row that started after the last report. |

With 1,000 packets per second and a pause of 100 ms before the kill, 177 to 271 packets were lost, and 12 runs in a row counted exactly that many (real processes). On a busy
machine up to 41 packets of a run were lost before the switch, so the test compares with the flow's packets that the switch has seen.
A bundle for which the process has never counted anything has no row, and is not covered. The Geneve socket and a TUN device end with the process; storing their
descriptors too would cover them. A restarted process counts nothing for an address that it does not know yet; it could take the addresses from the stored array.

## Evidence

A usual account has 116 to 258 bytes. Encoding it takes 1 to 2 µs, and decoding and merging it about 1 µs (one core of a busy machine). A busy bundle is encoded twice per 400 ms.

`AccountMergeTest` compares random histories with a model that counts each packet, and passed 50,000 seeds (`STACKBOND_SEED_COUNT=50000`). With
bytes and falling figures judged, `simulate-random --seed 751000001 --count 5000` had no wrong counter (simulated). The two billing scripts of a host's crash and pause and
`second_restore_loses_usage` pass on real processes. `reported_packets_fall` passes too, but its fault at eae0d1e is intermittent, and did not show in four runs there.
