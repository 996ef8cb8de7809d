# A late receipt stalled a long path for a round trip

**Found by** a CI run, in which `move_to_lower_fabric_mtu_stalls_upstream` added 848 ms on channels with a round trip of 620 ms. Its limit is 820 ms.

**Cause.** A channel times out when a receipt is about 15 ms late. It then stayed stalled until every datagram in flight was confirmed, which takes a round trip,
and another channel repeated them all. That filled the other channel's window, so a short pause of the owner or of the line delayed packets by 620 ms.
If the bundle moved within that time, the move's own round trip came on top.

**How it was traced.** 42 runs on a busy machine added 623 to 649 ms, so the move itself was not slow. One of them had a second peak of 626 ms, 2.5 s after the move,
and a trace of its channels showed a timeout 3 ms before the receipt. The wrong guesses were that the rate controller had taken scheduling jitter for a queue,
and that the move had waited for the route change that the CI log shows. A pause of the owner for 100 ms, 0.9 s before its SIGTERM, repeats the failure.

| Real processes, busy machine, with that pause | Added delay in 7 runs |
|---|---|
| Before | 854 to 908 ms |
| After | 635 to 655 ms |

**Fix.** A receipt ends the stall if its newest datagram has met no queue and no older one is missing. The overdue datagrams return to flight, and their repairs are
cancelled. Each packet counts its lost or overdue pieces, so one that has also lost a piece elsewhere is still repaired.

| Option | Verdict |
|---|---|
| A timeout margin that grows with the round trip | Not built. It moves the threshold, and delays each real failover. |
| End the stall, and keep the repairs | Not built. New packets would wait behind a round trip of needless copies. |
| End the stall if no remaining datagram's timeout has passed | Built first. A late owner lengthens that timeout, so a dead channel resumed, and a call's gap rose from under 700 to 1,645 ms. |

**Cost.** One byte per packet in the send buffer, in what was padding. Only a stalled channel runs the new code.

**Tests.** `LateReceiptTest`, in which a pause of 100 ms added 618 to 623 ms and now adds under 200 ms; `LateReceiptInMoveTest`;
`SendBufferTest.APacketStaysPendingUntilTheRepairOfEachPieceIsCancelled`.
