# A restore keeps the upstream positions

## Problem

A restore beside healthy servers and gateways lost about 0.4 s of every site's upstream packets (`restore_loses_upstream_packets.py`).
Every process exits when it finds the ledger replaced, so both copies of a bundle's position ended together. The next holder guessed
that its predecessor had crashed after a write, and the new owner skipped all that the site had sent into the stall. The predecessor
knew the exact position, and already stored its final accounts in the restored ledger.

## Options

| Option | Verdict |
|---|---|
| The survey reads the positions | Not built. The holder serves for seconds after it, so they would cause duplicates. |
| The holder sends its `PositionReport` | Not built. It would have to outlive the start of a successor, which is usually its own next process on the same port. |
| A file in the runtime directory | Not built. It needs systemd, and only serves a successor on the same host. |
| The holder stores the positions with its final accounts | Chosen. It adds no transaction, and a successor reads those keys anyway. |

## When a stored position is valid

A position that is too low writes packets twice, so no tenure may have served since it was stored.

- In the lost ledger: the restore names the holder's tenure in `restored_tenure` only if that gateway had its lease during the survey,
  and the latest copy of the shard's record has the same tenure. A holder that was cut off and replaced fails both tests.
- In the restored ledger: only the gateway that replaces the restore's own record uses the positions. No later record has `restored_tenure`,
  so positions that remain in a key or in a backup have no effect.

In every other case the packets are skipped as before.

A holder that finds the restored ledger only after another gateway has taken its shard stores its positions too late. That gateway therefore asks the holder of
`restored_tenure` for its `PositionReport` once the old lease has ended, and its owners wait up to 450 ms. Giving that holder the successor's record instead would have mixed
the counter rows of two generations.

`late_holder_loses_packets_in_restore.py` lost 29 packets in each of two runs without the request (real processes, a busy machine). With it, one run of eight still
lost 38: the holder had stopped its threads, and the successor committed before the positions were stored. The threads now run on during that write, and for 1 s after
one that finds a successor. With a temporary delay of 6 s before the write, two runs then lost nothing. No test hits that interval on purpose.

The survey also took the holder of a shard from whichever gateway answered last. It now takes the one with the higher takeover number.

## Measurements

Real processes at -O1, on three virtual CPUs of a busy machine.

| Run | Missing upstream packets before | After |
|---|---|---|
| The audit's eight sites, with two or three erased members | 153 and 277 | 0 in 3 restores, with no violation of any other promise |
| `restore_loses_upstream_packets.py` | 24, 32 and 38 | 0 in 2 runs |

Downstream packets are still lost in the stall, about 1,650 for those eight sites. They are counted or in the listed outage.
