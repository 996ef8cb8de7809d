# Parity and rest beside a call

"Simulated" is `link_bench calls`. Seeds 77 and 78 were used for tuning, and 9001 was not. "Real" is real processes on five CPUs of a busy 32-vCPU AMD EPYC.

## Problem

A quarter of the simulated calls missed their p99 ([real_time_flows.md](real_time_flows.md)). Each late frame of twelve cases was traced to the datagram that it had waited for.

| Class | Cause | Rule |
|---|---|---|
| DSL of 10 Mbit/s or more | At 0.05% loss, a full line blocks the stream for a round trip about once a second | Parity |
| Lines of about 1 Mbit/s | A frame waited for a datagram, for the rest of a packet that it had begun, for the filling of the frame's last datagram, and for the probing queue | No transfer packet begins in a datagram that holds 2 ms; rest |
| A cellular or low-orbit channel carried numbers | Its first stall was not known yet, and a thin line's margin of one packet made it an equal | Bursts of losses and a varying rate count; that margin is gone |
| The first 240 ms of a call | It might have been a VPN, so it started on the wide channel | Only a flow with a small packet after a pause may be a tunnel |
| A call of two thirds of the only near line | Two thirds of the packets' bytes are less than two thirds of the line | Real-time flows that fit are charged half |
| A thin line's rate stayed at the first guess | The first window kept its queue too short to count as saturation | Any queue counts until the first measurement |

## Parity or payloads

The earlier advice was to send transfers as payloads on the numbered channel too. That was rejected on paper. It more than doubles their round trip, so BBR collapses
unless every connection is held, pages included. The call's own datagrams and the bindings would still be lost, which alone is over 1% at a round trip of 70 ms.

One XOR of at least ten datagrams and 10 ms costs at most 9% of that channel, and 1.2 Mbit/s. It is sent only while a real-time flow runs and the channel is full and has lost datagrams.
It does not help against bursts. The receiver keeps one buffer, and still reports the loss. An agent of 0.3.0 does not announce it and gets none.

## Results

The first three rules, simulated on seed 77, 46 cases beside BBR:

| State | p99 within 30 ms |
|---|---|
| Before | 34 |
| All three | 42 |
| Without parity | 37 |
| Without the limit on filling a datagram | 40 |
| Without bursts and a varying rate in the tail delay | 41 |

With all rules, on the unseen seed 9001 and 30 sets, all 144 calls have no late frame and meet the p99. Before, 117 did. The mean excess fell from 19 to 11 ms.

Rest keeps a constant channel below its capacity for 4 s after each drain. At 95% it lowered the mean excess of the p99 from 17.1 to 13.0 ms (seed 78, 32 cases beside BBR), and the goodput by 1%.
The choice is 97%, since 95% took a transfer beside a call below the limit of an existing test.

**Real processes miss far more.** `bench/matrix.py --cases call --cases-per-set 1 --duration-s 15` ran on 51 new sets (seeds 88101 to 88103), old and new alternately, on an otherwise idle 32-vCPU AMD EPYC.
Of 80 calls, 75 had under 2% late frames and 37 met the p99, against 69 and 17 before. Up to 51 labs shared those CPUs, which may explain part of the tails; that was not isolated. The transfers beside them timed out without a result.

## Tried and dropped

- Letting real-time packets pass the pacer gained 3 ms on two thin lines, and nothing on the mean: 18.0 against 17.4 ms. A drain only moves the wait from the channel to the sender.
- Numbering every channel within 20 or 24 ms of the best one's idle delay did not help a transfer that starts beside a call (69 to 86% either way), and cost one call its p99.
- Parity first came out of the call's two thirds, and a call of 3 on 5 Mbit/s waited 350 ms. It now counts as a transfer.

## Still missed

A packet of 1,500 bytes takes 20 ms at 0.6 Mbit/s, and one ordered stream cannot interrupt it. With one probing queue, that exceeds 30 ms.

## The policer

A longer slow start ([numbering_ahead.md](numbering_ahead.md)) reached 200 Mbit/s before it emptied a policer's bucket of 3 MB. The real case then failed in 9 of 12 runs, against 2 of 7 before.
Losses above 80% were taken for an outage in every interval, and the queue of the full line for an overflow. So the limit came with a second series, when the call had begun.
Two guesses were wrong: a lower bound on the policer's rate alone, and a slower rise beside a call, which was not yet known as one. With the limit after two intervals, three of four runs pass (60, 65, 70 and 94 ms, against 80).
